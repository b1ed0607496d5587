package dev.quorate.spring.internal.jdbc;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.QuorateConnection;
import java.lang.reflect.Modifier;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.jdbc.datasource.ConnectionProxy;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;

/** Verifies a router's targets for each connection, because they can change after the startup. */
final class RouterGuards {
  private RouterGuards() {}

  /** Returns {@code source}, whose targets are wrapped now, or its replacement. */
  static DataSource addGuard(DataSource source, String beanName) {
    if (source instanceof DelegatingDataSource proxy && !(source instanceof ManagedDataSource)) {
      DataSource target = proxy.getTargetDataSource();
      if (target != null && !AopUtils.isAopProxy(target)) {
        proxy.setTargetDataSource(addGuard(target, beanName));
      }
    }
    if (!(source instanceof AbstractRoutingDataSource router)) {
      return source;
    }
    if (Modifier.isFinal(router.getClass().getModifiers())) {
      throw new IllegalStateException(
          "The class of routing data source bean '%s' must not be final".formatted(beanName));
    }
    ProxyFactory factory = new ProxyFactory(router);
    factory.setProxyTargetClass(true);
    factory.addAdvice(
        (MethodInterceptor)
            call -> {
              if (!call.getMethod().getName().equals("getConnection")) {
                return call.proceed();
              }
              TransactionContext context = TransactionContext.getCurrent();
              if (context != null && !DataSourcePostProcessor.isWrapped(router)) {
                throw recordRefusal(context, beanName);
              }
              Object result = call.proceed();
              return result instanceof Connection connection
                      && !(result instanceof QuorateConnection)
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
              TransactionContext context = TransactionContext.getCurrent();
              if (context != null
                  && Statement.class.isAssignableFrom(call.getMethod().getReturnType())
                  && !connection.isWrapperFor(QuorateConnection.class)) {
                throw recordRefusal(context, beanName);
              }
              return call.proceed();
            });
    return (Connection) factory.getProxy(RouterGuards.class.getClassLoader());
  }

  private static SQLException recordRefusal(TransactionContext context, String beanName) {
    context.markRollbackOnly("a routing data source has an unwrapped target");
    return new SQLException(
        "Routing data source bean '%s' has a target whose writes cannot be undone. Declare each target as a bean, or wrap it with QuorateDataSource.wrap"
            .formatted(beanName));
  }
}
