package dev.quorate.spring.internal.jdbc;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.QuorateConnection;
import dev.quorate.jdbc.internal.prepared.PreparedConnection;
import dev.quorate.spring.internal.context.InterfaceProxies;
import java.lang.reflect.Modifier;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.Set;
import java.util.function.UnaryOperator;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.jdbc.datasource.ConnectionProxy;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.TransactionAwareDataSourceProxy;

/**
 * Verifies the targets of a routing or delegating data source for each connection, because they can
 * change after the startup.
 */
final class RouterGuards {
  /** Identifies the advice of {@link #createGuard}. */
  private interface DataSourceGuard extends MethodInterceptor {}

  private static final Set<String> ROW_WRITE_METHODS =
      Set.of("insertRow", "updateRow", "deleteRow");

  private RouterGuards() {}

  /** Returns {@code source}, whose targets are wrapped now, or its replacement. */
  static DataSource addGuard(DataSource source, String beanName) {
    if (source instanceof DelegatingDataSource
        && !(source instanceof ManagedDataSource || source instanceof ManagedReplica)
        && !needsOwnGuard(source)) {
      return createGuard(guardRouters(source, beanName), beanName);
    }
    return guardRouters(source, beanName);
  }

  private static DataSource guardRouters(DataSource source, String beanName) {
    if (source instanceof DelegatingDataSource proxy && !(source instanceof ManagedDataSource)) {
      DataSource target = proxy.getTargetDataSource();
      if (target != null && !AopUtils.isAopProxy(target)) {
        proxy.setTargetDataSource(guardRouters(target, beanName));
      }
    }
    return needsOwnGuard(source) ? createGuard(source, beanName) : source;
  }

  /** Returns whether {@code source} needs a guard even as the target of another data source. */
  private static boolean needsOwnGuard(DataSource source) {
    return Routers.isRouter(source) || source instanceof TransactionAwareDataSourceProxy;
  }

  private static DataSource createGuard(DataSource router, String beanName) {
    if (Modifier.isFinal(router.getClass().getModifiers())) {
      throw new IllegalStateException(
          "The class of routing or delegating data source bean '%s' must not be final"
              .formatted(beanName));
    }
    ProxyFactory factory = new ProxyFactory(router);
    factory.setProxyTargetClass(true);
    factory.addAdvice(
        (DataSourceGuard)
            call -> {
              if (call.getMethod().getName().equals("setReadOnlyDataSource")) {
                Object result = call.proceed();
                ReadOnlySources.wrapReplicas(router, UnaryOperator.identity(), beanName);
                return result;
              } else if (!call.getMethod().getName().equals("getConnection")) {
                return call.proceed();
              }
              if (router instanceof TransactionAwareDataSourceProxy proxy
                  && ManagedDataSource.isCallUnwrapped()) {
                // The caller commits its connection, so it must not share one with a branch.
                return AopUtils.invokeJoinpointUsingReflection(
                    proxy.getTargetDataSource(),
                    DataSource.class.getMethod(
                        "getConnection", call.getMethod().getParameterTypes()),
                    call.getArguments());
              }
              TransactionContext context = TransactionContext.getCurrent();
              if (context != null && !DataSourcePostProcessor.isWrapped(router)) {
                throw recordRefusal(context, beanName);
              }
              Object result = call.proceed();
              return result instanceof Connection connection
                      && !(result instanceof QuorateConnection
                          || result instanceof PreparedConnection)
                      && !usesGuardedConnections(router)
                  ? guardConnection(connection, beanName)
                  : result;
            });
    return (DataSource) factory.getProxy(router.getClass().getClassLoader());
  }

  /**
   * A router may select a target that it has not registered, and a connection may be older than the
   * global transaction. A lazy connection has no target before its first statement.
   */
  private static Connection guardConnection(Connection connection, String beanName) {
    ProxyFactory factory = new ProxyFactory(connection);
    factory.setInterfaces(
        connection instanceof ConnectionProxy ? ConnectionProxy.class : Connection.class);
    factory.addAdvice(
        (MethodInterceptor)
            call -> {
              if (!Statement.class.isAssignableFrom(call.getMethod().getReturnType())
                  || connection.isWrapperFor(QuorateConnection.class)
                  || connection.isWrapperFor(PreparedConnection.class)) {
                return call.proceed();
              }
              refuseGlobalTransaction(beanName);
              return guardStatement(
                  requireNonNull(call.proceed()),
                  call.getMethod().getReturnType(),
                  ((ProxyMethodInvocation) call).getProxy(),
                  beanName);
            });
    return (Connection) factory.getProxy(RouterGuards.class.getClassLoader());
  }

  /** A statement may be older than the global transaction, so each execution is verified. */
  private static Object guardStatement(
      Object statement, Class<?> type, Object guardedConnection, String beanName) {
    ProxyFactory factory = new ProxyFactory(statement);
    factory.setInterfaces(type);
    factory.addAdvice(
        (MethodInterceptor)
            call -> {
              String name = call.getMethod().getName();
              if (name.equals("getConnection")) {
                return guardedConnection;
              } else if (name.startsWith("execute") || name.equals("addBatch")) {
                refuseGlobalTransaction(beanName);
              }
              Object result = call.proceed();
              return result instanceof ResultSet rows
                      && rows.getConcurrency() == ResultSet.CONCUR_UPDATABLE
                  ? guardUpdatableResult(rows, beanName)
                  : result;
            });
    return factory.getProxy(RouterGuards.class.getClassLoader());
  }

  private static ResultSet guardUpdatableResult(ResultSet rows, String beanName) {
    return InterfaceProxies.createProxy(
        ResultSet.class,
        rows,
        (method, target) -> {
          if (ROW_WRITE_METHODS.contains(method.getName())) {
            refuseGlobalTransaction(beanName);
          }
          return target.proceed();
        });
  }

  private static void refuseGlobalTransaction(String beanName) throws SQLException {
    TransactionContext context = TransactionContext.getCurrent();
    if (context != null) {
      throw recordRefusal(context, beanName);
    }
  }

  private static boolean usesGuardedConnections(DataSource source) {
    return source.getClass() == TransactionAwareDataSourceProxy.class
        && ((DelegatingDataSource) source).getTargetDataSource() instanceof Advised target
        && Arrays.stream(target.getAdvisors())
            .anyMatch(advisor -> advisor.getAdvice() instanceof DataSourceGuard);
  }

  private static SQLException recordRefusal(TransactionContext context, String beanName) {
    context.markRollbackOnly("a routing data source has an unwrapped target");
    return new SQLException(
        "Data source bean '%s' has a target whose writes cannot be undone. Declare each target as a bean, with replica-of for a read replica, or wrap it with QuorateDataSource.wrap"
            .formatted(beanName));
  }
}
