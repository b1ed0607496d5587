package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.transaction.SessionHolder;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Database metadata through which the physical connection is not reachable. */
final class MetadataProxy extends JdbcProxy {
  private final SessionHolder holder;
  private final Connection connection;

  MetadataProxy(SessionHolder holder, Connection connection) {
    this.holder = holder;
    this.connection = connection;
  }

  @Override
  @Nullable Object handleCall(Object proxy, Method method, Arguments arguments)
      throws SQLException {
    if (method.getName().equals("getConnection")) {
      return connection;
    } else if (connection.isClosed() && method.getExceptionTypes().length > 0) {
      throw createClosedError("connection");
    } else if (method.getName().equals("supportsMultipleResultSets") && holder.hasServer()) {
      return true; // MyBatis asks after each query, whose connection may be back in the pool.
    }
    Object result;
    try {
      result = callDelegate(holder.getSession().getConnection().getMetaData(), method, arguments);
    } finally {
      if (connection.isClosed()) {
        holder.releaseSession();
      }
    }
    if (result instanceof ResultSet rows) {
      holder.recordMetadataResult();
      return new DetachedResultSet(rows).createProxy(ResultSet.class);
    }
    return result;
  }

  /** A result set that has no statement, as JDBC permits for metadata. */
  private static final class DetachedResultSet extends JdbcProxy {
    private final ResultSet delegate;

    DetachedResultSet(ResultSet delegate) {
      this.delegate = delegate;
    }

    @Override
    @Nullable Object handleCall(Object proxy, Method method, Arguments arguments)
        throws SQLException {
      return method.getName().equals("getStatement")
          ? null
          : callDelegate(delegate, method, arguments);
    }
  }
}
