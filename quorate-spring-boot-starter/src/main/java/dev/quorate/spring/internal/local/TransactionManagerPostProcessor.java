package dev.quorate.spring.internal.local;

import dev.quorate.spring.QuorateProperties;
import dev.quorate.spring.internal.context.BeanCopies;
import java.lang.reflect.Modifier;
import java.util.function.Supplier;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.cglib.core.SpringNamingPolicy;
import org.springframework.cglib.proxy.Callback;
import org.springframework.cglib.proxy.CallbackFilter;
import org.springframework.cglib.proxy.Enhancer;
import org.springframework.cglib.proxy.Factory;
import org.springframework.cglib.proxy.MethodInterceptor;
import org.springframework.cglib.proxy.NoOp;
import org.springframework.objenesis.SpringObjenesis;
import org.springframework.transaction.support.AbstractPlatformTransactionManager;

/**
 * Replaces each transaction manager bean with a copy whose class overrides the template methods.
 *
 * <p>A {@code TransactionExecutionListener} sees neither a transaction's propagation nor the
 * synchronizations that its last flush registers, and a proxy cannot intercept the public methods,
 * which are final. See journal/decisions/spring/spring-local-transactions.md.
 */
public final class TransactionManagerPostProcessor implements BeanPostProcessor {
  private static final CallbackFilter FILTER =
      method -> LocalTransactionInterceptor.METHOD_NAMES.contains(method.getName()) ? 1 : 0;

  private final Supplier<QuorateProperties> properties;
  private final Supplier<OutcomeCallbacks> callbacks;

  /** The arguments are suppliers because post-processors are created before ordinary beans. */
  public TransactionManagerPostProcessor(
      Supplier<QuorateProperties> properties, Supplier<OutcomeCallbacks> callbacks) {
    this.properties = properties;
    this.callbacks = callbacks;
  }

  @Override
  public Object postProcessBeforeInitialization(Object bean, String beanName) {
    if (!(bean instanceof AbstractPlatformTransactionManager) || bean instanceof Factory) {
      return bean;
    }
    if (Modifier.isFinal(bean.getClass().getModifiers())) {
      throw new IllegalStateException(
          "The class of transaction manager bean '%s' must not be final. See the upgrade steps in CHANGELOG.md"
              .formatted(beanName));
    }
    Enhancer enhancer = new Enhancer();
    enhancer.setSuperclass(bean.getClass());
    enhancer.setNamingPolicy(SpringNamingPolicy.INSTANCE);
    enhancer.setCallbackFilter(FILTER);
    enhancer.setCallbackTypes(new Class<?>[] {NoOp.class, MethodInterceptor.class});
    Class<?> subclass = enhancer.createClass();
    Factory copy = (Factory) new SpringObjenesis().newInstance(subclass);
    BeanCopies.copyFields(bean, copy);
    copy.setCallbacks(
        new Callback[] {
          NoOp.INSTANCE,
          new LocalTransactionInterceptor(properties.get().requiresNew(), callbacks.get())
        });
    return copy;
  }
}
