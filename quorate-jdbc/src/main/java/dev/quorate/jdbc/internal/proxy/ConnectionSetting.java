package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.dialect.Dialect.SessionReset;
import dev.quorate.jdbc.internal.proxy.JdbcProxy.Arguments;
import dev.quorate.jdbc.internal.transaction.Participant.PoolDefaults;
import dev.quorate.jdbc.internal.transaction.SessionHolder;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** A call of a setter of {@link Connection}. */
record ConnectionSetting(Method method, Arguments arguments, PoolDefaults defaults)
    implements SessionHolder.Setting {
  static ConnectionSetting createIsolationLevel(int level, PoolDefaults defaults) {
    try {
      return new ConnectionSetting(
          Connection.class.getMethod("setTransactionIsolation", int.class),
          new Arguments(new Object[] {level}),
          defaults);
    } catch (NoSuchMethodException impossible) {
      throw new LinkageError(impossible.getMessage(), impossible);
    }
  }

  @Override
  public void applyTo(Connection connection) throws SQLException {
    JdbcProxy.callDelegate(connection, method, arguments);
  }

  @Override
  public boolean isPoolDefault() throws SQLException {
    return switch (method.getName()) {
      case "setTransactionIsolation" -> arguments.getInt(0) == defaults.isolationLevel();
      case "setReadOnly" -> arguments.getRequired(0, Boolean.class) == defaults.isReadOnly();
      default -> false;
    };
  }

  /** The getters of the first two properties would take a round trip. */
  @Override
  public @Nullable SessionReset createReset(Connection connection) throws SQLException {
    return switch (method.getName()) {
      case "setTransactionIsolation" ->
          () -> connection.setTransactionIsolation(defaults.isolationLevel());
      case "setReadOnly" -> () -> connection.setReadOnly(defaults.isReadOnly());
      case "setNetworkTimeout" -> {
        int timeoutMs = connection.getNetworkTimeout();
        yield () -> connection.setNetworkTimeout(Runnable::run, timeoutMs);
      }
      case "setHoldability" -> {
        int holdability = connection.getHoldability();
        yield () -> connection.setHoldability(holdability);
      }
      case "setTypeMap" -> {
        Map<String, Class<?>> typeMap = connection.getTypeMap();
        yield () -> connection.setTypeMap(typeMap);
      }
      case "setClientInfo" -> {
        Properties clientInfo = new Properties();
        Properties current = connection.getClientInfo();
        if (current != null) {
          clientInfo.putAll(current);
        }
        yield () -> connection.setClientInfo(clientInfo);
      }
      default -> null; // A sharding key has no getter.
    };
  }
}
