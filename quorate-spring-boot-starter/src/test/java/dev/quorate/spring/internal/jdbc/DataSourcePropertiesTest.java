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
                "source.excluded-tables",
                "audit",
                "source.safe-checks",
                "loan_check",
                "source.modification-times[0].table",
                "stock",
                "source.modification-times[0].column",
                "updated_at",
                "source.tables-with-safe-triggers",
                "stock",
                "source.safe-functions",
                "compute_tax,format_name"));

    DataSourceOptions options =
        new Binder(source)
            .bindOrCreate("source", DataSourceProperties.class)
            .createOptionsBuilder()
            .build();

    assertThat(options.excludedTables()).containsExactly("audit");
    assertThat(options.safeChecks()).containsExactly("loan_check");
    assertThat(options.modificationTimes())
        .containsExactly(new DataSourceOptions.ModificationTime("stock", "updated_at"));
    assertThat(options.tablesWithSafeTriggers()).containsExactly("stock");
    assertThat(options.safeFunctions()).containsExactly("compute_tax", "format_name");
  }
}
