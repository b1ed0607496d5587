package dev.quorate.spring.internal.context;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.beans.factory.config.SingletonBeanRegistry;

/** The components whose fields can hold a future or a {@code DeferredResult}. */
public final class ResultBeans {
  private final SingletonBeanRegistry registry;
  private volatile Snapshot snapshot = new Snapshot(0, List.of());

  private record Snapshot(int singletonCount, List<Object> beans) {}

  public ResultBeans(SingletonBeanRegistry registry) {
    this.registry = registry;
  }

  List<Object> listBeans() {
    Snapshot cached = snapshot;
    if (cached.singletonCount() == registry.getSingletonCount()) {
      return cached.beans();
    }
    int createdCount = 0;
    List<Object> beans = new ArrayList<>();
    for (String name : registry.getSingletonNames()) {
      // getSingleton would create an early reference to a bean that is being created.
      Object bean = registry.containsSingleton(name) ? registry.getSingleton(name) : null;
      if (bean != null) {
        createdCount++;
        Object target = Objects.requireNonNullElse(AopProxyUtils.getSingletonTarget(bean), bean);
        if (ResultFields.isComponentClass(target.getClass())
            && !ResultFields.forClass(target.getClass()).listBeanFields().isEmpty()) {
          beans.add(target);
        }
      }
    }
    snapshot = new Snapshot(createdCount, beans);
    return beans;
  }
}
