package dev.quorate.spring.internal.observation;

import java.util.Map;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.health.contributor.Health;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** Adds the health indicator {@code quorate}. Spring Boot 3 and 4 have different interfaces. */
@AutoConfiguration
@ConditionalOnBooleanProperty(
    name = {"quorate.enabled", "management.health.quorate.enabled"},
    matchIfMissing = true)
public final class HealthAutoConfiguration {
  private static final String DETAIL_KEY = "available";

  private HealthAutoConfiguration() {}

  /**
   * Spring Boot leaves a status of its own out of the service's health. DOWN would make probes stop
   * or restart every instance, although they can still serve queries.
   */
  private static String computeStatus(Map<String, Boolean> results) {
    return results.containsValue(false) ? "DEGRADED" : "UP";
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(org.springframework.boot.actuate.health.HealthIndicator.class)
  static class Boot3Health {
    @Bean
    org.springframework.boot.actuate.health.HealthIndicator quorateHealthIndicator(
        ObservedClient client) {
      ClusterProbe probe = new ClusterProbe(client);
      return () -> {
        Map<String, Boolean> results = probe.probeGroups();
        return org.springframework.boot.actuate.health.Health.status(computeStatus(results))
            .withDetail(DETAIL_KEY, results)
            .build();
      };
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(HealthIndicator.class)
  static class Boot4Health {
    @Bean
    HealthIndicator quorateHealthIndicator(ObservedClient client) {
      ClusterProbe probe = new ClusterProbe(client);
      return () -> {
        Map<String, Boolean> results = probe.probeGroups();
        return Health.status(computeStatus(results)).withDetail(DETAIL_KEY, results).build();
      };
    }
  }
}
