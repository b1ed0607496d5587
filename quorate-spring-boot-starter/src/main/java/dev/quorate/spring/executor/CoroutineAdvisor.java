package dev.quorate.spring.executor;

import static java.util.Objects.requireNonNull;

import dev.quorate.spring.GlobalTransactional;
import dev.quorate.spring.LocalWrites;
import dev.quorate.spring.internal.transaction.GlobalTransactionAdvisor;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.StaticMethodMatcherPointcutAdvisor;
import org.springframework.core.KotlinDetector;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.stereotype.Controller;
import org.springframework.util.ReflectionUtils;

/**
 * Adds the caller's {@link TransactionCoroutineContext} to the suspending functions of controllers,
 * and to those with one of Quorate's annotations.
 */
final class CoroutineAdvisor extends StaticMethodMatcherPointcutAdvisor {
  private static final long serialVersionUID = 1;

  CoroutineAdvisor() {
    super((MethodInterceptor) CoroutineAdvisor::invokeWithScope);
  }

  @Override
  public boolean matches(Method method, Class<?> type) {
    return KotlinDetector.isSuspendingFunction(method)
        && (GlobalTransactionAdvisor.findAnnotation(method, type, GlobalTransactional.class) != null
            || GlobalTransactionAdvisor.findAnnotation(method, type, LocalWrites.class) != null
            || (AnnotatedElementUtils.hasAnnotation(type, Controller.class) && isOpenClass(type)));
  }

  /** A final method would run on the proxy, whose fields are null. */
  private static boolean isOpenClass(Class<?> type) {
    int modifierMask = Modifier.FINAL | Modifier.STATIC | Modifier.PRIVATE;
    return !Modifier.isFinal(type.getModifiers())
        && Arrays.stream(ReflectionUtils.getAllDeclaredMethods(type))
            .filter(method -> method.getDeclaringClass() != Object.class)
            .noneMatch(method -> (method.getModifiers() & modifierMask) == Modifier.FINAL);
  }

  /** Spring starts the target's coroutine with the context of the last argument. */
  private static @Nullable Object invokeWithScope(MethodInvocation call) throws Throwable {
    @Nullable Object[] arguments = call.getArguments();
    int lastIndex = arguments.length - 1;
    Object continuation = requireNonNull(arguments[lastIndex]);
    arguments[lastIndex] = TransactionCoroutineContext.addScope(continuation);
    try {
      return call.proceed();
    } finally {
      arguments[lastIndex] = continuation; // The caller resumes in its own context.
    }
  }
}
