package dev.quorate.spring.internal.jdbc;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.QuorateConnection;
import dev.quorate.spring.internal.context.HiddenResources;
import java.lang.reflect.Modifier;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.jdbc.datasource.ConnectionProxy;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;
import org.springframework.jdbc.datasource.TransactionAwareDataSourceProxy;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;

/**
 * Verifies the targets of a routing or delegating data source for each connection, because they can
 * change after the startup.
 */
final class RouterGuards {
  /** Identifies the advice of {@link #createGuard}. */
  private interface DataSourceGuard extends MethodInterceptor {}

  /** Refuses SQL of an unwrapped connection in a global transaction. Null stands for any query. */
  private interface SqlGuard {
    void verifySql(@Nullable String sql) throws SQLException;
  }

  private RouterGuards() {}

  /** Returns {@code source}, whose targets are wrapped now, or its replacement. */
  static DataSource addGuard(DataSource source, String beanName) {
    if (source instanceof DelegatingDataSource
        && !(source instanceof ManagedDataSource)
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
    return source instanceof AbstractRoutingDataSource
        || source instanceof TransactionAwareDataSourceProxy;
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
              if (!call.getMethod().getName().equals("getConnection")) {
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
              Object result = HiddenResources.callWithResources(call::proceed);
              return result instanceof Connection connection
                      && !(result instanceof QuorateConnection)
                      && !usesGuardedConnections(router)
                  ? guardConnection(connection, hasLazyProxy(router), beanName)
                  : result;
            });
    return (DataSource) factory.getProxy(router.getClass().getClassLoader());
  }

  /**
   * A router may select a target that it has not registered, and a connection may be older than the
   * global transaction. A lazy connection has no target before its first statement. With {@code
   * isLazy}, a read-only connection may use the proxy's unwrapped {@code readOnlyDataSource} for
   * reads. It keeps that target after {@code setReadOnly(false)}.
   */
  private static Connection guardConnection(
      Connection connection, boolean isLazy, String beanName) {
    AtomicBoolean isReadOnly = new AtomicBoolean();
    AtomicBoolean isReplica = new AtomicBoolean();
    ReplicaSession session = new ReplicaSession(connection);
    ProxyFactory factory = new ProxyFactory(connection);
    factory.setInterfaces(
        connection instanceof ConnectionProxy ? ConnectionProxy.class : Connection.class);
    // A lazy connection selects its target during a later call.
    factory.addAdvice((MethodInterceptor) call -> HiddenResources.callWithResources(call::proceed));
    factory.addAdvice(
        (MethodInterceptor)
            call -> {
              if (isLazy && call.getMethod().getName().equals("setReadOnly")) {
                isReadOnly.set(Boolean.TRUE.equals(call.getArguments()[0]));
              } else if (call.getMethod().getName().equals("close")) {
                session.resetSession();
              }
              if (!Statement.class.isAssignableFrom(call.getMethod().getReturnType())) {
                return call.proceed();
              }
              if (isReadOnly.get()) {
                isReplica.set(true);
              }
              if (connection.isWrapperFor(QuorateConnection.class)) {
                return call.proceed();
              }
              SqlGuard guard =
                  sql -> {
                    TransactionContext context = TransactionContext.getCurrent();
                    if (context != null
                        && !(isReplica.get()
                            && (sql == null
                                || ReplicaStatements.isRead(
                                    sql,
                                    connection,
                                    session,
                                    session.tryPreventWrites() && isReadOnly.get())))) {
                      throw recordRefusal(context, beanName);
                    }
                  };
              String preparedSql = findSql(call);
              guard.verifySql(preparedSql);
              return guardStatement(
                  requireNonNull(call.proceed()),
                  call.getMethod().getReturnType(),
                  preparedSql,
                  guard,
                  session,
                  ((ProxyMethodInvocation) call).getProxy(),
                  beanName);
            });
    return (Connection) factory.getProxy(RouterGuards.class.getClassLoader());
  }

  /** A statement may be older than the global transaction, so each execution is verified. */
  private static Object guardStatement(
      Object statement,
      Class<?> type,
      @Nullable String preparedSql,
      SqlGuard guard,
      ReplicaSession session,
      Object guardedConnection,
      String beanName) {
    List<String> batch = new ArrayList<>();
    ProxyFactory factory = new ProxyFactory(statement);
    factory.setInterfaces(type);
    factory.addAdvice(
        (MethodInterceptor)
            call -> {
              String name = call.getMethod().getName();
              if (name.equals("getConnection")) {
                return guardedConnection;
              }
              TransactionContext context = TransactionContext.getCurrent();
              if (context != null
                  && name.startsWith("execute")
                  && ((Statement) statement).getResultSetConcurrency()
                      == ResultSet.CONCUR_UPDATABLE) {
                throw recordRefusal(context, beanName);
              }
              String ownSql = findSql(call);
              if (name.startsWith("execute") || name.equals("addBatch")) {
                guard.verifySql(ownSql == null ? preparedSql : ownSql);
              }
              String executedSql = ownSql == null ? preparedSql : ownSql;
              if (executedSql == null) {
                executedSql = name.startsWith("execute") ? String.join("\n;", batch) : "";
              }
              if (name.equals("addBatch") && ownSql != null) {
                batch.add(ownSql);
              } else if (name.startsWith("execute") && name.endsWith("Batch")) {
                for (String sql : batch) {
                  guard.verifySql(sql);
                }
                batch.clear();
              } else if (name.equals("clearBatch")) {
                batch.clear();
              }
              if (!name.startsWith("execute")) {
                return call.proceed();
              }
              if (context != null && session.canWrite(executedSql)) {
                throw recordRefusal(context, beanName);
              }
              return session.runStatement((Statement) statement, executedSql, call::proceed);
            });
    return factory.getProxy(RouterGuards.class.getClassLoader());
  }

  private static @Nullable String findSql(MethodInvocation call) {
    return call.getArguments().length > 0 && call.getArguments()[0] instanceof String sql
        ? sql
        : null;
  }

  /** Only the target's guard sees a transaction manager's call of {@code setReadOnly}. */
  private static boolean usesGuardedConnections(DataSource source) {
    return source.getClass() == TransactionAwareDataSourceProxy.class
        && ((DelegatingDataSource) source).getTargetDataSource() instanceof Advised target
        && Arrays.stream(target.getAdvisors())
            .anyMatch(advisor -> advisor.getAdvice() instanceof DataSourceGuard);
  }

  private static boolean hasLazyProxy(@Nullable DataSource source) {
    return source instanceof LazyConnectionDataSourceProxy
        || (source instanceof DelegatingDataSource proxy
            && hasLazyProxy(proxy.getTargetDataSource()));
  }

  private static SQLException recordRefusal(TransactionContext context, String beanName) {
    context.markRollbackOnly("a routing data source has an unwrapped target");
    return new SQLException(
        "Data source bean '%s' has a target whose writes cannot be undone. Declare each target as a bean, or wrap it with QuorateDataSource.wrap"
            .formatted(beanName));
  }
}
