package dev.quorate.spring.internal.jdbc;

import dev.quorate.jdbc.internal.proxy.MapperConnections;
import dev.quorate.spring.internal.context.BufferedWrites;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import org.apache.ibatis.executor.BatchExecutor;
import org.apache.ibatis.executor.CachingExecutor;
import org.apache.ibatis.executor.Executor;
import org.apache.ibatis.executor.ReuseExecutor;
import org.apache.ibatis.executor.SimpleExecutor;
import org.apache.ibatis.mapping.MappedStatement;
import org.apache.ibatis.plugin.Interceptor;
import org.apache.ibatis.plugin.Intercepts;
import org.apache.ibatis.plugin.Invocation;
import org.apache.ibatis.plugin.Plugin;
import org.apache.ibatis.plugin.Signature;
import org.apache.ibatis.session.SqlSessionFactory;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** Applies {@link BufferedWrites} to the writes of MyBatis's {@link BatchExecutor}. */
public final class MyBatisPostProcessor implements BeanPostProcessor {
  @Intercepts(
      @Signature(
          type = Executor.class,
          method = "update",
          args = {MappedStatement.class, Object.class}))
  private static final class BatchVerifier implements Interceptor {
    /** An unknown wrapper hides the executor's class, so it may be a batch executor. */
    @Override
    public Object plugin(Object target) {
      return target instanceof Executor && mayBufferWrites(target)
          ? Interceptor.super.plugin(target)
          : target;
    }

    private static boolean mayBufferWrites(@Nullable Object executor) {
      if (executor instanceof CachingExecutor) {
        return mayBufferWrites(new DirectFieldAccessor(executor).getPropertyValue("delegate"));
      } else if (executor instanceof Proxy
          && Proxy.getInvocationHandler(executor) instanceof Plugin plugin) {
        return mayBufferWrites(new DirectFieldAccessor(plugin).getPropertyValue("target"));
      }
      return !(executor instanceof SimpleExecutor || executor instanceof ReuseExecutor);
    }

    @Override
    public Object intercept(Invocation invocation) throws Throwable {
      try {
        BufferedWrites.verifyScope(TransactionSynchronizationManager.isActualTransactionActive());
      } catch (IllegalTransactionStateException refusal) {
        if (!writesOnlyExcludedTables(invocation)) {
          throw refusal;
        }
      }
      return invocation.proceed();
    }

    /** No global transaction can write such a table, so the callback cannot have lost one. */
    private static boolean writesOnlyExcludedTables(Invocation update) throws SQLException {
      MappedStatement statement = (MappedStatement) update.getArgs()[0];
      return MapperConnections.writesOnlyExcludedTables(
          ((Executor) update.getTarget()).getTransaction().getConnection(),
          statement.getBoundSql(update.getArgs()[1]).getSql());
    }
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    // A mock has no configuration.
    if (bean instanceof SqlSessionFactory factory && factory.getConfiguration() != null) {
      factory.getConfiguration().addInterceptor(new BatchVerifier());
    }
    return bean;
  }
}
