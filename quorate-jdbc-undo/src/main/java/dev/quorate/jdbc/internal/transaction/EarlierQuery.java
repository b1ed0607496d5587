package dev.quorate.jdbc.internal.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.protocol.LockKey;
import java.lang.ref.SoftReference;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A plain query whose values a later local transaction may store. Thread-safe. */
final class EarlierQuery {
  /** The state of the local transaction that ran a query. */
  enum TransactionState {
    OPEN,
    READ_ONLY,
    FAILED,
    /** It has validated its reads, leaves that to a global transaction, or failed with class 40. */
    EXEMPT
  }

  /** For how long a query that has failed a write keeps failing those without a new read. */
  static final Duration REJECTION_TIMEOUT = Duration.ofSeconds(30);

  /** Bounds the keys of the queries that one thread or one scope retains separately. */
  static final int MAX_KEY_COUNT = 4_096;

  private record Execution(
      ReadPlan plan, WriteStep.Command command, SoftReference<RecordedRead> read) {}

  /** Null if the query is merged from others. */
  private final @Nullable Execution execution;

  private final Set<TableName> tables = new HashSet<>();
  private final ReadKeys mergedKeys = new ReadKeys();
  private final Snapshot snapshot;

  /** The plan with the earliest declarations. */
  private final ReadPlan earliestPlan;

  private final AtomicReference<TransactionState> state;

  /** The rows that the thread has overwritten since, or has read again after a rejection. */
  private final Set<LockKey> supersededRows = ConcurrentHashMap.newKeySet();

  private volatile @Nullable ReadKeys coveringKeys;
  private volatile @Nullable ReadKeys queryKeys;
  private volatile @Nullable ReadKeys resultKeys;
  private volatile @Nullable Long rejectionNanos;
  private volatile @Nullable CompletableFuture<Void> scanValidation;
  private volatile boolean isConfirmed;
  private volatile boolean isResultValidated;

  EarlierQuery(
      ReadPlan plan,
      WriteStep.Command command,
      RecordedRead read,
      AtomicReference<TransactionState> state) {
    execution = new Execution(plan, command, new SoftReference<>(read));
    tables.addAll(plan.getReadTables());
    snapshot = read.getSnapshot();
    earliestPlan = plan;
    this.state = state;
  }

  private EarlierQuery(List<EarlierQuery> queries) {
    execution = null;
    state = queries.get(0).state;
    earliestPlan =
        queries.stream()
            .map(EarlierQuery::getEarliestPlan)
            .min(Comparator.comparingLong(plan -> plan.getAgreement().epoch()))
            .orElseThrow();
    snapshot =
        queries.stream()
            .map(EarlierQuery::getSnapshot)
            .reduce(Snapshot::selectEarlier)
            .orElseThrow();
    for (EarlierQuery query : queries) {
      tables.addAll(query.tables);
      ReadKeys keys =
          query.execution == null ? query.mergedKeys : query.execution.plan.computeTableKeys();
      mergedKeys.addAll(query.removeValidatedKeys(keys));
    }
  }

  /**
   * Returns a few queries that depend on every writer of the tables of {@code queries}. They cannot
   * be repeated, so an undo in one of those tables fails one write.
   */
  static List<EarlierQuery> mergeQueries(Collection<EarlierQuery> queries) {
    Map<Object, List<EarlierQuery>> groups = new HashMap<>();
    for (EarlierQuery query : queries) {
      Object group = query.getState() == TransactionState.OPEN ? query.state : query.getState();
      groups.computeIfAbsent(group, absent -> new ArrayList<>()).add(query);
    }
    return groups.values().stream().map(EarlierQuery::new).toList();
  }

  boolean isMerged() {
    return execution == null;
  }

  ReadPlan getEarliestPlan() {
    return earliestPlan;
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  /** See {@link RecordedRead#getMaxGrantIndex()}. */
  long findMaxGrantIndex() {
    RecordedRead read = execution == null ? null : execution.read.get();
    return read == null ? 0 : read.findMaxGrantIndex(snapshot);
  }

  TransactionState getState() {
    return requireNonNull(state.get());
  }

  Set<LockKey> getSupersededRows() {
    return supersededRows;
  }

  boolean sharesTableWith(EarlierQuery other) {
    return readsAnyTable(other.tables);
  }

  /** Returns whether it replaces what {@code earlier} has read of a row that both name. */
  boolean supersedesQuery(EarlierQuery earlier) {
    return execution != null
        && (earlier.isSupersededBy(execution.plan)
            || (earlier.execution != null
                && earlier.execution.command.sql().equals(execution.command.sql())));
  }

  /** A merged query may have used any column. */
  boolean isSupersededBy(ReadPlan laterPlan) {
    return execution == null
        ? laterPlan.returnsAllColumns()
        : laterPlan.returnsColumnsOf(execution.plan);
  }

  boolean readsAnyTable(Collection<TableName> names) {
    return !Collections.disjoint(tables, names);
  }

  /** Returns a value that is equal for the runs of one statement with the same parameters. */
  Object createSignature() {
    // Plans are replaced with each generation of the catalog.
    return execution == null ? this : List.of(createSignature(execution.command), tables);
  }

  /** Returns a value that is equal for commands with the same text and the same known values. */
  static Object createSignature(WriteStep.Command command) {
    List<@Nullable Object> signature = new ArrayList<>();
    signature.add(command.sql());
    for (Parameters.Argument argument : command.parameters().arguments()) {
      signature.add(argument == null ? null : argument.value());
    }
    return signature.contains(Parameters.UNKNOWN_VALUE) ? new Object() : signature;
  }

  /** Returns keys that cover any result, and that take no round trip to compute. */
  ReadKeys getCoveringKeys() throws SQLException {
    ReadKeys keys = coveringKeys;
    if (keys == null) {
      keys = computeKeys(null);
      coveringKeys = keys;
    }
    return keys;
  }

  /** Like {@link #getCoveringKeys}, with the key values that only the database can compute. */
  ReadKeys getQueryKeys(SessionSupplier sessions) throws SQLException {
    ReadKeys keys = queryKeys;
    if (keys == null) {
      keys = computeKeys(sessions);
      queryKeys = keys;
    }
    return keys;
  }

  /** Like {@link #getQueryKeys}, narrowed by the returned values if the result has ended. */
  ReadKeys getResultKeys(SessionSupplier sessions) throws SQLException {
    ReadKeys keys = resultKeys;
    if (keys == null) {
      RecordedRead read = findRead();
      keys = read == null ? null : read.computeEndedQueryKeys(sessions);
      keys = keys == null ? getQueryKeys(sessions) : keys;
      resultKeys = keys;
    }
    return keys;
  }

  /** Returns the keys for a write of {@code rows}. */
  ReadKeys computeRowKeys(SessionSupplier sessions, Collection<LockKey> rows) throws SQLException {
    ReadKeys keys = getQueryKeys(sessions).limitToRows(rows);
    return execution == null ? keys : execution.plan.includeUsedDebits(keys);
  }

  /** Like {@link #getCoveringKeys}, and they match the debits of the columns that it may use. */
  ReadKeys computeUsedKeys() throws SQLException {
    ReadKeys keys = computeKeys(null);
    return execution == null ? keys : execution.plan.includeUsedDebits(keys);
  }

  private ReadKeys computeKeys(@Nullable SessionSupplier sessions) throws SQLException {
    return execution == null
        ? mergedKeys
        : execution.plan.computeQueryKeys(sessions, execution.command.parameters());
  }

  int countKeys() throws SQLException {
    return 1 + getCoveringKeys().getKeys().size();
  }

  /** Returns whether no write has to validate it, now or later. */
  boolean isObsolete() {
    RecordedRead read = findRead();
    Long rejectedNanos = rejectionNanos;
    return isConfirmed
        || getState() == TransactionState.EXEMPT
        || (getState() != TransactionState.OPEN && read != null && read.isComplete())
        || (rejectedNanos != null
            && (isMerged() || System.nanoTime() - rejectedNanos > REJECTION_TIMEOUT.toNanos()));
  }

  /** Notes that it has seen no undone write and no undone debit. */
  void markConfirmed() {
    isConfirmed = true;
  }

  /**
   * Notes that its result {@code keys} are valid, and those of debits in {@code assignedTables}.
   */
  void recordValidation(ReadKeys keys, Set<TableName> assignedTables) {
    isResultValidated = true;
    if (assignedTables.containsAll(keys.getDebitKeys().keySet())) {
      markConfirmed();
    }
  }

  /** Follows the end of both the result and the transaction. {@code keys} cover any result. */
  void startScanValidation(ScanValidator validator, ReadKeys keys) {
    if (getState() != TransactionState.EXEMPT) {
      scanValidation =
          validator
              .validateScan(snapshot.position(), keys.getKeys())
              .thenAccept(
                  isValid -> {
                    if (isValid) {
                      recordValidation(keys, Set.of());
                    }
                  });
    }
  }

  @Nullable CompletableFuture<Void> findPendingScanValidation() {
    CompletableFuture<Void> validation = scanValidation;
    return validation == null || validation.isDone() ? null : validation;
  }

  /** Returns whether it has seen no undone write, except perhaps a debit. */
  boolean isResultValidated() {
    return isResultValidated;
  }

  /** Returns {@code keys}, or only those of debits if the others are validated. */
  ReadKeys removeValidatedKeys(ReadKeys keys) {
    return isResultValidated ? keys.limitToRows(List.of()) : keys;
  }

  /** Returns whether it has failed a write. */
  boolean isRejected() {
    return rejectionNanos != null;
  }

  void markRejected() {
    if (rejectionNanos == null) {
      rejectionNanos = System.nanoTime();
    }
  }

  boolean isRepeatable() {
    RecordedRead read = findRead();
    return read != null && read.isRepeatable();
  }

  boolean hasSameResult(SessionHolder holder) throws SQLException {
    RecordedRead read = findRead();
    markRejected();
    boolean isSame = read != null && read.repeatQuery(holder);
    if (isSame) {
      rejectionNanos = null;
    }
    return isSame;
  }

  /** Returns whether the application has certainly received the same from {@code otherRun}. */
  boolean hasSameRecordedResult(EarlierQuery otherRun) {
    RecordedRead read = findRead();
    RecordedRead otherRead = otherRun.findRead();
    Object[] result = read == null ? null : read.copyRecordedResult();
    return result != null
        && otherRead != null
        && Arrays.deepEquals(result, otherRead.copyRecordedResult());
  }

  private @Nullable RecordedRead findRead() {
    return execution == null ? null : execution.read.get();
  }
}
