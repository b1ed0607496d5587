package dev.quorate.spring.internal.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.DataSourceOptions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.boot.context.properties.source.MapConfigurationPropertySource;

class DataSourcePropertiesTest {

  @Test
  void nameListsReachTheWrapperOptions() {
    var source =
        new MapConfigurationPropertySource(
            Map.of(
                "source.excluded-tables", "audit",
                "source.tables-with-safe-triggers", "stock",
                "source.safe-functions", "compute_tax,format_name"));

    DataSourceOptions options =
        new Binder(source)
            .bindOrCreate("source", DataSourceProperties.class)
            .createOptionsBuilder()
            .build();

    assertThat(options.excludedTables()).containsExactly("audit");
    assertThat(options.tablesWithSafeTriggers()).containsExactly("stock");
    assertThat(options.safeFunctions()).containsExactly("compute_tax", "format_name");
  }
}
