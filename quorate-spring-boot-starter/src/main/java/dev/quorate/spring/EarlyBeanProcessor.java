package dev.quorate.spring;

import dev.quorate.spring.executor.ExecutorPostProcessor;
import dev.quorate.spring.internal.jdbc.DataSourcePostProcessor;
import dev.quorate.spring.internal.local.TransactionManagerPostProcessor;
import dev.quorate.spring.internal.remote.ClientPostProcessor;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.sql.DataSource;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;

/**
 * Handles the beans that another post-processor depends on. Spring creates them before it registers
 * those of the starter, so their writes, tasks or calls would silently leave the transaction.
 */
final class EarlyBeanProcessor implements BeanPostProcessor, SmartInitializingSingleton {
  private static final List<Class<? extends BeanPostProcessor>> PROCESSOR_TYPES =
      List.of(
          TransactionManagerPostProcessor.class,
          ExecutorPostProcessor.class,
          ClientPostProcessor.class);

  private final ConfigurableListableBeanFactory beanFactory;
  private final Set<String> processedNames = ConcurrentHashMap.newKeySet();

  EarlyBeanProcessor(ConfigurableListableBeanFactory beanFactory) {
    this.beanFactory = beanFactory;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    processedNames.add(beanName);
    return bean;
  }

  @Override
  public void afterSingletonsInstantiated() {
    for (String name : beanFactory.getSingletonNames()) {
      if (!processedNames.contains(name) && beanFactory.containsBeanDefinition(name)) {
        Object bean = beanFactory.getBean(name); // A factory bean may create its object only now.
        if (!processedNames.contains(name) && !processInPlace(bean, name)) {
          throw new IllegalStateException(
              "Bean '%s' was created for a BeanPostProcessor, too early to take part in global transactions. Inject it there with @Lazy or an ObjectProvider"
                  .formatted(name));
        }
      }
    }
  }

  /** Returns false if {@code bean} would have to be replaced. */
  @SuppressWarnings("ReferenceEquality")
  private boolean processInPlace(Object bean, String name) {
    if (bean instanceof DataSource source) {
      return !beanFactory.getBean(DataSourcePostProcessor.class).needsWrapper(source, name);
    }
    return PROCESSOR_TYPES.stream()
        .flatMap(type -> beanFactory.getBeansOfType(type, false, false).values().stream())
        .allMatch(
            processor ->
                processor.postProcessBeforeInitialization(bean, name) == bean
                    // The decorator propagates; the proxy would only observe the futures.
                    && (ExecutorPostProcessor.hasDecorator(bean)
                        || processor.postProcessAfterInitialization(bean, name) == bean));
  }
}
