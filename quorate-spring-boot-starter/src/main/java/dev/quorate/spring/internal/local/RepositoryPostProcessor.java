package dev.quorate.spring.internal.local;

import dev.quorate.client.TransactionContext;
import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.core.ResolvableType;
import org.springframework.data.repository.Repository;
import org.springframework.data.repository.core.support.RepositoryFactoryBeanSupport;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Validates the reads of a purely local transaction that calls a repository's write method. Such a
 * call sends no write if an undecided one has had the same effect, which an undo can remove.
 */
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

  /** A repository class, such as a subclass of SimpleJpaRepository, has a proxy but no factory. */
  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (bean instanceof Repository && bean instanceof Advised proxy && !proxy.isFrozen()) {
      Class<?> entityType =
          ResolvableType.forClass(AopUtils.getTargetClass(bean))
              .as(Repository.class)
              .resolveGeneric(0);
      if (entityType != null) {
        proxy.addAdvice(createAdvice(entityType));
      }
    }
    return bean;
  }

  /** A repository class's own method can call an inherited write without passing its proxy. */
  private static boolean mayWrite(Method method) {
    Class<?> type = method.getDeclaringClass();
    return WRITE_METHOD_PREFIX.matcher(method.getName()).lookingAt()
        || (!type.isInterface()
            && Repository.class.isAssignableFrom(type)
            && !type.getName().startsWith("org.springframework.data."));
  }

  private static MethodInterceptor createAdvice(Class<?> entityType) {
    return call -> {
      if (TransactionContext.getCurrent() == null
          && !TransactionSynchronizationManager.isCurrentTransactionReadOnly()
          && mayWrite(call.getMethod())) {
        PersistenceContexts.validateOmittedWrites(entityType);
      }
      return call.proceed();
    };
  }
}
