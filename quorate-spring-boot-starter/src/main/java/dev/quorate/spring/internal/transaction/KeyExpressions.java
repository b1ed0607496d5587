package dev.quorate.spring.internal.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.protocol.ResourceName;
import dev.quorate.spring.GlobalTransactional;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Evaluates {@link GlobalTransactional#key} and {@link GlobalTransactional#hotResource}. It is
 * thread-safe.
 */
final class KeyExpressions {
  private record CacheKey(Method method, String source) {}

  private final Map<CacheKey, KeyExpression> expressions = new ConcurrentHashMap<>();

  /**
   * Stops the startup if a method of {@code targetClass} has an invalid expression. That of a class
   * is checked at each method's first call, because some are never called through the proxy.
   */
  static void checkMethods(Class<?> targetClass) {
    for (Method method :
        ReflectionUtils.getUniqueDeclaredMethods(
            targetClass, ReflectionUtils.USER_DECLARED_METHODS)) {
      GlobalTransactional annotation =
          AnnotatedElementUtils.findMergedAnnotation(method, GlobalTransactional.class);
      if (annotation != null) {
        checkSource(method, annotation.key(), "key");
        checkSource(method, annotation.hotResource(), "hotResource");
      }
    }
  }

  /** Returns null if the call has no key. */
  @Nullable String evaluateKey(MethodInvocation call, String source) {
    return evaluateText(call, source, "key");
  }

  /** Returns null if the call has no hot resource. */
  @Nullable ResourceName evaluateHotResource(MethodInvocation call, String source) {
    String name = evaluateText(call, source, "hotResource");
    try {
      return name == null ? null : new ResourceName(name);
    } catch (IllegalArgumentException invalid) {
      throw MethodResults.createRefusal(
          call, "has an invalid hotResource. " + invalid.getMessage());
    }
  }

  private @Nullable String evaluateText(MethodInvocation call, String source, String attribute) {
    if (source.isEmpty()) {
      return null;
    }
    Method method =
        AopUtils.getMostSpecificMethod(
            call.getMethod(), AopUtils.getTargetClass(requireNonNull(call.getThis())));
    try {
      return expressions
          .computeIfAbsent(new CacheKey(method, source), key -> new KeyExpression(method, source))
          .evaluateText(call.getArguments());
    } catch (IllegalArgumentException problem) {
      throw createRefusal(method, source, attribute, problem);
    }
  }

  private static void checkSource(Method method, String source, String attribute) {
    try {
      if (!source.isEmpty()) {
        var unused = new KeyExpression(method, source);
      }
    } catch (IllegalArgumentException problem) {
      throw createRefusal(method, source, attribute, problem);
    }
  }

  private static IllegalTransactionStateException createRefusal(
      Method method, String source, String attribute, IllegalArgumentException problem) {
    return new IllegalTransactionStateException(
        "@GlobalTransactional method %s has the invalid %s \"%s\". %s"
            .formatted(
                ClassUtils.getQualifiedMethodName(method), attribute, source, problem.getMessage()),
        problem);
  }
}
