package dev.quorate.spring.internal.transaction;

import dev.quorate.spring.GlobalTransactional;
import dev.quorate.spring.GlobalTransactional.Propagation;
import dev.quorate.spring.QuorateProperties;
import dev.quorate.spring.internal.local.RequiresNew;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.Advisor;
import org.springframework.aop.aspectj.AbstractAspectJAdvice;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.event.TransactionPhase;
import org.springframework.transaction.event.TransactionalEventListener;
import org.springframework.transaction.interceptor.TransactionAttributeSource;
import org.springframework.transaction.interceptor.TransactionInterceptor;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/** Stops the startup if a bean's transactions are ambiguous or could commit half an action. */
public final class AnnotationValidator implements BeanPostProcessor {
  private static final List<String> RETRY_CLASS_PREFIXES =
      List.of("org.springframework.retry.", "io.github.resilience4j.spring6.retry.");

  private final Supplier<QuorateProperties> properties;

  public AnnotationValidator(Supplier<QuorateProperties> properties) {
    this.properties = properties;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (bean instanceof TransactionDefinition template && RequiresNew.appliesTo(template)) {
      requireSetting("Bean '" + beanName + "'");
    } else if (bean instanceof Advised proxy) {
      AdviceOrder.encloseLocalTransactions(proxy);
      checkRetryOrder(proxy, beanName);
      for (Advisor advisor : proxy.getAdvisors()) {
        if (advisor.getAdvice() instanceof TransactionInterceptor interceptor) {
          checkMethods(proxy, interceptor.getTransactionAttributeSource());
        } else if (advisor instanceof GlobalTransactionAdvisor) {
          KeyExpressions.checkMethods(AopUtils.getTargetClass(proxy));
        }
      }
    }
    return bean;
  }

  /** A retry inside the global transaction would commit the remote writes of every attempt. */
  private static void checkRetryOrder(Advised proxy, String beanName) {
    if (Arrays.stream(proxy.getAdvisors())
        .dropWhile(advisor -> !(advisor instanceof GlobalTransactionAdvisor))
        .anyMatch(AnnotationValidator::isRetry)) {
      throw new IllegalStateException(
          "Bean '%s' would retry inside its global transaction. Give the retry advice an order below %d"
              .formatted(beanName, GlobalTransactionAdvisor.ORDER));
    }
  }

  static boolean isRetry(Advisor advisor) {
    Class<?> adviceClass =
        advisor.getAdvice() instanceof AbstractAspectJAdvice aspect
            ? aspect.getAspectJAdviceMethod().getDeclaringClass()
            : advisor.getAdvice().getClass();
    return RETRY_CLASS_PREFIXES.stream().anyMatch(adviceClass.getName()::startsWith);
  }

  /** The interfaces include those of a repository, which its target class does not implement. */
  private void checkMethods(Advised proxy, @Nullable TransactionAttributeSource attributes) {
    Class<?> targetClass = AopUtils.getTargetClass(proxy);
    Stream.concat(Stream.of(targetClass), Arrays.stream(proxy.getProxiedInterfaces()))
        .flatMap(type -> Arrays.stream(ReflectionUtils.getUniqueDeclaredMethods(type)))
        .filter(
            method ->
                attributes != null
                    && RequiresNew.appliesTo(
                        attributes.getTransactionAttribute(method, targetClass)))
        .forEach(method -> checkRequiresNewMethod(method, targetClass));
  }

  private void checkRequiresNewMethod(Method method, Class<?> targetClass) {
    GlobalTransactional global = GlobalTransactionAdvisor.findAnnotation(method, targetClass);
    if (global == null
        ? isOutcomeListener(method)
        : global.propagation() == Propagation.NOT_SUPPORTED) {
      return;
    }
    String name = ClassUtils.getQualifiedMethodName(method);
    if (requireSetting(name) == RequiresNew.INDEPENDENT && global != null) {
      throw new IllegalStateException(
          name
              + " is @GlobalTransactional, but its REQUIRES_NEW would leave that transaction, because quorate.requires-new is independent. Remove one of them");
    }
  }

  private static boolean isOutcomeListener(Method method) {
    TransactionalEventListener listener =
        AnnotatedElementUtils.findMergedAnnotation(method, TransactionalEventListener.class);
    return listener != null && listener.phase() != TransactionPhase.BEFORE_COMMIT;
  }

  private RequiresNew requireSetting(String user) {
    RequiresNew setting = properties.get().requiresNew();
    if (setting == null) {
      throw new IllegalStateException(RequiresNew.describeMissingSetting(user));
    }
    return setting;
  }
}
