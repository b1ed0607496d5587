package dev.quorate.spring.internal.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.AopUtils;

/**
 * The connection of Hibernate's schema management. Hibernate makes every change with {@link
 * Statement#execute(String)}. Its queries read only definitions, so they wait for no writer.
 */
final class SchemaToolConnection {
  private static final String SERIALIZATION_FAILURE_STATE = "40001";

  private SchemaToolConnection() {}

  /** {@code migration} is the guarded view of {@code pooled}. */
  static Connection wrapConnection(Connection pooled, Connection migration) {
    return createProxy(
        Connection.class,
        call -> {
          if (call.getMethod().getName().equals("createStatement")
              && call.getArguments().length == 0) {
            return wrapStatement(pooled.createStatement(), migration);
          }
          return AopUtils.invokeJoinpointUsingReflection(
              call.getMethod().getName().matches("prepareStatement|getMetaData")
                  ? pooled
                  : migration,
              call.getMethod(),
              call.getArguments());
        });
  }

  private static Statement wrapStatement(Statement statement, Connection migration) {
    return createProxy(
        Statement.class,
        call ->
            call.getMethod().getName().equals("execute")
                    && call.getArguments()[0] instanceof String sql
                ? executeChange(migration, sql)
                : AopUtils.invokeJoinpointUsingReflection(
                    statement, call.getMethod(), call.getArguments()));
  }

  private static Object executeChange(Connection migration, String sql) throws SQLException {
    try (Statement statement = migration.createStatement()) {
      return statement.execute(sql);
    } catch (SQLException failure) {
      if (SERIALIZATION_FAILURE_STATE.equals(failure.getSQLState())) {
        // Hibernate would log an SQLException, and start without the column or constraint.
        throw new IllegalStateException("Hibernate could not change the schema", failure);
      }
      throw failure;
    }
  }

  private static <T> T createProxy(Class<T> type, MethodInterceptor interceptor) {
    return type.cast(
        new ProxyFactory(type, interceptor).getProxy(SchemaToolConnection.class.getClassLoader()));
  }
}
