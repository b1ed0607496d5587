package dev.quorate.spring.internal.transaction;

import dev.quorate.client.QuorateClient;
import dev.quorate.spring.GlobalTransactional;
import dev.quorate.spring.GlobalTransactional.Propagation;
import java.lang.reflect.Method;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.autoproxy.AutoProxyUtils;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.util.ReflectionUtils;

/** Finds the beans and methods that can begin a global transaction. */
public final class InitiatorBeans {
  /** The name of each of the starter's beans that use the client starts with it. */
  private static final String STARTER_BEAN_PREFIX = "quorate";

  private InitiatorBeans() {}

  /**
   * Returns whether a bean has an initiator method, or has the client injected and so can call
   * {@link QuorateClient#begin}. It creates no lazy bean.
   */
  public static boolean containsInitiator(ConfigurableListableBeanFactory beanFactory) {
    return Arrays.stream(beanFactory.getBeanNamesForType(QuorateClient.class, true, false))
            .flatMap(clientName -> Arrays.stream(beanFactory.getDependentBeans(clientName)))
            .anyMatch(beanName -> !beanName.startsWith(STARTER_BEAN_PREFIX))
        || Arrays.stream(beanFactory.getBeanNamesForType(Object.class, true, false))
            .anyMatch(
                // The target of a repository's proxy does not implement the annotated interface.
                beanName ->
                    hasInitiatorMethod(beanFactory.getType(beanName, false))
                        || hasInitiatorMethod(
                            AutoProxyUtils.determineTargetClass(beanFactory, beanName)));
  }

  public static boolean isInitiatorMethod(Method method, Class<?> beanClass) {
    GlobalTransactional annotation = GlobalTransactionAdvisor.findAnnotation(method, beanClass);
    return annotation != null
        && (annotation.propagation() == Propagation.REQUIRED
            || annotation.propagation() == Propagation.REQUIRES_NEW);
  }

  private static boolean hasInitiatorMethod(@Nullable Class<?> beanClass) {
    try {
      return beanClass != null
          && Arrays.stream(ReflectionUtils.getAllDeclaredMethods(beanClass))
              .anyMatch(method -> isInitiatorMethod(method, beanClass));
    } catch (IllegalStateException missingOptionalClass) {
      return false; // Spring cannot advise a class whose methods it cannot list.
    }
  }
}
