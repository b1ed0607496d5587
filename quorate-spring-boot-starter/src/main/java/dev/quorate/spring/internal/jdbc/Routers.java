package dev.quorate.spring.internal.jdbc;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;

/** The routing data sources of Spring and of dynamic-datasource, which is no dependency. */
final class Routers {
  private static final String DYNAMIC_ROUTER_CLASS_NAME =
      "com.baomidou.dynamic.datasource.DynamicRoutingDataSource";
  private static final String ITEM_CLASS_NAME = "com.baomidou.dynamic.datasource.ds.ItemDataSource";

  private Routers() {}

  static boolean isRouter(@Nullable DataSource source) {
    return source instanceof AbstractRoutingDataSource || isDynamicRouter(source);
  }

  static boolean isDynamicRouter(@Nullable DataSource source) {
    for (Class<?> type = source == null ? null : source.getClass();
        type != null;
        type = type.getSuperclass()) {
      if (type.getName().equals(DYNAMIC_ROUTER_CLASS_NAME)) {
        return true;
      }
    }
    return false;
  }

  /** {@code router} satisfies {@link #isRouter}. */
  static Stream<DataSource> streamTargets(DataSource router) {
    if (router instanceof AbstractRoutingDataSource spring) {
      return Stream.concat(
          spring.getResolvedDataSources().values().stream(),
          Stream.ofNullable(spring.getResolvedDefaultDataSource()));
    }
    return getItems(router).values().stream()
        .map(item -> isItem(item) ? (DataSource) readProperty(item, "dataSource") : item);
  }

  /** Returns the name of the default target, or of the default group, of a dynamic router. */
  static String getPrimaryName(DataSource router) {
    return (String) requireNonNull(new DirectFieldAccessor(router).getPropertyValue("primary"));
  }

  /**
   * Replaces each pool of a dynamic router inside its item, which the router's groups share and
   * which still closes the pool. Any other target stays, and must be wrapped already.
   */
  static void wrapDynamicTargets(
      DataSource router, BiFunction<DataSource, String, DataSource> wrapper) {
    getItems(router)
        .forEach(
            (name, item) -> {
              if (isItem(item)) {
                new BeanWrapperImpl(item)
                    .setPropertyValue(
                        "dataSource",
                        wrapper.apply((DataSource) readProperty(item, "dataSource"), name));
              }
            });
  }

  private static boolean isItem(DataSource target) {
    return target.getClass().getName().equals(ITEM_CLASS_NAME);
  }

  @SuppressWarnings("unchecked") // The type of DynamicRoutingDataSource.getDataSources.
  private static Map<String, DataSource> getItems(DataSource router) {
    return (Map<String, DataSource>) readProperty(router, "dataSources");
  }

  private static Object readProperty(Object bean, String name) {
    return requireNonNull(new BeanWrapperImpl(bean).getPropertyValue(name));
  }
}
