package dev.quorate.spring.internal.transaction;

import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.Advisor;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.support.AopUtils;
import org.springframework.transaction.interceptor.TransactionAttributeSource;
import org.springframework.transaction.interceptor.TransactionInterceptor;
import org.springframework.util.ReflectionUtils;

/**
 * Keeps a method's global transaction outside its local one, whichever order the application gives
 * Spring's advice. The global advice would otherwise take the method's local transaction for its
 * caller's, and suspend it.
 */
final class AdviceOrder {
  private AdviceOrder() {}

  /** Moves the global advice of {@code proxy} before the local one, if a method has both. */
  static void encloseLocalTransactions(Advised proxy) {
    Advisor[] advisors = proxy.getAdvisors();
    for (int localIndex = 0; localIndex < advisors.length; localIndex++) {
      if (!(advisors[localIndex].getAdvice() instanceof TransactionInterceptor local)) {
        continue;
      }
      for (int index = localIndex + 1; index < advisors.length; index++) {
        if (advisors[index] instanceof GlobalTransactionAdvisor global
            && hasMethodWithBoth(proxy, global, local.getTransactionAttributeSource())) {
          proxy.removeAdvisor(index);
          proxy.addAdvisor(localIndex, global);
          return;
        }
      }
    }
  }

  private static boolean hasMethodWithBoth(
      Advised proxy, GlobalTransactionAdvisor global, @Nullable TransactionAttributeSource local) {
    Class<?> targetClass = AopUtils.getTargetClass(proxy);
    return local != null
        && Stream.concat(Stream.of(targetClass), Arrays.stream(proxy.getProxiedInterfaces()))
            .flatMap(type -> Arrays.stream(ReflectionUtils.getUniqueDeclaredMethods(type)))
            .anyMatch(
                method ->
                    global.matches(method, targetClass)
                        && local.getTransactionAttribute(method, targetClass) != null);
  }
}
