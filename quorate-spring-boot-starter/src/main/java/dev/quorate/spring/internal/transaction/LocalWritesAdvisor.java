package dev.quorate.spring.internal.transaction;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.LocalWrites;
import java.lang.reflect.Method;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.StaticMethodMatcherPointcutAdvisor;
import org.springframework.core.annotation.AnnotationUtils;
import org.springframework.util.ReflectionUtils;

/** Opens a local scope around the methods that {@link LocalWrites} applies to. */
public final class LocalWritesAdvisor extends StaticMethodMatcherPointcutAdvisor {
  private static final long serialVersionUID = 1;

  public LocalWritesAdvisor() {
    super((MethodInterceptor) LocalWritesAdvisor::invokeInLocalScope);
    // Outside @Transactional, whose commit flushes an ORM's writes.
    setOrder(HIGHEST_PRECEDENCE);
    setClassFilter(type -> AnnotationUtils.isCandidateClass(type, LocalWrites.class));
  }

  @Override
  public boolean matches(Method method, Class<?> targetClass) {
    return !ReflectionUtils.isObjectMethod(method)
        && GlobalTransactionAdvisor.findAnnotation(method, targetClass, LocalWrites.class) != null;
  }

  private static @Nullable Object invokeInLocalScope(MethodInvocation call) throws Throwable {
    try (TransactionContext.Scope ignored = TransactionContext.openLocalScope()) {
      return call.proceed();
    }
  }
}
