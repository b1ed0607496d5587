package dev.quorate.spring.executor;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionHandler;
import java.util.concurrent.ThreadPoolExecutor;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.beans.factory.support.RootBeanDefinition;
import org.springframework.core.task.AsyncTaskExecutor;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.core.task.TaskDecorator;
import org.springframework.core.task.TaskExecutor;
import org.springframework.core.task.support.TaskExecutorAdapter;
import org.springframework.scheduling.TaskScheduler;
import org.springframework.scheduling.annotation.AsyncAnnotationBeanPostProcessor;
import org.springframework.scheduling.concurrent.ConcurrentTaskExecutor;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Makes executor beans run each task in the global transaction of the thread that submits it.
 * Schedulers are left alone, because their tasks outlive a transaction.
 */
public final class ExecutorPostProcessor implements BeanPostProcessor {
  private static final Set<Class<?>> INTERFACE_TYPES =
      Set.of(Executor.class, ExecutorService.class, TaskExecutor.class, AsyncTaskExecutor.class);

  private final ConfigurableListableBeanFactory beanFactory;

  public ExecutorPostProcessor(ConfigurableListableBeanFactory beanFactory) {
    this.beanFactory = beanFactory;
    // They are Ordered, so Spring has created them before this post-processor.
    beanFactory
        .getBeansOfType(AsyncAnnotationBeanPostProcessor.class, false, false)
        .values()
        .forEach(PropagatingAsyncInterceptor::replaceInterceptor);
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
      TaskDecorator decorator = findDecorator(executor);
      executor.setTaskDecorator(
          task -> new QueuedTask(PropagatedTask.decorateTask(task, decorator)));
      executor.setRejectedExecutionHandler(extendRejectionHandler(executor));
    } else if (bean instanceof SimpleAsyncTaskExecutor executor) {
      executor.setTaskDecorator(extendDecorator(executor));
    } else if (bean instanceof ConcurrentTaskExecutor executor) {
      executor.setTaskDecorator(extendDecorator(executor));
    }
    return bean;
  }

  /**
   * A JDK executor or a final class can only be replaced, which is safe if its bean has an
   * interface type.
   */
  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (!(bean instanceof Executor executor) || bean instanceof TaskScheduler) {
      return bean;
    }
    if (hasDecorator(bean)) {
      return FutureObservingExecutors.observeFutures((AsyncTaskExecutor) bean);
    }
    if (bean instanceof ExecutorService service) {
      return hasInterfaceType(beanName) ? new PropagatingExecutorService(service) : bean;
    }
    if (hasInterfaceType(beanName)) {
      return createProxy(executor, /* createsSubclass= */ false);
    }
    if (!(bean instanceof TaskExecutor)) {
      return bean;
    }
    if (canSubclass(bean.getClass())) {
      return createProxy(executor, /* createsSubclass= */ true);
    }
    wrapDelegates(bean);
    return bean;
  }

  private static boolean canSubclass(Class<?> type) {
    return !Modifier.isFinal(type.getModifiers())
        && Arrays.stream(type.getMethods())
            .noneMatch(
                method ->
                    Modifier.isFinal(method.getModifiers())
                        && method.getDeclaringClass() != Object.class);
  }

  /** For a decorator with final methods, such as Spring Security's. */
  private static void wrapDelegates(Object decorator) {
    ReflectionUtils.doWithFields(
        decorator.getClass(),
        field -> {
          field.setAccessible(true);
          if (field.get(decorator) instanceof Executor delegate) {
            field.set(decorator, createProxy(delegate, /* createsSubclass= */ false));
          }
        },
        field ->
            INTERFACE_TYPES.contains(field.getType()) && !Modifier.isStatic(field.getModifiers()));
  }

  /** Returns whether {@code bean} propagates transactions without being replaced. */
  public static boolean hasDecorator(Object bean) {
    return bean instanceof ThreadPoolTaskExecutor
        || bean instanceof SimpleAsyncTaskExecutor
        || bean instanceof ConcurrentTaskExecutor;
  }

  private static Object createProxy(Executor executor, boolean createsSubclass) {
    AsyncTaskExecutor propagating =
        new PropagatingTaskExecutor(
            executor instanceof AsyncTaskExecutor async ? async : new TaskExecutorAdapter(executor),
            ExecutorPostProcessor::wrapExecutor);
    ProxyFactory factory = new ProxyFactory(executor);
    factory.setProxyTargetClass(createsSubclass);
    factory.addAdvice(
        (MethodInterceptor)
            call -> {
              Method submission =
                  ClassUtils.getMethodIfAvailable(
                      AsyncTaskExecutor.class,
                      call.getMethod().getName(),
                      call.getMethod().getParameterTypes());
              return submission == null
                  ? call.proceed()
                  : AopUtils.invokeJoinpointUsingReflection(
                      propagating, submission, call.getArguments());
            });
    return factory.getProxy();
  }

  private boolean hasInterfaceType(String beanName) {
    Method factoryMethod =
        beanFactory.containsBeanDefinition(beanName)
                && beanFactory.getMergedBeanDefinition(beanName)
                    instanceof RootBeanDefinition definition
            ? definition.getResolvedFactoryMethod()
            : null;
    return factoryMethod != null && INTERFACE_TYPES.contains(factoryMethod.getReturnType());
  }

  /**
   * Keeps the application's decorator, which has no getter. A {@link TaskDecorator} bean of ours
   * would make Spring Boot 3.5 ignore both.
   */
  private static TaskDecorator extendDecorator(Object executor) {
    TaskDecorator existing = findDecorator(executor);
    return task -> PropagatedTask.decorateTask(task, existing);
  }

  private static TaskDecorator findDecorator(Object executor) {
    return new DirectFieldAccessor(executor).getPropertyValue("taskDecorator")
            instanceof TaskDecorator existing
        ? existing
        : task -> task;
  }

  private static RejectedExecutionHandler extendRejectionHandler(ThreadPoolTaskExecutor executor) {
    RejectedExecutionHandler existing =
        (RejectedExecutionHandler)
            Objects.requireNonNull(
                new DirectFieldAccessor(executor).getPropertyValue("rejectedExecutionHandler"));
    return (task, pool) -> {
      try {
        existing.rejectedExecution(task, pool);
      } catch (RuntimeException rejection) {
        if (task instanceof QueuedTask queued) {
          queued.getTask().recordRejection();
        }
        throw rejection;
      }
      // Any other handler that drops a task leaves its work pending, so the transaction times out.
      if (existing instanceof ThreadPoolExecutor.DiscardPolicy
          && task instanceof QueuedTask queued) {
        queued.getTask().recordDiscard();
      }
    };
  }
}
