package dev.quorate.jdbc.internal.reads;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.catalog.Agreement;
import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.catalog.CreditMarks;
import dev.quorate.jdbc.internal.catalog.RoutineVersions;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.reads.ValueSource.ResultColumn;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.sql.SessionEffects;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a statement reads in one generation of the schema. Thread-safe. */
public final class ReadPlan {
  /**
   * The reads of a statement, by their cause.
   *
   * @param target the read of the one table whose matching rows the statement locks
   * @param listsUsedAdditions whether {@code others} has a key for each addition of a debit that
   *     can change which rows {@code target} matches
   * @param others its other reads
   * @param constraints what a constraint error, or a skipped row of an insert, depends on
   * @param uncapturedWrites whose undo its writes could obstruct without taking their locks
   * @param skippableRowCount the number of rows that it inserts unless a constraint prevents that
   * @param validationLevel the level that a comment names, if any
   */
  record Reads(
      @Nullable TableRead target,
      boolean listsUsedAdditions,
      Dependencies others,
      Dependencies constraints,
      Dependencies uncapturedWrites,
      long skippableRowCount,
      boolean readsOnlyLockedRows,
      Set<TableName> assignedCounterTables,
      Set<TableName> capturedTables,
      ColumnUsage columnUsage,
      boolean returnsOnlyTableRows,
      @Nullable ValidationLevel validationLevel) {}

  private final Reads reads;
  private final Catalog catalog;
  private final Agreement agreement;
  private final Consumer<String> remedyLogger;
  private final AtomicBoolean isRemedyLogged = new AtomicBoolean();

  private final List<ResultColumn> resultColumns;
  private final List<TableName> readTables;
  private final List<String> secondSchemas;
  private final List<ReadKey> identityKeys;
  private final boolean readsUncapturedTable;
  private final ResultUsage resultUsage = new ResultUsage();

  ReadPlan(
      Reads reads,
      Catalog catalog,
      Agreement agreement,
      String homeSchema,
      Consumer<String> remedyLogger) {
    this.agreement = agreement;

    this.catalog = catalog;
    this.reads = reads;
    this.remedyLogger = remedyLogger;
    readTables =
        Stream.concat(Stream.ofNullable(reads.target), reads.others.getReads().stream())
            .map(TableRead::table)
            .filter(table -> table.getPolicy().mayHaveGlobalWriters())
            .map(Table::getName)
            .distinct()
            .toList();
    secondSchemas =
        Stream.of(
                readTables.stream(),
                reads.capturedTables.stream(),
                reads.uncapturedWrites.getReads().stream()
                    .map(TableRead::table)
                    .filter(table -> table.getPolicy().mayHaveGlobalWriters())
                    .map(Table::getName))
            .flatMap(names -> names.map(TableName::schema))
            .filter(schema -> !schema.equals(homeSchema))
            .distinct()
            .toList();
    identityKeys =
        Stream.concat(Stream.ofNullable(reads.target), reads.others.getReads().stream())
            .map(TableRead::table)
            .filter(table -> table.getPolicy().mayHaveGlobalWriters())
            .filter(table -> !reads.capturedTables.contains(table.getName()))
            .flatMap(table -> table.getMarkFormat().getIdentityMarks().getReadKeys().stream())
            .distinct()
            .toList();
    readsUncapturedTable = !reads.capturedTables.containsAll(readTables);
    resultColumns = streamValueSources().flatMap(ReadPlan::streamResultColumns).distinct().toList();
  }

  /** Returns the declarations under which it was planned. */
  public Agreement getAgreement() {
    return agreement;
  }

  public ResultUsage getResultUsage() {
    return resultUsage;
  }

  /** Returns whether its keys may miss writers under the current declarations. */
  public boolean isOutdated() {
    return catalog.isOutdated(agreement);
  }

  /** Returns the keys of the reservations in its tables that its declarations do not permit. */
  public List<ReadKey> listUndeclaredReservationKeys() {
    return reads.others.getReads().stream()
        .flatMap(read -> read.table().getMarkFormat().getUndeclaredReservationKeys().stream())
        .distinct()
        .toList();
  }

  /**
   * Returns the keys of the writers that know a later name or key of a table that it only reads.
   */
  public List<ReadKey> getIdentityKeys() {
    return identityKeys;
  }

  /** Returns whether it omits the keys of an excluded table. */
  public boolean usesExcludedTable() {
    return !agreement.isReplica()
        && !agreement.logged().excludedTables().isEmpty()
        && (reads.others.hasExcludedTable() || reads.uncapturedWrites.hasExcludedTable());
  }

  /** Returns whether a snapshot at {@code position} may have undone writes that it misses (D2). */
  public boolean needsLaterSnapshot(long position) {
    return position < agreement.minSnapshotPosition() && (!isEmpty() || usesExcludedTable());
  }

  /** Makes {@code keys} match the writers under later declarations than those of this plan (D2). */
  public void widenIfOutdated(ReadKeys keys) {
    if (!keys.isEmpty() && isOutdated()) {
      keys.addKey(ReadKey.EVERY_WRITER);
    }
  }

  /** Returns whether a successful execution has no read keys. */
  public boolean isEmpty() {
    return reads.target == null && reads.others.isEmpty() && reads.skippableRowCount == 0;
  }

  /** Returns whether the rows whose global locks the statement takes determine its effect. */
  public boolean readsOnlyLockedRows() {
    return reads.readsOnlyLockedRows;
  }

  /** Returns whether it calls a routine that may write tables and is not declared safe. */
  public boolean callsWritingRoutine() {
    return reads.uncapturedWrites.hasWritingCall() && hasUncapturedWrites();
  }

  /** Returns whether {@link #computeUncapturedWriteKeys} can have keys. */
  public boolean hasUncapturedWrites() {
    return !reads.uncapturedWrites.isEmpty();
  }

  /** Returns why it must not run without a capture, or null. */
  public @Nullable String findCounterRefusal() {
    return reads.uncapturedWrites.getCounterRefusal();
  }

  /** Returns the tables in which it assigns a reservable column, other than by adding to it. */
  public Set<TableName> getAssignedCounterTables() {
    return reads.assignedCounterTables;
  }

  /** Returns the tables that it reads and that global transactions can write. */
  public List<TableName> getReadTables() {
    return readTables;
  }

  /** Returns the schemas besides the home schema in which it assumes no other resource's writes. */
  public List<String> getSecondSchemas() {
    return secondSchemas;
  }

  /** Returns whether {@link #getCapturedTables} lacks one of {@link #getReadTables}. */
  public boolean readsUncapturedTable() {
    return readsUncapturedTable;
  }

  /** Returns the tables whose definitions the capture of its write verifies. */
  public Set<TableName> getCapturedTables() {
    return reads.capturedTables;
  }

  /** Returns whether it reads anything but the rows that it selects to write or to lock. */
  public boolean readsBeyondTarget() {
    return !reads.others.isEmpty() || !reads.others.getAdditionKeys().isEmpty();
  }

  /** Returns whether an execution must be followed by {@link #computeRedefinitionKeys}. */
  public boolean usesStoredCode() {
    return reads.others.needsVerification();
  }

  /** See {@link RoutineVersions#formatCondition}. */
  public @Nullable String formatCodeCondition() {
    return reads.others.formatCodeCondition();
  }

  /** Returns whether it was derived from a view, a policy or a routine. */
  public boolean hasDefinitions() {
    return reads.others.hasDefinitions();
  }

  /** Returns the routines of its generation, unless each execution verifies them itself. */
  public @Nullable RoutineVersions findUnverifiedRoutines() {
    return reads.others.findUnverifiedRoutines();
  }

  /** Returns the key of every writer if DDL may have replaced a view or a routine of the plan. */
  public ReadKeys computeRedefinitionKeys(SessionSupplier sessions) throws SQLException {
    return readRedefinitionKeys(
        new CatalogReader() {
          @Override
          public <T> T readCatalog(CatalogQuery<T> query) throws SQLException {
            CatalogReader outsideReader = sessions.findOutsideReader();
            return outsideReader == null
                ? query.runQuery(sessions.getSession().getConnection())
                : outsideReader.readCatalog(query);
          }
        });
  }

  /** Like {@link #computeRedefinitionKeys}, on the connection of {@code reader}. */
  public ReadKeys readRedefinitionKeys(CatalogReader reader) throws SQLException {
    ReadKeys keys = new ReadKeys();
    try {
      if (reader.readCatalog(reads.others::verifyDefinitions)) {
        return keys;
      }
      catalog.invalidateSchema();
    } catch (SQLException failure) {
      if (!KeyComputation.isTransactionAborted(failure)) {
        throw failure;
      }
    }
    keys.addKey(ReadKey.EVERY_WRITER);
    return keys;
  }

  /** Returns the effects of the views, routines and triggers that the statement reaches. */
  public SessionEffects getSessionEffects() {
    return reads.others.getSessionEffects();
  }

  public boolean writesThroughStoredCode() {
    return reads.others.hasIndirectWrite();
  }

  /** Returns whether a later fetch of its result could write, or read a later snapshot. */
  public boolean accessesTablesDuringFetch() {
    return reads.others.hasVolatileAccess();
  }

  public boolean readsThroughStoredCode() {
    return reads.others.hasIndirectRead();
  }

  /** Returns whether the keys may omit the rows of a result that the application has not read. */
  boolean mayOmitUnreadRows() {
    return streamValueSources()
        .anyMatch(
            source -> source instanceof ValueSource.ResultValues values && !values.needsAllRows());
  }

  private Stream<ValueSource> streamValueSources() {
    return Stream.concat(Stream.ofNullable(reads.target), reads.others.getReads().stream())
        .flatMap(read -> read.alternatives().stream())
        .flatMap(List::stream)
        .flatMap(lookup -> lookup.values().stream());
  }

  /** Returns whether its result replaces all that {@code earlier} can have read of the same row. */
  public boolean returnsColumnsOf(ReadPlan earlier) {
    return reads.columnUsage.returnsColumnsOf(earlier.reads.columnUsage);
  }

  /** Returns whether each row of its result proves that a row of a table was read. */
  public boolean returnsOnlyTableRows() {
    return reads.returnsOnlyTableRows;
  }

  public boolean returnsAllColumns() {
    return reads.columnUsage.returnsAllColumns();
  }

  /** Returns the level of an execution on the calling thread. */
  public ValidationLevel getValidationLevel() {
    return reads.validationLevel == null ? ValidationLevel.getCurrent() : reads.validationLevel;
  }

  List<ResultColumn> getResultColumns() {
    return resultColumns;
  }

  Collection<TableRead> listQueryReads() {
    return reads.others.getReads();
  }

  boolean hasUnknownReads() {
    return reads.others.getUnknownCause() != null;
  }

  /** Refuses a read of a table whose undecided writers belong to another resource. */
  public void checkResource() throws SQLException {
    reads.others.checkResource();
  }

  /** Starts an execution, without computing anything. */
  public StatementRead beginRead(Parameters parameters) {
    return new StatementRead(
        this, parameters, resultColumns.isEmpty() ? null : new ReturnedValues(resultColumns));
  }

  /** Returns the keys of every writer and every debit of the tables that it reads. */
  public ReadKeys computeTableKeys() {
    KeyComputation computation = new KeyComputation(null, Parameters.NONE, null);
    Stream.concat(Stream.ofNullable(reads.target), reads.others.getReads().stream())
        .forEach(read -> computation.addTable(read.table()));
    ReadKeys keys = computation.getKeys();
    if (reads.others.getUnknownCause() != null) {
      keys.addKey(ReadKey.EVERY_WRITER);
    }
    return includeUsedCredits(keys);
  }

  /**
   * Returns keys that cover any result of a query. Without {@code sessions}, a value that only the
   * database can convert gives the key of its table.
   */
  public ReadKeys computeQueryKeys(@Nullable SessionSupplier sessions, Parameters parameters)
      throws SQLException {
    return computeQueryKeys(new KeyComputation(sessions, parameters, null));
  }

  ReadKeys computeQueryKeys(KeyComputation computation) throws SQLException {
    computation.addReads(reads.others);
    if (reads.target != null) {
      computation.addRead(reads.target);
    }
    return includeUsedCredits(computation.getKeys());
  }

  /** Returns the keys that an execution has read in addition if it has violated a constraint. */
  public ReadKeys computeConstraintKeys(SessionSupplier sessions, Parameters parameters)
      throws SQLException {
    KeyComputation computation = new KeyComputation(sessions, parameters, null);
    computation.addReads(reads.constraints);
    return computation.getKeys();
  }

  /** Returns keys, debits included, for the writers whose undo an execution could obstruct. */
  public ReadKeys computeUncapturedWriteKeys(SessionSupplier sessions, Parameters parameters)
      throws SQLException {
    KeyComputation computation = new KeyComputation(sessions, parameters, null);
    reads.uncapturedWrites.checkResource();
    computation.addReads(reads.uncapturedWrites);
    ReadKeys keys = computation.getKeys();
    keys.getDebitKeys().values().forEach(debitKeys -> debitKeys.forEach(keys::addKey));
    keys.getDebitKeys().clear();
    return keys;
  }

  /** Logs the statement, without its literals, when {@code keys} first delay it needlessly. */
  public void logRemedyOnce(ReadKeys keys) {
    String remedy = keys.getRemedy();
    if (remedy != null && isRemedyLogged.compareAndSet(false, true)) {
      remedyLogger.accept(remedy);
    }
  }

  ReadKeys computeKeys(KeyComputation computation, long updateCount) throws SQLException {
    reads.others.checkResource();
    computation.addReads(reads.others);
    if (Math.max(updateCount, 0) < reads.skippableRowCount) {
      computation.addReads(reads.constraints);
    }
    // If every row that can match is locked, no undecided write has hidden one.
    if (reads.target != null
        && (updateCount <= 0 || !computation.isLimitedTo(reads.target, updateCount))) {
      if (reads.listsUsedAdditions) {
        computation.omitAdditions(); // Failed buyers have those marks too, and would deadlock.
      }
      computation.addRead(reads.target);
    }
    for (LockKey columnValue : reads.others.getAdditionKeys()) {
      computation.addAdditionRead(columnValue, reads.target);
    }
    return includeUsedDebits(computation.getKeys());
  }

  /** Makes {@code keys} match the debits of the columns that the statement may use. */
  public ReadKeys includeUsedDebits(ReadKeys keys) {
    for (TableName table : reads.others.getCounterTables()) {
      keys.getDebitKeys().getOrDefault(table, Set.of()).forEach(keys::addKey);
      keys.getDebitKeys().remove(table);
    }
    return keys;
  }

  /** Returns the keys that {@link #includeUsedDebits} would add. */
  Set<ReadKey> listUsedDebitKeys(ReadKeys keys) {
    Set<ReadKey> debitKeys = new CompactSet<>();
    for (TableName table : reads.others.getCounterTables()) {
      debitKeys.addAll(keys.getDebitKeys().getOrDefault(table, Set.of()));
    }
    return debitKeys;
  }

  /** Like {@link #includeUsedDebits}, for the credits among those reservations (C4). */
  ReadKeys includeUsedCredits(ReadKeys keys) {
    for (TableName table : reads.others.getCounterTables()) {
      keys.getDebitKeys()
          .getOrDefault(table, Set.of())
          .forEach(key -> keys.addKey(CreditMarks.convertDebitKey(key)));
    }
    return keys;
  }

  private static Stream<ResultColumn> streamResultColumns(ValueSource source) {
    if (source instanceof ValueSource.SingleResultValue single) {
      return Stream.concat(
          Stream.of(single.column()),
          single.anchor().values().stream().flatMap(ReadPlan::streamResultColumns));
    }
    return source instanceof ValueSource.ResultValues values
        ? Stream.of(values.column())
        : Stream.empty();
  }
}
