package dev.quorate.spring.internal.transaction;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.internal.participant.HeaderVerification;
import dev.quorate.client.internal.participant.IndependentWork;
import dev.quorate.spring.internal.admission.RequestAdmission;
import dev.quorate.spring.internal.context.Invocation;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Gives the transactions that an application begins with the client bean the annotation's rules.
 */
public final class ManagedClient implements InvocationHandler {
  private final QuorateClient target;

  private ManagedClient(QuorateClient target) {
    this.target = target;
  }

  public static BeanPostProcessor createPostProcessor() {
    return new BeanPostProcessor() {
      @Override
      public Object postProcessAfterInitialization(Object bean, String beanName) {
        return bean instanceof QuorateClient client
            ? Proxy.newProxyInstance(
                bean.getClass().getClassLoader(),
                ClassUtils.getAllInterfaces(bean),
                new ManagedClient(unwrapClient(client)))
            : bean;
      }
    };
  }

  /** Returns the client for code that applies those rules by itself. */
  static QuorateClient unwrapClient(QuorateClient client) {
    return Proxy.isProxyClass(client.getClass())
            && Proxy.getInvocationHandler(client) instanceof ManagedClient managed
        ? managed.target
        : client;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (ReflectionUtils.isEqualsMethod(method)) {
      return proxy == arguments[0];
    }
    Invocation call = () -> AopUtils.invokeJoinpointUsingReflection(target, method, arguments);
    if (method.getReturnType() == GlobalTransaction.class) {
      return beginTransaction(call);
    } else if (method.getName().startsWith("begin")) {
      // An asynchronous transaction has no thread, so the request cannot learn its outcome.
      HeaderVerification.verifyBoundHeaders();
      IndependentWork.recordStart();
    }
    return call.proceed();
  }

  private static GlobalTransaction beginTransaction(Invocation begin) throws Throwable {
    HeaderVerification.verifyBoundHeaders();
    boolean ownsEntities = ManagedTransaction.isOutsideTransactions();
    RequestAdmission.Permit permit = RequestAdmission.acquirePermit();
    try {
      return new ManagedTransaction(
          (GlobalTransaction) Objects.requireNonNull(begin.proceed()), permit, ownsEntities);
    } catch (Throwable failure) {
      permit.releasePermit(/* isSuccess= */ false, failure);
      throw failure;
    }
  }
}
