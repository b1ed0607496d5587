package dev.quorate.spring.internal.jdbc;

import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.catalog.TablePolicy;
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
 * @param mode how a rollback reverses writes; see docs/concepts/modes.md
 * @param replicaOf for a read replica, the bean name of its primary, whose settings apply
 * @param provisionalResults see {@link DataSourceOptions.Builder#returnProvisionalResults}
 * @param strict whether a write needs a global transaction or a local scope
 */
public record DataSourceProperties(
    @DefaultValue("true") boolean enabled,
    @Nullable String resourceName,
    @DefaultValue("undo") Mode mode,
    @Nullable String replicaOf,
    @DefaultValue List<ReservableColumn> reservableColumns,
    @DefaultValue List<VersionColumn> versionColumns,
    @DefaultValue List<String> excludedTables,
    @DefaultValue List<String> tablesWithSafeTriggers,
    @DefaultValue List<String> tablesWithCombinableTriggers,
    @DefaultValue List<String> safeFunctions,
    @DefaultValue List<String> safeChecks,
    @DefaultValue List<ModificationTime> modificationTimes,
    @DefaultValue List<String> unversionedTables,
    @DefaultValue("false") boolean provisionalResults,
    @DefaultValue("true") boolean strict,
    @DefaultValue("true") boolean checkDurability,
    @DefaultValue("true") boolean createTables,
    @Nullable PhaseTwoAccount phaseTwo,
    @Nullable Duration lockWaitTimeout,
    @Nullable Duration idleTransactionTimeout) {

  static final DataSourceProperties DEFAULTS =
      new Binder().bindOrCreate("quorate.data-source", DataSourceProperties.class);

  /** The kind of a database's branches. */
  public enum Mode {
    /** Each local transaction commits at once, with an undo record. */
    UNDO,
    /** A request's work is one prepared transaction of the database. */
    PREPARED
  }

  /** A counter that stays within its bounds. It has at most one of the upper bounds. */
  public record ReservableColumn(
      String table,
      String column,
      long lowerBound,
      @Nullable Long upperBound,
      @Nullable String upperBoundColumn) {
    public ReservableColumn {
      if (table == null || column == null) {
        throw new IllegalArgumentException("A reservable column needs both table and column");
      } else if (upperBound != null && upperBoundColumn != null) {
        throw new IllegalArgumentException(
            table + "." + column + " has both upper-bound and upper-bound-column");
      }
    }

    void addTo(DataSourceOptions.Builder builder) {
      if (upperBound != null) {
        builder.addReservableColumn(table, column, lowerBound, upperBound);
      } else if (upperBoundColumn != null) {
        builder.addReservableColumn(table, column, lowerBound, upperBoundColumn);
      } else {
        builder.addReservableColumn(table, column, lowerBound);
      }
    }
  }

  /**
   * A column for optimistic locking that Hibernate does not map.
   *
   * @param table null for every table that has the column at startup
   */
  public record VersionColumn(@Nullable String table, String column) {
    public VersionColumn {
      if (column == null) {
        throw new IllegalArgumentException("A version column needs column");
      }
      if (table == null && !TablePolicy.isVersionName(column)) {
        throw new IllegalArgumentException(
            "The version column "
                + column
                + " needs table, because it is not named like a version");
      }
    }
  }

  /** A column that holds the time of its row's last write. */
  public record ModificationTime(String table, String column) {
    public ModificationTime {
      if (table == null || column == null) {
        throw new IllegalArgumentException("A modification time needs both table and column");
      }
    }
  }

  /**
   * The database account that undoes writes, so that the application's needs fewer privileges.
   *
   * @param url replaces the pool's, to bypass a pooler
   */
  public record PhaseTwoAccount(
      @Nullable String username, @Nullable String password, @Nullable String url) {
    public PhaseTwoAccount {
      if (username == null && password != null) {
        throw new IllegalArgumentException("phase-two.password needs phase-two.username");
      }
    }

    @Override
    public String toString() {
      return username == null ? "the account of the pool" : username;
    }
  }

  boolean isVersionInEveryTable(String column) {
    return versionColumns.stream()
        .anyMatch(version -> version.table == null && version.column.equalsIgnoreCase(column));
  }

  DataSourceOptions.Builder createOptionsBuilder() {
    DataSourceOptions.Builder builder = DataSourceOptions.builder();
    reservableColumns.forEach(column -> column.addTo(builder));
    for (VersionColumn version : versionColumns) {
      if (version.table != null) {
        builder.addVersionColumn(version.table, version.column);
      }
    }
    excludedTables.forEach(builder::excludeTable);
    tablesWithSafeTriggers.forEach(builder::declareTriggersSafe);
    tablesWithCombinableTriggers.forEach(builder::declareTriggersCombinable);
    builder.requireVersionDeclarations(unversionedTables);
    safeFunctions.forEach(builder::declareFunctionSafe);
    safeChecks.forEach(builder::declareCheckSafe);
    modificationTimes.forEach(time -> builder.addModificationTime(time.table, time.column));
    if (provisionalResults) {
      builder.returnProvisionalResults();
    }
    if (!strict) {
      builder.disableStrictMode();
    }
    if (!checkDurability) {
      builder.skipDurabilityCheck();
    }
    if (!createTables) {
      builder.skipTableCreation();
    }
    Optional.ofNullable(lockWaitTimeout).ifPresent(builder::setLockWaitTimeout);
    Optional.ofNullable(idleTransactionTimeout).ifPresent(builder::setIdleTransactionTimeout);
    return builder;
  }
}
