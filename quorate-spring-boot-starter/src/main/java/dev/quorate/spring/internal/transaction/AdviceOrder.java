package dev.quorate.spring.internal.transaction;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.Advisor;
import org.springframework.aop.PointcutAdvisor;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.support.AopUtils;
import org.springframework.aop.support.StaticMethodMatcherPointcutAdvisor;
import org.springframework.transaction.interceptor.TransactionAttributeSource;
import org.springframework.transaction.interceptor.TransactionInterceptor;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Keeps a method's global transaction outside its local one, whichever order the application gives
 * Spring's advice. The global advice would otherwise take the method's local transaction for its
 * caller's, and suspend it. No existing advisor changes its position. See
 * journal/bugs/spring/advice-order-commits-failed-method.md.
 */
final class AdviceOrder {
  /** Precedes the local advice, and matches only the methods that have both annotations. */
  private static final class EnclosingAdvisor extends StaticMethodMatcherPointcutAdvisor {
    private static final long serialVersionUID = 1;

    private final GlobalTransactionAdvisor global;
    private final transient TransactionAttributeSource localAttributes;

    EnclosingAdvisor(GlobalTransactionAdvisor global, TransactionAttributeSource localAttributes) {
      super(
          (MethodInterceptor)
              ((GlobalTransactionInterceptor) global.getAdvice())::invokeBeforeLocalAdvice);
      this.global = global;
      this.localAttributes = localAttributes;
    }

    @Override
    public boolean matches(Method method, Class<?> targetClass) {
      return global.matches(method, targetClass)
          && localAttributes.getTransactionAttribute(method, targetClass) != null;
    }
  }

  private AdviceOrder() {}

  /** Adds global advice to {@code proxy} before the local one, for the methods that have both. */
  static void encloseLocalTransactions(Advised proxy) {
    List<Advisor> advisors = List.of(proxy.getAdvisors());
    if (advisors.stream().anyMatch(EnclosingAdvisor.class::isInstance)) {
      return;
    }
    for (int localIndex = 0; localIndex < advisors.size(); localIndex++) {
      if (!(advisors.get(localIndex).getAdvice() instanceof TransactionInterceptor local)) {
        continue;
      }
      TransactionAttributeSource localAttributes = local.getTransactionAttributeSource();
      for (int index = localIndex + 1; index < advisors.size(); index++) {
        if (localAttributes != null
            && advisors.get(index) instanceof GlobalTransactionAdvisor global) {
          EnclosingAdvisor enclosing = new EnclosingAdvisor(global, localAttributes);
          List<Method> methods = listMatchingMethods(proxy, enclosing);
          for (Method method : methods) {
            checkKeyOrder(
                method, AopUtils.getTargetClass(proxy), advisors.subList(localIndex + 1, index));
          }
          if (!methods.isEmpty()) {
            proxy.addAdvisor(localIndex, enclosing);
            return;
          }
        }
      }
    }
  }

  private static List<Method> listMatchingMethods(Advised proxy, EnclosingAdvisor advisor) {
    Class<?> targetClass = AopUtils.getTargetClass(proxy);
    return Stream.concat(Stream.of(targetClass), Arrays.stream(proxy.getProxiedInterfaces()))
        .flatMap(type -> Arrays.stream(ReflectionUtils.getUniqueDeclaredMethods(type)))
        .filter(method -> advisor.matches(method, targetClass))
        .toList();
  }

  /** A duplicate would be reported before {@code enclosedAdvisors} have authorized its caller. */
  private static void checkKeyOrder(
      Method method, Class<?> targetClass, List<Advisor> enclosedAdvisors) {
    if (requireNonNull(GlobalTransactionAdvisor.findAnnotation(method, targetClass))
        .key()
        .isEmpty()) {
      return;
    }
    for (Advisor advisor : enclosedAdvisors) {
      // Spring Retry's pointcut matches every method of its class.
      if (!AnnotationValidator.isRetry(advisor)
          && advisor instanceof PointcutAdvisor other
          && other.getPointcut().getMethodMatcher().matches(method, targetClass)) {
        throw new IllegalStateException(
            "%s has a key and @Transactional, so it would report a duplicate before the advice %s has run. Order that advice before @EnableTransactionManagement, or move @Transactional to a bean that the method calls"
                .formatted(
                    ClassUtils.getQualifiedMethodName(method),
                    advisor.getAdvice().getClass().getName()));
      }
    }
  }
}
