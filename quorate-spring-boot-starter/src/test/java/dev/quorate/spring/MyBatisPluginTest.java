package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.spring.internal.jdbc.MyBatisPostProcessor;
import java.lang.reflect.Proxy;
import org.apache.ibatis.executor.Executor;
import org.apache.ibatis.mapping.MappedStatement;
import org.apache.ibatis.plugin.Interceptor;
import org.apache.ibatis.plugin.Intercepts;
import org.apache.ibatis.plugin.Invocation;
import org.apache.ibatis.plugin.Signature;
import org.apache.ibatis.session.Configuration;
import org.apache.ibatis.session.ExecutorType;
import org.apache.ibatis.session.defaults.DefaultSqlSessionFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.springframework.beans.DirectFieldAccessor;

/** The proxy of the application's own plugin hides the class of MyBatis's executor. */
class MyBatisPluginTest {
  @Intercepts(
      @Signature(
          type = Executor.class,
          method = "update",
          args = {MappedStatement.class, Object.class}))
  static final class ApplicationPlugin implements Interceptor {
    @Override
    public Object intercept(Invocation invocation) throws Throwable {
      return invocation.proceed();
    }
  }

  @ParameterizedTest
  @EnumSource
  void onlyABatchExecutorIsVerified(ExecutorType type) {
    Configuration configuration = new Configuration();
    configuration.addInterceptor(new ApplicationPlugin());
    new MyBatisPostProcessor()
        .postProcessAfterInitialization(new DefaultSqlSessionFactory(configuration), "factory");

    Executor executor = configuration.newExecutor(/* transaction= */ null, type);

    Object outerPlugin =
        new DirectFieldAccessor(Proxy.getInvocationHandler(executor))
            .getPropertyValue("interceptor");
    assertThat(outerPlugin instanceof ApplicationPlugin).isEqualTo(type != ExecutorType.BATCH);
  }
}
