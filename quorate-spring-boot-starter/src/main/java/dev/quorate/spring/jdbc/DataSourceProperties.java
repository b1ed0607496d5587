package dev.quorate.spring.jdbc;

import dev.quorate.jdbc.DataSourceOptions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.boot.context.properties.bind.DefaultValue;

/**
 * The settings of one data source bean; {@link DataSourceOptions.Builder} describes most of them.
 *
 * @param enabled false leaves the bean unwrapped, so that its writes are never undone
 */
public record DataSourceProperties(
    @DefaultValue("true") boolean enabled,
    @Nullable String resourceName,
    @DefaultValue List<ReservableColumn> reservableColumns,
    @DefaultValue List<String> excludedTables,
    @DefaultValue List<String> tablesWithSafeTriggers,
    @DefaultValue List<String> safeFunctions,
    boolean strict,
    @DefaultValue("true") boolean checkDurability,
    @DefaultValue("true") boolean createTables,
    @Nullable Duration lockWaitTimeout,
    @Nullable Duration idleTransactionTimeout) {

  static final DataSourceProperties DEFAULTS =
      new Binder().bindOrCreate("quorate.data-source", DataSourceProperties.class);

  /** A counter that stays at or above {@code lowerBound}. */
  public record ReservableColumn(String table, String column, long lowerBound) {
    public ReservableColumn {
      if (table == null || column == null) {
        throw new IllegalArgumentException("A reservable column needs both table and column");
      }
    }
  }

  DataSourceOptions createOptions() {
    DataSourceOptions.Builder builder = DataSourceOptions.builder();
    reservableColumns.forEach(
        column -> builder.addReservableColumn(column.table, column.column, column.lowerBound));
    excludedTables.forEach(builder::excludeTable);
    tablesWithSafeTriggers.forEach(builder::declareTriggersSafe);
    safeFunctions.forEach(builder::declareFunctionSafe);
    if (strict) {
      builder.enableStrictMode();
    }
    if (!checkDurability) {
      builder.skipDurabilityCheck();
    }
    if (!createTables) {
      builder.skipTableCreation();
    }
    Optional.ofNullable(lockWaitTimeout).ifPresent(builder::setLockWaitTimeout);
    Optional.ofNullable(idleTransactionTimeout).ifPresent(builder::setIdleTransactionTimeout);
    return builder.build();
  }
}
