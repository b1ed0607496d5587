package dev.quorate.spring.async;

import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.spring.internal.transaction.InitiatorBeans;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.autoconfigure.AutoConfigurationPackages;
import org.springframework.core.KotlinDetector;
import org.springframework.core.ReactiveAdapterRegistry;
import org.springframework.core.ResolvableType;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.http.HttpEntity;
import org.springframework.util.ClassUtils;
import org.springframework.util.function.SingletonSupplier;
import org.springframework.web.context.request.async.DeferredResult;
import org.springframework.web.method.HandlerMethod;
import org.springframework.web.servlet.function.AsyncServerResponse;
import org.springframework.web.servlet.function.HandlerFunction;
import org.springframework.web.servlet.function.ServerResponse;
import org.springframework.web.servlet.mvc.method.RequestMappingInfoHandlerMapping;
import org.springframework.web.servlet.mvc.method.annotation.ResponseBodyEmitter;

/**
 * For the starter: refuses the handlers whose results a transaction could complete before its
 * decision. Their declared types stop the startup. A handler whose declared type hides its result,
 * as {@code Object} does, has an unknown outcome when it first returns one, and never runs again.
 */
public final class AsyncHandlerValidator implements SmartInitializingSingleton {
  private static final String REMEDY =
      """
      Declare each one:
      - If its result is completed outside transactions or after their decision, as the future of an @Async @GlobalTransactional method is, add @IndependentResult to the method, to its class, or to the @Bean method of its RouterFunction.
      - If code inside a transaction completes its result, change the return type to TransactionalFuture or TransactionalDeferredResult.
      - If it belongs to a library, add the name of its bean to quorate.independent-result-beans.
      The annotation and both types are in dev.quorate.spring.async.""";

  private static final String SPRING_PACKAGE = "org.springframework.";
  private static final String EVENT_STREAM_RESPONSE_CLASS =
      "org.springframework.web.servlet.function.SseServerResponse";

  private final ConfigurableListableBeanFactory beanFactory;
  private final List<String> independentBeanNames;
  private final Supplier<Boolean> beginsTransactions;

  /** A key is a {@link Method} or a {@link HandlerFunction}. */
  private final Map<Object, String> refusalByHandler = new ConcurrentHashMap<>();

  public AsyncHandlerValidator(
      ConfigurableListableBeanFactory beanFactory, List<String> independentBeanNames) {
    this.beanFactory = beanFactory;
    this.independentBeanNames = independentBeanNames;
    beginsTransactions = SingletonSupplier.of(() -> InitiatorBeans.containsInitiator(beanFactory));
  }

  @Override
  public void afterSingletonsInstantiated() {
    Set<String> descriptions = new TreeSet<>();
    for (RequestMappingInfoHandlerMapping mapping :
        beanFactory.getBeansOfType(RequestMappingInfoHandlerMapping.class).values()) {
      for (HandlerMethod handler : mapping.getHandlerMethods().values()) {
        ResolvableType type = ResolvableType.forMethodParameter(handler.getReturnType());
        Class<?> resultClass =
            HttpEntity.class.isAssignableFrom(type.toClass())
                ? type.as(HttpEntity.class).getGeneric(0).toClass()
                : type.toClass();
        if (needsDeclaration(resultClass) && !isIndependent(handler, resultClass)) {
          descriptions.add(describeHandler(handler, resultClass));
        }
      }
    }
    if (!descriptions.isEmpty()) {
      throw new IllegalStateException(formatRefusal(descriptions));
    }
  }

  /**
   * Precedes each run of {@code handler}, so that the retries of a refused request commit nothing.
   *
   * @param handler a {@link Method} or a {@link HandlerFunction}
   */
  public void verifyHandler(Object handler) {
    String refusal = refusalByHandler.get(handler);
    if (refusal != null) {
      throw new IllegalStateException(refusal);
    }
  }

  /** Returns whether a bean of this service can begin a global transaction. */
  public boolean beginsTransactions() {
    return beginsTransactions.get();
  }

  /** Follows each run of {@code handler}, which is a route of the bean {@code beanName}. */
  public void verifyRouteResponse(
      String beanName, HandlerFunction<?> handler, @Nullable ServerResponse response) {
    if (response != null
        && (response instanceof AsyncServerResponse
            || response.getClass().getName().equals(EVENT_STREAM_RESPONSE_CLASS))
        && !isIndependentBean(beanName, handler.getClass())) {
      refuseHandler(
          handler,
          "A route of bean '%s' returns %s"
              .formatted(beanName, response.getClass().getSimpleName()));
    }
  }

  /** Follows each run of {@code handler}. */
  void verifyReturnValue(HandlerMethod handler, @Nullable Object returnValue) {
    Object result = returnValue instanceof HttpEntity<?> entity ? entity.getBody() : returnValue;
    if (result instanceof TransactionalFuture<?> future) {
      future.verifyResponse();
    } else if (result instanceof TransactionalDeferredResult<?> deferred) {
      deferred.verifyResponse();
    } else if (result != null
        && needsDeclaration(result.getClass())
        // Spring's publisher for a suspending function completes when that returns.
        && !KotlinDetector.isSuspendingFunction(handler.getMethod())
        && !isIndependent(handler, result.getClass())) {
      refuseHandler(handler.getMethod(), describeHandler(handler, result.getClass()));
    }
  }

  /** {@code handler} has run, so its work may have committed, or may still commit. */
  private void refuseHandler(Object handler, String description) {
    String refusal = formatRefusal(Set.of(description));
    refusalByHandler.put(handler, refusal);
    throw new OutcomeUnknownException(refusal);
  }

  /** A {@code Callable} or a {@code StreamingResponseBody} ends by returning, so needs none. */
  private static boolean needsDeclaration(Class<?> resultClass) {
    return resultClass != TransactionalFuture.class
        && !TransactionalDeferredResult.class.isAssignableFrom(resultClass)
        && (isFuture(resultClass)
            || DeferredResult.class.isAssignableFrom(resultClass)
            || ResponseBodyEmitter.class.isAssignableFrom(resultClass)
            || ReactiveAdapterRegistry.getSharedInstance().getAdapter(resultClass) != null);
  }

  private static boolean isFuture(Class<?> resultClass) {
    return Future.class.isAssignableFrom(resultClass)
        || CompletionStage.class.isAssignableFrom(resultClass);
  }

  private boolean isIndependent(HandlerMethod handler, Class<?> resultClass) {
    return handler.hasMethodAnnotation(IndependentResult.class)
        || isIndependentBean(findBeanName(handler), handler.getBeanType())
        // An initiator returns after its decision, and rolls back if its future is incomplete.
        || (isFuture(resultClass)
            && InitiatorBeans.isInitiatorMethod(handler.getMethod(), handler.getBeanType()));
  }

  private boolean isIndependentBean(@Nullable String beanName, Class<?> handlerClass) {
    return !beginsTransactions.get()
        || AnnotatedElementUtils.hasAnnotation(handlerClass, IndependentResult.class)
        || isFrameworkClass(handlerClass)
        || (beanName != null
            && (independentBeanNames.contains(beanName)
                || (beanFactory.containsBean(beanName)
                    && beanFactory.findAnnotationOnBean(beanName, IndependentResult.class)
                        != null)));
  }

  /** An application's own package can be below Spring's, as those of Spring's samples are. */
  private boolean isFrameworkClass(Class<?> handlerClass) {
    String className = handlerClass.getName();
    return className.startsWith(SPRING_PACKAGE)
        && !(AutoConfigurationPackages.has(beanFactory)
            && AutoConfigurationPackages.get(beanFactory).stream()
                .anyMatch(
                    name -> name.startsWith(SPRING_PACKAGE) && className.startsWith(name + '.')));
  }

  private static @Nullable String findBeanName(HandlerMethod handler) {
    HandlerMethod registered = handler.getResolvedFromHandlerMethod();
    return (registered == null ? handler : registered).getBean() instanceof String beanName
        ? beanName
        : null;
  }

  private static String describeHandler(HandlerMethod handler, Class<?> resultClass) {
    String beanName = findBeanName(handler);
    return "%s%s returns %s"
        .formatted(
            ClassUtils.getQualifiedMethodName(handler.getMethod(), handler.getBeanType()),
            beanName == null ? "" : " of bean '" + beanName + "'",
            ClassUtils.getShortName(resultClass));
  }

  private static String formatRefusal(Set<String> descriptions) {
    return "This service begins global transactions, and these asynchronous handlers could respond before the decision:\n  "
        + String.join("\n  ", descriptions)
        + '\n'
        + REMEDY;
  }
}
