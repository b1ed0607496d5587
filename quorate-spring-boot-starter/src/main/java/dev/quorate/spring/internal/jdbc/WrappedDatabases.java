package dev.quorate.spring.internal.jdbc;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions.VersionColumn;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.internal.proxy.MapperConnections;
import dev.quorate.jdbc.prepared.PreparedDataSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.jdbc.UncategorizedSQLException;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.util.StringUtils;

/** The wrapped databases that one data source reaches, also through proxies and routers. */
public final class WrappedDatabases {
  /** Each is a {@link ManagedDataSource} or the application's own wrapper. */
  private final List<DataSource> targets;

  private WrappedDatabases(List<DataSource> targets) {
    this.targets = targets;
  }

  public static WrappedDatabases findTargets(@Nullable DataSource source) {
    return new WrappedDatabases(streamTargets(source).distinct().toList());
  }

  /** Returns the only target, as the primary of the replica in bean {@code beanName}. */
  DataSource getPrimaryOf(String beanName) {
    if (targets.size() != 1) {
      throw new IllegalArgumentException(
          "The read replica of data source bean '%s' needs one wrapped primary, but has %s. Declare each replica as a bean, and set its quorate.data-sources.NAME.replica-of to the bean name of its primary"
              .formatted(beanName, targets.size()));
    }
    return targets.get(0);
  }

  public List<DataSource> getTargets() {
    return targets;
  }

  public boolean isEmpty() {
    return targets.isEmpty();
  }

  /** Makes {@code context} validate the earlier queries of the calling thread's request. */
  public void addRequestReads(TransactionContext context, List<Runnable> failureActions) {
    for (DataSource target : targets) {
      try (Connection connection = target.getConnection()) {
        MapperConnections.addRequestReads(connection, context, failureActions);
      } catch (SQLException failure) {
        throw new UncategorizedSQLException("Computing the keys of earlier queries", null, failure);
      }
    }
  }

  public void addVersionColumn(VersionColumn version) {
    for (DataSource target : targets) {
      if (target instanceof ManagedDataSource managed) {
        managed.addVersionColumn(version);
      } else if (target instanceof QuorateDataSource undoWrapper) {
        ManagedDataSource.declareVersion(undoWrapper, version);
      }
    }
  }

  /**
   * Returns whether no undo can change any of {@code tables}, whose names may be quoted. An empty
   * collection denotes unknown tables.
   */
  public boolean areExcluded(Collection<String> tables) {
    return targets.stream()
        .allMatch(
            target ->
                target instanceof ManagedDataSource managed
                    && !tables.isEmpty()
                    && tables.stream()
                        .map(table -> StringUtils.deleteAny(table, "\"`"))
                        .allMatch(managed::isExcluded));
  }

  private static Stream<DataSource> streamTargets(@Nullable DataSource source) {
    if (source == null || source instanceof ManagedDataSource) {
      return Stream.ofNullable(source);
    } else if (source instanceof ManagedReplica replica) {
      return Stream.of(replica.resolvePrimary());
    } else if (Routers.isRouter(source)) {
      return Routers.streamTargets(source).flatMap(WrappedDatabases::streamTargets);
    } else if (source instanceof DelegatingDataSource proxy) {
      return streamTargets(proxy.getTargetDataSource());
    }
    try {
      for (Class<? extends DataSource> type :
          List.of(ManagedDataSource.class, QuorateDataSource.class, PreparedDataSource.class)) {
        if (source.isWrapperFor(type)) {
          return Stream.of(source.unwrap(type));
        }
      }
      return Stream.empty();
    } catch (SQLException failure) {
      throw new UncategorizedSQLException("Unwrapping " + source, null, failure);
    }
  }
}
