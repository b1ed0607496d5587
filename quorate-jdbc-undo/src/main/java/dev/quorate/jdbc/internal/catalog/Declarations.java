package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.product.TableName;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * What a database's owner has declared about its tables, by optionally qualified name.
 *
 * @param unversionedTables null unless a column that is named like a version needs a declaration
 * @param phaseTwoDataSource null if the application's account applies the undos
 * @param recordedCounters those of the undo records at the instance's start, until declarations are
 *     logged
 * @param agreement the origin of the counters, versions and excluded tables
 */
public record Declarations(
    List<Counter> counters,
    List<Version> versions,
    @Nullable List<String> unversionedTables,
    List<String> excludedTables,
    List<String> tablesWithSafeTriggers,
    List<String> safeFunctions,
    List<String> safeChecks,
    List<ModificationTime> modificationTimes,
    @Nullable DataSource phaseTwoDataSource,
    Set<RecordedCounter> recordedCounters,
    Agreement agreement) {
  /** A column that a reservation has debited or added to. */
  public record RecordedCounter(TableName table, String column, boolean isDebit) {
    /** Stands for the debits and additions of a record that is too large to read. */
    public static final RecordedCounter ANY = new RecordedCounter(new TableName("", ""), "", true);
  }

  /** A reservable column. */
  public record Counter(
      String table,
      String column,
      BigDecimal lowerBound,
      @Nullable BigDecimal upperBound,
      @Nullable String upperBoundColumn) {
    public Counter(String table, String column, BigDecimal lowerBound) {
      this(table, column, lowerBound, null, null);
    }
  }

  /** A version column, which also covers the rows with the same key in {@code secondaryTables}. */
  public record Version(String table, String column, List<String> secondaryTables) {}

  /** A column in which an undo may leave a later time. */
  public record ModificationTime(String table, String column) {}

  /** Requires no declaration of versions. */
  public Declarations(
      List<Counter> counters,
      List<Version> versions,
      List<String> excludedTables,
      List<String> tablesWithSafeTriggers,
      List<String> safeFunctions,
      @Nullable DataSource phaseTwoDataSource) {
    this(
        counters,
        versions,
        /* unversionedTables= */ null,
        excludedTables,
        tablesWithSafeTriggers,
        safeFunctions,
        /* safeChecks= */ List.of(),
        /* modificationTimes= */ List.of(),
        phaseTwoDataSource,
        Set.of(),
        Agreement.NONE);
  }

  /** Replaces the parts that all instances share. */
  Declarations applyAgreement(
      Agreement newAgreement, List<String> internalTables, Set<RecordedCounter> unsettledCounters) {
    SharedDeclarations shared = newAgreement.mergeDeclarations();
    return new Declarations(
        shared.counters(),
        shared.versions(),
        unversionedTables,
        Stream.concat(shared.excludedTables().stream(), internalTables.stream()).toList(),
        tablesWithSafeTriggers,
        safeFunctions,
        safeChecks,
        shared.modificationTimes(),
        phaseTwoDataSource,
        unsettledCounters,
        newAgreement);
  }

  Declarations addSafeTriggers(List<String> tableNames) {
    return new Declarations(
        counters,
        versions,
        unversionedTables,
        excludedTables,
        Stream.concat(tablesWithSafeTriggers.stream(), tableNames.stream()).toList(),
        safeFunctions,
        safeChecks,
        modificationTimes,
        phaseTwoDataSource,
        recordedCounters,
        agreement);
  }

  /** Returns these declarations as they apply to the queries of a read replica. */
  Declarations createReplicaView() {
    return new Declarations(
        counters,
        versions,
        unversionedTables,
        excludedTables,
        tablesWithSafeTriggers,
        safeFunctions,
        safeChecks,
        modificationTimes,
        phaseTwoDataSource,
        recordedCounters,
        agreement.createReplicaView());
  }

  @Nullable Version findVersion(TableName table) {
    return Stream.concat(
            versions.stream().filter(version -> matchesTable(version.table, table)),
            versions.stream().filter(version -> containsTable(version.secondaryTables, table)))
        .findFirst()
        .orElse(null);
  }

  static boolean matchesTable(String declaredName, TableName table) {
    return declaredName.equalsIgnoreCase(table.name())
        || declaredName.equalsIgnoreCase(table.toString());
  }

  public static boolean containsTable(List<String> declaredNames, TableName table) {
    return declaredNames.stream().anyMatch(name -> matchesTable(name, table));
  }

  boolean isSafeFunction(String name) {
    return safeFunctions.stream().anyMatch(name::equalsIgnoreCase);
  }

  boolean isSafeCheck(String constraintName) {
    return safeChecks.stream().anyMatch(constraintName::equalsIgnoreCase);
  }

  boolean isModificationTime(TableName table, String columnName) {
    return modificationTimes.stream()
        .anyMatch(
            time -> matchesTable(time.table, table) && time.column.equalsIgnoreCase(columnName));
  }
}
