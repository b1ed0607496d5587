package dev.quorate.spring.executor;

import java.lang.reflect.Method;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionHandler;
import java.util.concurrent.ThreadPoolExecutor;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.beans.factory.support.RootBeanDefinition;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.core.task.TaskDecorator;
import org.springframework.scheduling.TaskScheduler;
import org.springframework.scheduling.concurrent.ConcurrentTaskExecutor;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;

/**
 * Makes executor beans run each task in the global transaction of the thread that submits it.
 * Schedulers are left alone, because their tasks outlive a transaction.
 */
public final class ExecutorPostProcessor implements BeanPostProcessor {
  private final ConfigurableListableBeanFactory beanFactory;

  public ExecutorPostProcessor(ConfigurableListableBeanFactory beanFactory) {
    this.beanFactory = beanFactory;
  }

  /** Returns a propagating view of an executor that need not be a bean. */
  public static Executor wrapExecutor(Executor executor) {
    return task -> new PropagatedTask(task).submitTo(executor);
  }

  @Override
  public Object postProcessBeforeInitialization(Object bean, String beanName) {
    if (bean instanceof TaskScheduler) {
      return bean;
    }
    if (bean instanceof ThreadPoolTaskExecutor executor) {
      executor.setTaskDecorator(extendDecorator(executor));
      executor.setRejectedExecutionHandler(extendRejectionHandler(executor));
    } else if (bean instanceof SimpleAsyncTaskExecutor executor) {
      executor.setTaskDecorator(extendDecorator(executor));
    } else if (bean instanceof ConcurrentTaskExecutor executor) {
      executor.setTaskDecorator(extendDecorator(executor));
    }
    return bean;
  }

  /** A JDK executor can only be replaced, which is safe if its bean has an interface type. */
  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    return bean instanceof ExecutorService executor && hasInterfaceType(beanName)
        ? new PropagatingExecutorService(executor)
        : bean;
  }

  private boolean hasInterfaceType(String beanName) {
    Method factoryMethod =
        beanFactory.containsBeanDefinition(beanName)
                && beanFactory.getMergedBeanDefinition(beanName)
                    instanceof RootBeanDefinition definition
            ? definition.getResolvedFactoryMethod()
            : null;
    return factoryMethod != null
        && (factoryMethod.getReturnType() == Executor.class
            || factoryMethod.getReturnType() == ExecutorService.class);
  }

  /**
   * Keeps the application's decorator, which has no getter. A {@link TaskDecorator} bean of ours
   * would make Spring Boot 3.5 ignore both.
   */
  private static TaskDecorator extendDecorator(Object executor) {
    return new DirectFieldAccessor(executor).getPropertyValue("taskDecorator")
            instanceof TaskDecorator existing
        ? task -> new PropagatedTask(existing.decorate(task))
        : PropagatedTask::new;
  }

  private static RejectedExecutionHandler extendRejectionHandler(ThreadPoolTaskExecutor executor) {
    RejectedExecutionHandler existing =
        (RejectedExecutionHandler)
            Objects.requireNonNull(
                new DirectFieldAccessor(executor).getPropertyValue("rejectedExecutionHandler"));
    return (task, pool) -> {
      boolean isDropped = true;
      try {
        existing.rejectedExecution(task, pool);
        isDropped = existing instanceof ThreadPoolExecutor.DiscardPolicy;
      } finally {
        if (isDropped && task instanceof PropagatedTask propagated) {
          propagated.recordRejection();
        }
      }
    };
  }
}
