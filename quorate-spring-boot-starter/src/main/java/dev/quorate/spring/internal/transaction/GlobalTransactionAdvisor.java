package dev.quorate.spring.internal.transaction;

import dev.quorate.client.QuorateClient;
import dev.quorate.spring.GlobalTransactional;
import java.lang.annotation.Annotation;
import java.lang.reflect.Method;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.aop.support.StaticMethodMatcherPointcutAdvisor;
import org.springframework.core.Ordered;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.core.annotation.AnnotationUtils;
import org.springframework.util.ReflectionUtils;
import org.springframework.util.function.SingletonSupplier;

/** Applies global transactions to the methods and classes that are annotated. */
public final class GlobalTransactionAdvisor extends StaticMethodMatcherPointcutAdvisor {
  private static final long serialVersionUID = 1;

  /**
   * Outside {@code @Transactional}, whose local commit must precede the global one, and inside
   * retry advice. Spring Retry has the same order, and comes first because it is registered first.
   */
  public static final int ORDER = Ordered.LOWEST_PRECEDENCE - 1;

  /** The arguments are suppliers because advisors are created before ordinary beans. */
  public GlobalTransactionAdvisor(Supplier<QuorateClient> client, Supplier<Initiator> initiator) {
    super(
        new GlobalTransactionInterceptor(
            SingletonSupplier.of(client), SingletonSupplier.of(initiator)));
    setOrder(ORDER);
    setClassFilter(type -> AnnotationUtils.isCandidateClass(type, GlobalTransactional.class));
  }

  @Override
  public boolean matches(Method method, Class<?> targetClass) {
    return findAnnotation(method, targetClass) != null;
  }

  /** Returns whether {@code method} runs outside the global transaction of its caller. */
  public static boolean leavesCallerTransaction(Method method) {
    GlobalTransactional annotation = findAnnotation(method, method.getDeclaringClass());
    return annotation != null
        && switch (annotation.propagation()) {
          case REQUIRED, MANDATORY -> false;
          case REQUIRES_NEW, NOT_SUPPORTED -> true;
        };
  }

  static @Nullable GlobalTransactional findAnnotation(Method method, Class<?> targetClass) {
    return ReflectionUtils.isObjectMethod(method)
        ? null
        : findAnnotation(method, targetClass, GlobalTransactional.class);
  }

  /** Returns the annotation of the method, or else that of its class. */
  public static <A extends Annotation> @Nullable A findAnnotation(
      Method method, Class<?> targetClass, Class<A> type) {
    A annotation =
        AnnotatedElementUtils.findMergedAnnotation(
            AopUtils.getMostSpecificMethod(method, targetClass), type);
    return annotation != null
        ? annotation
        : AnnotatedElementUtils.findMergedAnnotation(targetClass, type);
  }
}
