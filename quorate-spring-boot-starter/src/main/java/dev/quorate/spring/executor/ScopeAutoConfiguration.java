package dev.quorate.spring.executor;

import dev.quorate.spring.internal.jdbc.MyBatisPostProcessor;
import dev.quorate.spring.internal.transaction.InitializerPostProcessor;
import org.springframework.aop.Advisor;
import org.springframework.beans.factory.config.BeanDefinition;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Role;
import org.springframework.util.ClassUtils;

/** Gives a scope to circuit breakers, coroutines and database initializers. */
@AutoConfiguration
@ConditionalOnBooleanProperty(name = "quorate.enabled", matchIfMissing = true)
public final class ScopeAutoConfiguration {
  private ScopeAutoConfiguration() {}

  @Bean
  @Role(BeanDefinition.ROLE_INFRASTRUCTURE)
  @ConditionalOnClass(name = CircuitBreakerAdvisor.FACTORY_CLASS_NAME)
  static Advisor quorateCircuitBreakerAdvisor(ConfigurableListableBeanFactory beanFactory) {
    return new CircuitBreakerAdvisor(
        ClassUtils.resolveClassName(
            CircuitBreakerAdvisor.FACTORY_CLASS_NAME, beanFactory.getBeanClassLoader()));
  }

  @Bean
  @Role(BeanDefinition.ROLE_INFRASTRUCTURE)
  @ConditionalOnClass(name = "kotlinx.coroutines.ThreadContextElement")
  static Advisor quorateCoroutineAdvisor() {
    return new CoroutineAdvisor();
  }

  @Bean
  @ConditionalOnClass(name = "io.reactivex.rxjava3.plugins.RxJavaPlugins")
  static BeanFactoryPostProcessor quorateRxJavaHookInstaller() {
    return beanFactory -> RxJavaHooks.installHooks();
  }

  @Bean
  @ConditionalOnClass(name = "org.apache.ibatis.session.SqlSessionFactory")
  static BeanPostProcessor quorateMyBatisPostProcessor() {
    return new MyBatisPostProcessor();
  }

  @Bean
  static InitializerPostProcessor quorateInitializerPostProcessor() {
    return new InitializerPostProcessor();
  }
}
