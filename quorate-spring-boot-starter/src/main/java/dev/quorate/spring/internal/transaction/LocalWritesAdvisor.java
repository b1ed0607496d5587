package dev.quorate.spring.internal.transaction;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.LocalWrites;
import dev.quorate.spring.internal.context.InterfaceProxies;
import java.lang.reflect.Method;
import java.util.Set;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.StaticMethodMatcherPointcutAdvisor;
import org.springframework.core.annotation.AnnotationUtils;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/** Opens a local scope around the methods that {@link LocalWrites} applies to. */
public final class LocalWritesAdvisor extends StaticMethodMatcherPointcutAdvisor {
  private static final long serialVersionUID = 1;

  /** Spring calls a result of these types to do the work of the method that has returned it. */
  private static final Set<String> DEFERRED_WORK_TYPE_NAMES =
      Set.of(
          "java.util.concurrent.Callable",
          "org.springframework.boot.ApplicationRunner",
          "org.springframework.boot.CommandLineRunner",
          "org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody");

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
    if (CommonPoolTasks.isInUnscopedTask()) {
      return call.proceed(); // Its queries need no scope, and its writes are refused.
    }
    Object result = TransactionContext.<@Nullable Object, Throwable>callLocal(call::proceed);
    Class<?> type = call.getMethod().getReturnType();
    // A proxy would hide the other interfaces and the injected fields of anything but a lambda.
    return result != null
            && DEFERRED_WORK_TYPE_NAMES.contains(type.getName())
            && ClassUtils.isLambdaClass(result.getClass())
            && TransactionContext.getCurrent() == null
        ? addLocalScope(type, result)
        : result;
  }

  private static <T> T addLocalScope(Class<T> type, Object lambda) {
    return InterfaceProxies.createProxy(
        type,
        type.cast(lambda),
        (method, target) ->
            TransactionContext.<@Nullable Object, Throwable>callLocal(target::proceed));
  }
}
