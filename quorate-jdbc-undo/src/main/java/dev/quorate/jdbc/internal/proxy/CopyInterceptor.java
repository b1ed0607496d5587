package dev.quorate.jdbc.internal.proxy;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Routes each {@code COPY} of an unwrapped pgJDBC connection to a {@link LocalCopy}. Applications
 * unwrap the class {@code PgConnection}, which no proxy can replace, so this replaces its query
 * executor until the connection returns to its pool. The driver is no dependency, so its types are
 * used by name.
 */
final class CopyInterceptor implements InvocationHandler {
  private static final String CONNECTION_CLASS = "org.postgresql.jdbc.PgConnection";
  private static final String RESET_NAME = "queryExecutor";

  private final LogicalConnection connection;
  private final Object executor;
  private final Class<?> executorType;

  private CopyInterceptor(LogicalConnection connection, Object executor, Class<?> executorType) {
    this.connection = connection;
    this.executor = executor;
    this.executorType = executorType;
  }

  /** Precedes the return of {@code driverObject}, which belongs to {@code connection}. */
  static void interceptCopies(LogicalConnection connection, Object driverObject)
      throws SQLException {
    Session session = connection.getHolder().findSession();
    if (session == null || session.getResets().containsKey(RESET_NAME)) {
      return;
    }
    Class<?> connectionClass;
    try {
      connectionClass =
          Class.forName(CONNECTION_CLASS, false, driverObject.getClass().getClassLoader());
    } catch (ClassNotFoundException otherDriver) {
      return;
    }
    Connection pooled = session.getConnectionForSettings();
    if (!pooled.isWrapperFor(connectionClass)) {
      return;
    }
    Object driverConnection = pooled.unwrap(connectionClass);
    try {
      Field executorField = connectionClass.getDeclaredField("queryExecutor");
      Field managerField = connectionClass.getDeclaredField("copyManager");
      executorField.setAccessible(true);
      managerField.setAccessible(true);
      Object executor = requireNonNull(executorField.get(driverConnection));
      Class<?> type = executorField.getType();
      Object proxy = createProxy(type, new CopyInterceptor(connection, executor, type));
      replaceExecutor(driverConnection, executorField, managerField, proxy);
      session
          .getResets()
          .put(
              RESET_NAME,
              () -> replaceExecutor(driverConnection, executorField, managerField, executor));
    } catch (ReflectiveOperationException | RuntimeException failure) {
      throw createAccessRefusal(failure);
    }
  }

  /** The cached {@code CopyManager} refers to the previous executor. */
  private static void replaceExecutor(
      Object driverConnection, Field executorField, Field managerField, Object executor)
      throws SQLException {
    try {
      managerField.set(driverConnection, null);
      executorField.set(driverConnection, executor);
    } catch (IllegalAccessException failure) {
      throw createAccessRefusal(failure);
    }
  }

  private static SQLException createAccessRefusal(Exception cause) {
    SQLException refusal =
        SqlErrors.createRefusal(
            "unwrapping a connection of pgJDBC whose field queryExecutor is not accessible; use the pool itself");
    refusal.addSuppressed(cause);
    return refusal;
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
      throws Throwable {
    if (!method.getName().equals("startCopy") || arguments == null) {
      return invokeMethod(executor, method, arguments);
    }
    JdbcProxy.Arguments copyArguments = new JdbcProxy.Arguments(arguments);
    connection.checkOpen();
    return new LocalCopy(
            connection,
            () ->
                "IDLE"
                    .equals(
                        String.valueOf(callMethod(executor, executorType, "getTransactionState"))),
            suppressesBegin ->
                requireNonNull(
                    JdbcProxy.callDelegate(
                        executor, method, copyArguments.replaceValue(1, suppressesBegin))))
        .startCopy(copyArguments.getRequired(0, String.class));
  }

  /** Returns pgJDBC's interface {@code simpleName} for its copy {@code operation}. */
  static Class<?> loadOperationType(Object operation, String simpleName) {
    try {
      return Class.forName(
          "org.postgresql.copy." + simpleName, false, operation.getClass().getClassLoader());
    } catch (ClassNotFoundException failure) {
      throw new LinkageError("pgJDBC has no type " + simpleName, failure);
    }
  }

  static Object createProxy(Class<?> type, InvocationHandler handler) {
    return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler);
  }

  /** Calls the method {@code name} of {@code type}, which has no parameters. */
  static @Nullable Object callMethod(Object target, Class<?> type, String name)
      throws SQLException {
    try {
      return JdbcProxy.callDelegate(
          target, type.getMethod(name), new JdbcProxy.Arguments(new Object[0]));
    } catch (NoSuchMethodException failure) {
      throw new LinkageError("pgJDBC has no method " + name, failure);
    }
  }

  /** Unlike {@link JdbcProxy#callDelegate}, it preserves an {@code IOException}. */
  static @Nullable Object invokeMethod(Object target, Method method, Object @Nullable [] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException failure) {
      throw requireNonNull(failure.getCause());
    }
  }
}
