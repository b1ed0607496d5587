package dev.quorate.spring.internal.jdbc;

import static java.util.Objects.requireNonNull;

import java.util.function.UnaryOperator;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;

/** Wraps the {@code readOnlyDataSource} of a lazy proxy as a replica of the proxy's target. */
final class ReadOnlySources {
  private ReadOnlySources() {}

  /**
   * Does so for {@code source} and its delegates. {@code wrapper} is applied to an unwrapped
   * target, because a wrapper above the proxy could not tell the two servers apart.
   */
  static void wrapReplicas(
      @Nullable DataSource source, UnaryOperator<DataSource> wrapper, String beanName) {
    if (!(source instanceof DelegatingDataSource delegating)
        || source instanceof ManagedDataSource
        || AopUtils.isAopProxy(source)) {
      return;
    }
    DataSource target = delegating.getTargetDataSource();
    wrapReplicas(target, wrapper, beanName);
    if (source instanceof LazyConnectionDataSourceProxy proxy
        // The property has no getter.
        && new DirectFieldAccessor(proxy).getPropertyValue("readOnlyDataSource")
            instanceof DataSource replica) {
      if (!DataSourcePostProcessor.isWrapped(target)) {
        proxy.setTargetDataSource(wrapper.apply(requireNonNull(target)));
      }
      if (!DataSourcePostProcessor.isWrapped(replica)) {
        DataSource primary =
            WrappedDatabases.findTargets(proxy.getTargetDataSource()).getPrimaryOf(beanName);
        proxy.setReadOnlyDataSource(new ManagedReplica(replica, () -> primary));
      }
    }
  }
}
