package dev.quorate.spring.internal.observation;

import dev.quorate.spring.internal.jdbc.ManagedDataSource;
import dev.quorate.spring.internal.jdbc.WrappedDatabases;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.context.annotation.Bean;

/** Publishes the age of the oldest prepared transaction of each resource in prepared mode. */
@AutoConfiguration
@ConditionalOnClass(MeterBinder.class)
@ConditionalOnBooleanProperty(name = "quorate.enabled", matchIfMissing = true)
public final class PreparedMetricsAutoConfiguration {
  private PreparedMetricsAutoConfiguration() {}

  @Bean
  static MeterBinder quoratePreparedMetrics(ObjectProvider<DataSource> dataSources) {
    return registry ->
        dataSources.stream()
            .flatMap(bean -> WrappedDatabases.findTargets(bean).getTargets().stream())
            .forEach(target -> registerGauge(registry, target));
  }

  private static void registerGauge(MeterRegistry registry, DataSource target) {
    if (target instanceof ManagedDataSource source && source.findOldestPreparedAge() != null) {
      TimeGauge.builder(
              "quorate.prepared.oldest.age",
              () -> Objects.requireNonNull(source.findOldestPreparedAge()).toMillis(),
              TimeUnit.MILLISECONDS)
          .tag("resource", source.getResourceName().value())
          .register(registry);
    }
  }
}
