package dev.quorate.spring.internal.jdbc;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.UnaryOperator;
import javax.sql.DataSource;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.TransactionAwareDataSourceProxy;
import org.springframework.util.ClassUtils;

/**
 * Keeps a {@link TransactionAwareDataSourceProxy} above the wrapper. Below it, the proxy would lend
 * the connection of an open branch to other work, which would commit it without an undo record.
 */
final class TransactionAwareProxies {
  /** Part of the {@code toString} of such a proxy's connection. */
  private static final String CONNECTION_DESCRIPTION = "Transaction-aware proxy";

  private TransactionAwareProxies() {}

  /** Applies {@code wrapper} to {@code source} without its proxies, and puts one of them on top. */
  static DataSource insertWrapper(DataSource source, UnaryOperator<DataSource> wrapper) {
    DelegatingDataSource head = new DelegatingDataSource(source);
    DelegatingDataSource outermostProxy = null;
    DelegatingDataSource parent = head;
    while (parent.getTargetDataSource() instanceof DelegatingDataSource child) {
      if (isMovableProxy(child)) {
        parent.setTargetDataSource(child.getTargetDataSource());
        outermostProxy = outermostProxy == null ? child : outermostProxy;
      } else {
        parent = child;
      }
    }
    DataSource wrapped = wrapper.apply(requireNonNull(head.getTargetDataSource()));
    if (outermostProxy == null) {
      return wrapped;
    }
    outermostProxy.setTargetDataSource(wrapped);
    return outermostProxy;
  }

  static void verifyDataSource(DataSource pool, String beanName) {
    try {
      if (pool.isWrapperFor(TransactionAwareDataSourceProxy.class)) {
        throw createRefusal(beanName);
      }
    } catch (SQLException | UnsupportedOperationException opaqueSource) {
      // Only verifyConnection can detect a proxy.
    }
  }

  /** Detects a proxy behind a data source that does not delegate {@code isWrapperFor}. */
  static void verifyConnection(DataSource pool, String beanName) throws SQLException {
    try (Connection connection = pool.getConnection()) {
      if (String.valueOf(connection).contains(CONNECTION_DESCRIPTION)) {
        throw createRefusal(beanName);
      }
    }
  }

  /** The wrapper's own connections would miss what a subclass adds to {@code getConnection}. */
  private static boolean isMovableProxy(DataSource source) {
    return source instanceof TransactionAwareDataSourceProxy
        && ClassUtils.getMethod(source.getClass(), "getConnection").getDeclaringClass()
            == TransactionAwareDataSourceProxy.class;
  }

  private static IllegalArgumentException createRefusal(String beanName) {
    return new IllegalArgumentException(
        "Data source bean '%s' hides a TransactionAwareDataSourceProxy, which would share a branch's connection; make that proxy the outermost wrapper, and its target a bean"
            .formatted(beanName));
  }
}
