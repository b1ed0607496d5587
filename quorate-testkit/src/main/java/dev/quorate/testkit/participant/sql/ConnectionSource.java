package dev.quorate.testkit.participant.sql;

import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** A {@link DataSource} that consists of its {@code getConnection()} method. */
@FunctionalInterface
interface ConnectionSource extends DataSource {
  @Override
  default Connection getConnection(String user, String password) throws SQLException {
    throw new SQLFeatureNotSupportedException("The JDBC URL holds the credentials");
  }

  @Override
  default @Nullable PrintWriter getLogWriter() {
    return null;
  }

  @Override
  default void setLogWriter(PrintWriter writer) {}

  /** HikariCP waits this many seconds for its threads when it closes. */
  @Override
  default int getLoginTimeout() {
    return 5;
  }

  @Override
  default void setLoginTimeout(int seconds) {}

  @Override
  default java.util.logging.Logger getParentLogger() throws SQLFeatureNotSupportedException {
    throw new SQLFeatureNotSupportedException("This data source does not log");
  }

  @Override
  default <T> T unwrap(Class<T> type) throws SQLException {
    throw new SQLException("This data source wraps no " + type.getName());
  }

  @Override
  default boolean isWrapperFor(Class<?> type) {
    return false;
  }
}
