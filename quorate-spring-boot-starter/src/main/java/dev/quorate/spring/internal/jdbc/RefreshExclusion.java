package dev.quorate.spring.internal.jdbc;

import java.util.Map;
import org.springframework.core.env.ConfigurableEnvironment;
import org.springframework.core.env.MapPropertySource;

/**
 * Keeps Spring Cloud's refresh from binding a pool's properties to the bean that has replaced the
 * pool. Spring Cloud exempts HikariCP in the same way, but knows it only by its class.
 */
public final class RefreshExclusion {
  private static final String PROPERTY_NAME = "spring.cloud.refresh.never-refreshable";

  private RefreshExclusion() {}

  public static void excludeDataSources(ConfigurableEnvironment environment) {
    String classNames =
        String.join(
            ",",
            environment.getProperty(PROPERTY_NAME, "com.zaxxer.hikari.HikariDataSource"),
            ManagedDataSource.class.getName(),
            ManagedReplica.class.getName());
    environment
        .getPropertySources()
        .addFirst(
            new MapPropertySource("quorateRefreshExclusion", Map.of(PROPERTY_NAME, classNames)));
  }
}
