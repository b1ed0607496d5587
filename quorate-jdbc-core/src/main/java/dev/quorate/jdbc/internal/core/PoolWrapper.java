package dev.quorate.jdbc.internal.core;

import dev.quorate.jdbc.internal.product.SqlStates;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.logging.Logger;
import javax.sql.DataSource;

/** The methods that every kind of wrapper leaves to its pool. */
public abstract class PoolWrapper implements DataSource {
  private final DataSource pool;

  protected PoolWrapper(DataSource pool) {
    this.pool = pool;
  }

  protected final DataSource getPool() {
    return pool;
  }

  @Override
  public Connection getConnection(String username, String password) throws SQLException {
    throw SqlStates.createRefusal("a connection with other credentials than those of its pool");
  }

  @Override
  public PrintWriter getLogWriter() throws SQLException {
    return pool.getLogWriter();
  }

  @Override
  public void setLogWriter(PrintWriter writer) throws SQLException {
    pool.setLogWriter(writer);
  }

  @Override
  public int getLoginTimeout() throws SQLException {
    return pool.getLoginTimeout();
  }

  @Override
  public void setLoginTimeout(int seconds) throws SQLException {
    pool.setLoginTimeout(seconds);
  }

  @Override
  public Logger getParentLogger() throws SQLFeatureNotSupportedException {
    return pool.getParentLogger();
  }

  /** Also exposes the pool, for its metrics. Statements through the pool bypass Quorate. */
  @Override
  public <T> T unwrap(Class<T> type) throws SQLException {
    return type.isInstance(this) ? type.cast(this) : pool.unwrap(type);
  }

  @Override
  public boolean isWrapperFor(Class<?> type) throws SQLException {
    return type.isInstance(this) || pool.isWrapperFor(type);
  }
}
