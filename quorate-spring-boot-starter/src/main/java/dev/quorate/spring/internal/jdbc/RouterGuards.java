package dev.quorate.spring.internal.jdbc;

import dev.quorate.client.TransactionContext;
import java.lang.reflect.Modifier;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.AopUtils;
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
              TransactionContext context = TransactionContext.getCurrent();
              if (context != null
                  && call.getMethod().getName().equals("getConnection")
                  && !DataSourcePostProcessor.isWrapped(router)) {
                context.markRollbackOnly("a routing data source has an unwrapped target");
                throw new SQLException(
                    "Routing data source bean '%s' has a target whose writes cannot be undone. Declare each target as a bean, or wrap it with QuorateDataSource.wrap"
                        .formatted(beanName));
              }
              return call.proceed();
            });
    return (DataSource) factory.getProxy(router.getClass().getClassLoader());
  }
}
