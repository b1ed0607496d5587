package dev.quorate.spring.internal.events;

import dev.quorate.spring.internal.hibernate.SessionReads;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.jdbc.datasource.ConnectionHandle;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.jdbc.datasource.JdbcTransactionObjectSupport;
import org.springframework.jdbc.datasource.SimpleConnectionHandle;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.ClassUtils;

/** The connections that Spring and Hibernate hold for the calling thread. */
final class BoundConnections {
  private static final ClassLoader CLASS_LOADER = BoundConnections.class.getClassLoader();
  private static final boolean IS_HIBERNATE_PRESENT =
      ClassUtils.isPresent("org.springframework.orm.jpa.EntityManagerHolder", CLASS_LOADER)
          && ClassUtils.isPresent("org.hibernate.Session", CLASS_LOADER);

  /**
   * @param connection null if the transaction is read-only or has no JDBC connection
   * @param hasEnded whether only its after-commit or after-rollback callbacks are still running
   * @param isOrdered false for a manager that is no bean, whose position on the stack is unknown
   */
  record LocalTransaction(@Nullable Connection connection, boolean hasEnded, boolean isOrdered) {}

  private BoundConnections() {}

  /** Lists the transactions that are not suspended: the unordered ones, and then the innermost. */
  static List<LocalTransaction> listTransactions() throws SQLException {
    Collection<Object> resources = TransactionSynchronizationManager.getResourceMap().values();
    List<LocalTransactionStack.Entry> entries = LocalTransactionStack.listEntries();
    List<LocalTransaction> transactions = new ArrayList<>();
    for (Object resource : resources) {
      if (resource instanceof ConnectionHolder holder
          && entries.stream().noneMatch(entry -> holder.equals(findHolder(entry)))
          && hasTransaction(holder)) {
        transactions.add(
            new LocalTransaction(
                findWritableConnection(holder), /* hasEnded= */ false, /* isOrdered= */ false));
      }
    }
    for (LocalTransactionStack.Entry entry : entries) {
      ConnectionHolder holder = findHolder(entry);
      if (holder != null && !resources.contains(holder)) {
        continue;
      }
      boolean hasEnded = holder == null ? entry.hasEnded : hasTransactionEnded(holder, entries);
      transactions.add(
          new LocalTransaction(
              holder == null ? null : findWritableConnection(holder),
              hasEnded,
              /* isOrdered= */ true));
    }
    return transactions;
  }

  /** Lists the connections that the thread holds outside any transaction. */
  static List<Connection> listIdleConnections() throws SQLException {
    List<Connection> connections = new ArrayList<>();
    for (Object resource : TransactionSynchronizationManager.getResourceMap().values()) {
      if (resource instanceof ConnectionHolder holder) {
        if (holder.getConnectionHandle() != null
            && !hasTransaction(holder)
            && holder.getConnection().getAutoCommit()) {
          connections.add(holder.getConnection());
        }
      } else if (IS_HIBERNATE_PRESENT && resource instanceof EntityManagerHolder holder) {
        Connection connection = SessionReads.findIdleConnection(holder.getEntityManager());
        if (connection != null) {
          connections.add(connection);
        }
      }
    }
    return connections;
  }

  /**
   * A scope that an after-commit callback opens participates in the ended transaction. Hibernate
   * runs its own callbacks before the manager's commit returns.
   */
  private static boolean hasTransactionEnded(
      ConnectionHolder holder, List<LocalTransactionStack.Entry> entries) throws SQLException {
    return entries.stream().anyMatch(entry -> entry.hasEnded && holder.equals(findHolder(entry)))
        || listIdleConnections().contains(holder.getConnection());
  }

  private static @Nullable ConnectionHolder findHolder(LocalTransactionStack.Entry entry) {
    return entry.status.getTransaction() instanceof JdbcTransactionObjectSupport transaction
            && transaction.hasConnectionHolder()
        ? transaction.getConnectionHolder()
        : null;
  }

  private static @Nullable Connection findWritableConnection(ConnectionHolder holder)
      throws SQLException {
    return holder.getConnection().isReadOnly() ? null : holder.getConnection();
  }

  /**
   * A {@code JdbcTemplate} also binds the connections of data sources that have no transaction. The
   * manager of JPA binds a handle of its own, and that of JDBC sets a flag.
   */
  private static boolean hasTransaction(ConnectionHolder holder) {
    ConnectionHandle handle = holder.getConnectionHandle();
    return handle != null
        && (!(handle instanceof SimpleConnectionHandle)
            || Boolean.TRUE.equals(
                new DirectFieldAccessor(holder).getPropertyValue("transactionActive")));
  }
}
