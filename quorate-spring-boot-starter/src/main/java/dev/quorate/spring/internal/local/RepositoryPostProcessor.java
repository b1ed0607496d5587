package dev.quorate.spring.internal.local;

import dev.quorate.client.TransactionContext;
import java.util.regex.Pattern;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.data.repository.core.support.RepositoryFactoryBeanSupport;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** Makes the write methods of Spring Data's repositories register an {@link OmittedWriteCheck}. */
public final class RepositoryPostProcessor implements BeanPostProcessor {
  private static final Pattern WRITE_METHOD_PREFIX = Pattern.compile("save|delete|remove");

  @Override
  public Object postProcessBeforeInitialization(Object bean, String beanName) {
    if (bean instanceof RepositoryFactoryBeanSupport<?, ?, ?> factoryBean) {
      // This advice follows the repository's own, which begins a local transaction.
      factoryBean.addRepositoryFactoryCustomizer(
          factory ->
              factory.addRepositoryProxyPostProcessor(
                  (proxy, repository) ->
                      proxy.addAdvice(createAdvice(repository.getDomainType()))));
    }
    return bean;
  }

  private static MethodInterceptor createAdvice(Class<?> entityType) {
    return call -> {
      if (TransactionContext.getCurrent() == null
          && TransactionSynchronizationManager.isSynchronizationActive()
          && WRITE_METHOD_PREFIX.matcher(call.getMethod().getName()).lookingAt()) {
        TransactionSynchronizationManager.registerSynchronization(
            new OmittedWriteCheck(entityType));
      }
      return call.proceed();
    };
  }
}
