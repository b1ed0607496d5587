package dev.quorate.spring.internal.jdbc;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.prepared.PreparedDataSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.util.function.SingletonSupplier;

/** Replaces a read replica's pool, and wraps it once the wrapper of its primary exists. */
final class ManagedReplica extends DelegatingDataSource {
  private final SingletonSupplier<DataSource> primary;
  private final UnaryOperator<Connection> wall;
  private volatile @Nullable DataSource wrapper;

  /** {@code primary} returns a {@link ManagedDataSource} or a {@link QuorateDataSource}. */
  ManagedReplica(DataSource pool, Supplier<DataSource> primary) {
    super(pool);
    wall = DruidWall.takeFilter(pool);
    this.primary = SingletonSupplier.of(primary);
  }

  DataSource resolvePrimary() {
    return primary.obtain();
  }

  @Override
  public Connection getConnection() throws SQLException {
    return wall.apply(selectSource().getConnection());
  }

  @Override
  public Connection getConnection(String username, String password) throws SQLException {
    return wall.apply(selectSource().getConnection(username, password));
  }

  private DataSource selectSource() throws SQLException {
    DataSource pool = requireNonNull(getTargetDataSource());
    DataSource primarySource = resolvePrimary();
    if (primarySource instanceof ManagedDataSource managed) {
      primarySource = managed.selectSource();
    }
    if (primarySource instanceof PreparedDataSource && TransactionContext.getCurrent() != null) {
      return primarySource; // Only its branch has the transaction's own writes.
    }
    if (!(primarySource instanceof QuorateDataSource primaryWrapper)) {
      return pool; // No write is undecided there, or the caller also uses the primary's pool.
    }
    DataSource current = wrapper;
    if (current == null) {
      current = primaryWrapper.wrapReplica(pool);
      wrapper = current;
    }
    return current;
  }
}
