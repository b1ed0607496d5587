package dev.quorate.jdbc.internal.session;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.sql.Connection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The statements that sqlite-jdbc adds to each one: in autocommit mode a BEGIN, which only fails
 * inside a transaction, and by default a query of the generated key. The wrapper's own statements
 * suspend them. See journal/decisions/undo/sqlite-statements.md.
 *
 * @param keyQuerySetter null if the connection has that query disabled
 */
record SqliteDriverHooks(
    Object driverConfig, MethodHandle autoCommitSetter, @Nullable MethodHandle keyQuerySetter) {
  /** The JVM compiles each handle separately, so all connections share them. */
  private static final ClassValue<List<MethodHandle>> SETTERS =
      new ClassValue<>() {
        @Override
        protected List<MethodHandle> computeValue(Class<?> configType) {
          try {
            return List.of(
                findSetter(configType, "setAutoCommit"),
                findSetter(configType, "setGetGeneratedKeys"));
          } catch (ReflectiveOperationException otherVersion) {
            return List.of();
          }
        }
      };

  /** Returns null for another driver, and if leaving autocommit mode would have further effects. */
  static @Nullable SqliteDriverHooks findHooks(Connection driverConnection) {
    try {
      Object databaseConfig = callGetter(callGetter(driverConnection, "getDatabase"), "getConfig");
      Object config = callGetter(driverConnection, "getConnectionConfig");
      List<MethodHandle> setters = SETTERS.get(config.getClass());
      return setters.isEmpty() || callGetter(databaseConfig, "isExplicitReadOnly").equals(true)
          ? null
          : new SqliteDriverHooks(
              config,
              setters.get(0),
              callGetter(config, "isGetGeneratedKeys").equals(true) ? setters.get(1) : null);
    } catch (ReflectiveOperationException otherDriver) {
      return null;
    }
  }

  /** They must be enabled whenever the application or the pool can call the driver. */
  void setEnabled(boolean isEnabled) {
    try {
      autoCommitSetter.invokeExact(driverConfig, isEnabled);
      if (keyQuerySetter != null) {
        keyQuerySetter.invokeExact(driverConfig, isEnabled);
      }
    } catch (Throwable failure) {
      throw new IllegalStateException(
          "A setter of " + driverConfig.getClass() + " failed", failure);
    }
  }

  private static MethodHandle findSetter(Class<?> type, String name)
      throws ReflectiveOperationException {
    return MethodHandles.publicLookup()
        .unreflect(type.getMethod(name, boolean.class))
        .asType(MethodType.methodType(void.class, Object.class, boolean.class));
  }

  private static Object callGetter(Object target, String name) throws ReflectiveOperationException {
    return target.getClass().getMethod(name).invoke(target);
  }
}
