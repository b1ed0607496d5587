package dev.quorate.spring.internal.jdbc;

import com.zaxxer.hikari.HikariConfigMXBean;
import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.spring.internal.context.InterfaceProxies;
import java.sql.Connection;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.springframework.boot.jdbc.DataSourceUnwrapper;
import org.springframework.util.ClassUtils;

/**
 * A migration can change any setting of its session, so the pool must not lend that session again.
 */
final class ConnectionEviction {
  private static final boolean IS_HIKARI_PRESENT =
      ClassUtils.isPresent(
          "com.zaxxer.hikari.HikariDataSource", ConnectionEviction.class.getClassLoader());

  private ConnectionEviction() {}

  /** Returns a view of {@code connection} whose {@code close} also evicts it from {@code pool}. */
  static Connection wrapForEviction(Connection connection, DataSource pool) {
    return InterfaceProxies.createProxy(
        Connection.class,
        connection,
        (method, target) -> {
          if (method.getName().equals("close") && !connection.isClosed()) {
            evictConnection(connection, pool);
          }
          return target.proceed();
        });
  }

  private static void evictConnection(Connection connection, DataSource pool) throws SQLException {
    HikariDataSource hikari =
        IS_HIKARI_PRESENT
            ? DataSourceUnwrapper.unwrap(pool, HikariConfigMXBean.class, HikariDataSource.class)
            : null;
    if (hikari != null) {
      hikari.getHikariPoolMXBean().softEvictConnections();
    } else {
      // Other pools discard a closed session when they validate it.
      connection.abort(Runnable::run);
    }
  }
}
