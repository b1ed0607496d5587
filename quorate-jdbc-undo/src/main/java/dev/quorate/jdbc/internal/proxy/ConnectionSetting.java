package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.dialect.Dialect.SessionReset;
import dev.quorate.jdbc.internal.transaction.Participant.PoolDefaults;
import dev.quorate.jdbc.internal.transaction.SessionHolder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * A call of a setter of {@link Connection}, which is repeated on each physical connection.
 *
 * @param name a later setting with the same name replaces this one
 */
record ConnectionSetting(
    String name, Setter setter, boolean isPoolDefault, ResetFactory resetFactory)
    implements SessionHolder.Setting {
  @FunctionalInterface
  interface Setter {
    void applyTo(Connection connection) throws SQLException;
  }

  @FunctionalInterface
  interface ResetFactory {
    @Nullable SessionReset createReset(Connection connection) throws SQLException;
  }

  /** The getter would take a round trip, so the reset uses the pool's value. */
  static ConnectionSetting createIsolationLevel(int level, PoolDefaults defaults) {
    return new ConnectionSetting(
        "isolationLevel",
        connection -> connection.setTransactionIsolation(level),
        level == defaults.isolationLevel(),
        connection -> () -> connection.setTransactionIsolation(defaults.isolationLevel()));
  }

  static ConnectionSetting createReadOnly(boolean isReadOnly, PoolDefaults defaults) {
    return new ConnectionSetting(
        "readOnly",
        connection -> connection.setReadOnly(isReadOnly),
        isReadOnly == defaults.isReadOnly(),
        connection -> () -> connection.setReadOnly(defaults.isReadOnly()));
  }

  static ConnectionSetting createNetworkTimeout(Setter setter) {
    return new ConnectionSetting(
        "networkTimeout",
        setter,
        /* isPoolDefault= */ false,
        connection -> {
          int timeoutMs = connection.getNetworkTimeout();
          return () -> connection.setNetworkTimeout(Runnable::run, timeoutMs);
        });
  }

  static ConnectionSetting createHoldability(int holdability) {
    return new ConnectionSetting(
        "holdability",
        connection -> connection.setHoldability(holdability),
        /* isPoolDefault= */ false,
        connection -> {
          int previous = connection.getHoldability();
          return () -> connection.setHoldability(previous);
        });
  }

  static ConnectionSetting createTypeMap(Map<String, Class<?>> typeMap) {
    return new ConnectionSetting(
        "typeMap",
        connection -> connection.setTypeMap(typeMap),
        /* isPoolDefault= */ false,
        connection -> {
          Map<String, Class<?>> previous = connection.getTypeMap();
          return () -> connection.setTypeMap(previous);
        });
  }

  /** {@code key} is empty if {@code setter} replaces all properties. */
  static ConnectionSetting createClientInfo(String key, Setter setter) {
    return new ConnectionSetting(
        "clientInfo" + key,
        setter,
        /* isPoolDefault= */ false,
        connection -> {
          Properties previous = new Properties();
          Properties current = connection.getClientInfo();
          if (current != null) {
            previous.putAll(current);
          }
          return () -> connection.setClientInfo(previous);
        });
  }

  /** A sharding key has no getter, so it is not reset. */
  static ConnectionSetting createShardingKey(Setter setter) {
    return new ConnectionSetting(
        "shardingKey", setter, /* isPoolDefault= */ false, connection -> null);
  }

  @Override
  public void applyTo(Connection connection) throws SQLException {
    setter.applyTo(connection);
  }

  @Override
  public @Nullable SessionReset createReset(Connection connection) throws SQLException {
    return resetFactory.createReset(connection);
  }
}
