package dev.quorate.spring.internal.remote;

import org.springframework.beans.factory.config.BeanPostProcessor;

/** Adds propagation to the beans that are clients of one library. */
@FunctionalInterface
public interface ClientPostProcessor extends BeanPostProcessor {
  /** Returns {@code bean}, or its replacement. */
  Object enlistClient(Object bean);

  @Override
  default Object postProcessAfterInitialization(Object bean, String beanName) {
    return enlistClient(bean);
  }
}
