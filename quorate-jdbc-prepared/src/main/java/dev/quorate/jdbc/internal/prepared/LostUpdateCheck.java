package dev.quorate.jdbc.internal.prepared;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a branch from replacing a value that another transaction has changed since the branch read
 * it. A lock of the application cannot prevent that, because it ends before the other write is
 * visible. It covers the shapes of {@link RowStatement}, and refuses only after a proof.
 * Thread-safe. See journal/decisions/jdbc/prepared-lost-updates.md.
 */
final class LostUpdateCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostUpdateCheck.class);
  private static final int MAX_ROW_COUNT = 1_000;
  private static final int MAX_WRITE_COUNT = 1_000;

  private static final Set<String> CURSOR_MOVES =
      Set.of("next", "previous", "first", "last", "absolute", "relative");

  /** Their values are equal whether the driver has received them as text or in binary. */
  private static final Set<Integer> COMPARABLE_TYPES =
      Set.of(
          Types.BIT,
          Types.BOOLEAN,
          Types.TINYINT,
          Types.SMALLINT,
          Types.INTEGER,
          Types.BIGINT,
          Types.NUMERIC,
          Types.DECIMAL,
          Types.DOUBLE,
          Types.CHAR,
          Types.VARCHAR,
          Types.LONGVARCHAR,
          Types.DATE,
          Types.TIMESTAMP,
          Types.OTHER);

  /**
   * What the application has read of one row.
   *
   * @param values as text, by column; those of the query's conditions are only in {@code key}
   * @param writeCount the branch's number of writes before the query
   * @param index the number of rows that were recorded before it
   */
  private record Row(
      String table,
      Map<String, String> key,
      Map<String, String> values,
      int writeCount,
      long index) {
    boolean hasKey(Map<String, String> expectedKey) {
      for (Map.Entry<String, String> entry : expectedKey.entrySet()) {
        if (!entry
            .getValue()
            .equals(values.getOrDefault(entry.getKey(), key.get(entry.getKey())))) {
          return false;
        }
      }
      return true;
    }
  }

  /** The branch's numbers of writes and of rollbacks when a query was executed. */
  record Position(int writeCount, int rollbackCount) {}

  /** One read of {@code column}, after {@code writeCount} writes of the branch. */
  private record ReadValue(String column, String text, int writeCount) {}

  private record KeyColumns(String table, Set<String> names) {}

  private record RowKey(String table, Map<String, String> values) {}

  /**
   * A row that a query of {@code columns} has not found.
   *
   * @param writeCount as in {@link Row}
   * @param index as in {@link Row}
   */
  private record AbsentRow(Set<String> columns, int writeCount, long index) {}

  private final PreparedResource resource;

  /** The latest is last. */
  private final Map<RowKey, AbsentRow> absentRows = new LinkedHashMap<>(0);

  /** The latest is first. */
  private final Deque<Row> rows = new ArrayDeque<>(0);

  /** The latest is first. */
  private final Deque<StatementScope> writes = new ArrayDeque<>(0);

  /** That of the running write. One of a result set or a large object has no SQL. */
  private StatementScope writeScope = StatementScope.UNKNOWN;

  private int writeCount;
  private int rollbackCount;
  private long readRowCount;
  private boolean isExposed;
  private boolean hasCalledUnknownCode;

  /**
   * If true, the connection of {@link #readCommittedValues} may see rows that the branch cannot.
   */
  private boolean hasChangedSettings;

  /** See {@link PreparedDialect#skipsLockedRows}. */
  private volatile boolean skipsLockedRows;

  /** See {@link PreparedDialect#protectsReads}. */
  private volatile boolean protectsReads;

  LostUpdateCheck(PreparedResource resource) {
    this.resource = resource;
  }

  /** Records the values that the application takes from the result of one query. */
  final class Recorder {
    private final BoundStatement query;
    private final Position position;
    private @Nullable Row row;
    private long moveCount;
    private final boolean isLocking;

    /** Whether the cursor was before the first row until the first of {@link #CURSOR_MOVES}. */
    private boolean isUnread;

    Recorder(BoundStatement query, Position position, boolean isLocking, boolean isUnread) {
      this.isLocking = isLocking;
      this.isUnread = isUnread;
      this.query = query;
      this.position = position;
    }

    /** Precedes each {@code call} of {@code result}. */
    void recordCall(ResultSet result, DriverCall call) {
      String name = call.method().getName();
      if (CURSOR_MOVES.contains(name)) {
        row = null;
        moveCount++;
      } else if (name.equals("afterLast") || name.equals("unwrap")) {
        isUnread = false;
      } else if (moveCount <= MAX_ROW_COUNT
          && !isLocking
          && name.startsWith("get")
          && call.arguments().length > 0) {
        try {
          Object column = call.getArgument(0);
          recordValue(
              result, column instanceof Integer index ? index : result.findColumn((String) column));
        } catch (SQLException | RuntimeException failure) {
          LOGGER.trace("A value is not recorded", failure); // The call itself may report it.
        }
      }
    }

    /** Follows a call of {@code next} that has returned false. */
    void recordEndOfResult() {
      if (moveCount != 1 || !isUnread || !query.isLookup() || protectsReads) {
        return;
      }
      RowKey key = new RowKey(query.formatTable(), query.formatKey());
      Set<String> columns = normalizeNames(query.shape().columns());
      synchronized (LostUpdateCheck.this) {
        if (position.rollbackCount() != rollbackCount
            || key.values().isEmpty()
            || hasChangedSettings) {
          return;
        }
        absentRows.put(key, new AbsentRow(columns, position.writeCount(), readRowCount));
        readRowCount++;
        if (absentRows.size() > MAX_ROW_COUNT) {
          absentRows.remove(absentRows.keySet().iterator().next());
        }
      }
    }

    private void recordValue(ResultSet result, int index) throws SQLException {
      List<String> columns = query.shape().columns();
      String column =
          columns.contains("*")
              ? result.getMetaData().getColumnName(index)
              : columns.get(index - 1);
      if (column.isEmpty() || !isComparable(result.getMetaData(), index)) {
        return;
      }
      String text = formatValue(result.getObject(index));
      synchronized (LostUpdateCheck.this) {
        if (position.rollbackCount() != rollbackCount) {
          return;
        }
        Row current = row;
        if (current == null) {
          current =
              new Row(
                  query.formatTable(),
                  query.formatKey(),
                  new HashMap<>(),
                  position.writeCount(),
                  readRowCount);
          readRowCount++;
          row = current;
          rows.addFirst(current);
          if (rows.size() > MAX_ROW_COUNT) {
            rows.removeLast();
          }
        }
        current.values.put(RowStatement.normalizeName(column), text);
      }
    }
  }

  /** Hibernate stores a UUID in a {@code BINARY(16)} column on MySQL. */
  private static boolean isComparable(ResultSetMetaData metadata, int index) throws SQLException {
    int type = metadata.getColumnType(index);
    return COMPARABLE_TYPES.contains(type)
        || ((type == Types.BINARY || type == Types.VARBINARY)
            && metadata.getPrecision(index) > 0
            && metadata.getPrecision(index) <= BoundStatement.MAX_BINARY_KEY_LENGTH);
  }

  void setIsolation(int isolation) {
    skipsLockedRows = resource.database().dialect.skipsLockedRows(isolation);
    protectsReads = resource.database().dialect.protectsReads(isolation);
  }

  synchronized Position getPosition() {
    return new Position(writeCount, rollbackCount);
  }

  Recorder createRecorder(
      BoundStatement query, Position position, boolean isLocking, boolean isUnread) {
    return new Recorder(query, position, isLocking, isUnread);
  }

  /** Follows a statement that may have written. */
  synchronized void recordWrite() {
    writeCount++;
    writes.addFirst(writeScope);
    writeScope = StatementScope.UNKNOWN;
    if (writes.size() > MAX_WRITE_COUNT) {
      writes.removeLast();
    }
  }

  /** Notes that the application can write through the driver's own objects from now on. */
  synchronized void recordExposure() {
    isExposed = true;
  }

  synchronized long getReadRowCount() {
    return readRowCount;
  }

  /**
   * Follows a rollback to a savepoint, or a change of the rows that a table's name selects. A value
   * that was read after {@code savepointRowCount} rows may no longer exist.
   */
  synchronized void forgetRows(long savepointRowCount) {
    rollbackCount++;
    rows.removeIf(row -> row.index >= savepointRowCount);
    absentRows.values().removeIf(row -> row.index >= savepointRowCount);
  }

  /**
   * Precedes the execution of {@code sql} on the branch's connection.
   *
   * @param executions its recognized ones, of which a batch has several
   * @return what must follow the execution, or null if it upserts no row that was absent
   */
  @Nullable AbsentRowCheck checkExecution(
      Connection connection, String sql, StatementEffects effects, List<BoundStatement> executions)
      throws SQLException {
    Map<KeyColumns, Set<Map<String, String>>> readKeysByColumns = new HashMap<>(0);
    List<AbsentRowCheck.Candidate> candidates = new ArrayList<>(0);
    for (int index = 0; index < executions.size(); index++) {
      BoundStatement execution = executions.get(index);
      Upsert upsert = execution.shape().upsert();
      if (upsert != null) {
        for (BoundStatement update :
            checkUpsert(connection, execution, upsert, readKeysByColumns)) {
          AbsentRow row = takeAbsentRow(update);
          if (row != null) {
            candidates.add(new AbsentRowCheck.Candidate(update, index, row.writeCount()));
          }
        }
      } else if (execution.shape().isUpdate()) {
        if (!effects.callsUnknownCode()) {
          checkRowsByPrimaryKey(connection, execution);
        }
        checkUpdate(connection, execution);
      }
    }
    AbsentRowCheck absentRowCheck =
        candidates.isEmpty()
            ? null
            : new AbsentRowCheck(
                this, resource.database().dialect, connection, executions, candidates);
    if (absentRowCheck != null && skipsLockedRows) {
      absentRowCheck.checkWithLocks();
      absentRowCheck = null;
    } else if (absentRowCheck != null) {
      absentRowCheck.recordUpdatedRowCount();
    }
    synchronized (this) {
      if (effects.access().mayWrite()) {
        writeScope = StatementScope.createScope(sql, executions);
        hasCalledUnknownCode |= effects.access() == StatementEffects.Access.UNKNOWN;
        if (executions.isEmpty() || sql.isEmpty()) {
          forgetAbsentRows(writeScope); // The branch itself may insert them.
        }
      }
      if (!effects.settingChanges().isEmpty()) {
        hasChangedSettings = true;
        absentRows.clear();
      }
      if (effects.changesSession()) {
        rows.clear();
        absentRows.clear();
      } else if (!(rows.isEmpty() && absentRows.isEmpty())
          && effects.access() != StatementEffects.Access.READ
          && effects.access() != StatementEffects.Access.WRITE
          && StatementScope.hasLockClause(sql)) {
        boolean locksOtherValues =
            !executions.isEmpty() && executions.get(0).shape().locksOtherValues();
        forgetLockedValues(
            StatementScope.createScope(sql, executions),
            locksOtherValues ? executions.get(0).formatTable() : "");
      }
    }
    return absentRowCheck;
  }

  /** Precedes {@link #checkExecution} of a statement that may call a routine. */
  void checkRoutineCall(
      Connection connection,
      String sql,
      Map<Integer, DriverCall> parameters,
      Map<String, DriverCall> settings)
      throws SQLException {
    RoutineCall call = canCheckRoutine() ? RoutineCall.parseCall(sql) : null;
    if (call == null) {
      return;
    }
    PreparedDatabase database = resource.database();
    BoundStatement write =
        call.bindFirstWrite(
            database.routineDefinitions.getDefinition(database.dialect, connection, call, settings),
            parameters,
            settings);
    if (write == null) {
      return;
    }
    Upsert upsert = write.shape().upsert();
    if (upsert == null && hasReadRow(write, Set.of()) && selectsByUniqueKey(connection, write)) {
      // Its key is bound as text, because the routine would convert the argument's type.
      upsert = Upsert.createFromUpdate(write.shape());
    }
    if (upsert != null) {
      var unused = checkUpsert(connection, write, upsert, new HashMap<>());
    }
  }

  /**
   * Returns false if no row was read, or if routines may have changed a value before a read and
   * restored it afterwards, which {@link #mayHaveRevertedOwnWrite} does not detect.
   */
  private synchronized boolean canCheckRoutine() {
    return !rows.isEmpty()
        && !(hasCalledUnknownCode
            && rows.stream().anyMatch(row -> row.writeCount > 0 && row.writeCount < writeCount));
  }

  private boolean selectsByUniqueKey(Connection connection, BoundStatement update)
      throws SQLException {
    Set<String> keyNames = update.formatKey().keySet();
    return getTableDefinition(connection, update).uniqueKeys().stream()
        .anyMatch(key -> keyNames.containsAll(normalizeNames(key)));
  }

  private Upsert.TableDefinition getTableDefinition(Connection connection, BoundStatement write)
      throws SQLException {
    PreparedDatabase database = resource.database();
    Upsert.TableDefinition definition = database.definitionsByTable.get(write.formatTable());
    if (definition == null) {
      definition = database.dialect.loadTableDefinition(connection, write.shape().table());
      database.definitionsByTable.put(write.formatTable(), definition);
    }
    return definition;
  }

  /** Returns null unless the branch has queried a column that {@code update} replaces. */
  private synchronized @Nullable AbsentRow takeAbsentRow(BoundStatement update) {
    if (absentRows.isEmpty()) {
      return null;
    }
    Map<String, String> key = update.formatKey();
    AbsentRow row = absentRows.remove(new RowKey(update.formatTable(), key));
    return row != null
            && normalizeNames(update.shape().columns()).stream()
                .filter(column -> !key.containsKey(column))
                .anyMatch(column -> row.columns().contains(column) || row.columns().contains("*"))
        ? row
        : null;
  }

  /**
   * Refuses {@code update} if its row is committed, although a query did not find it after {@code
   * readWriteCount} writes of the branch. It borrows a second connection.
   */
  void checkRowIsUncommitted(BoundStatement update, int readWriteCount) throws SQLException {
    if (!mayHaveRemovedRow(update, readWriteCount)
        && readCommittedValues(update, List.of("1")) != null) {
      throw BranchErrors.createConflict(
          "it would overwrite a row of %s that another transaction has inserted since this one queried its key. In prepared mode, a lock of the application does not prevent that"
              .formatted(update.shape().table()));
    }
  }

  /** A row that the branch itself has removed is absent for it, and committed for others. */
  private synchronized boolean mayHaveRemovedRow(BoundStatement update, int readWriteCount) {
    String table = update.formatTable();
    Map<String, String> key = update.formatKey();
    return isExposed
        || (readWriteCount > 0 && writeCount > writes.size())
        || writes.stream()
            .skip(writeCount - readWriteCount)
            .anyMatch(write -> write.mayRemoveRow(table, key));
  }

  /**
   * The application gets the current values from {@code query}, and they cannot change again,
   * except in {@code unlockedTable}.
   */
  private void forgetLockedValues(StatementScope query, String unlockedTable) {
    for (Row row : rows) {
      if (row.table.equals(unlockedTable)) {
        continue;
      }
      Map<String, String> rowKey = new HashMap<>(row.key);
      row.values.forEach(rowKey::putIfAbsent);
      row.values.keySet().removeIf(column -> query.mayReturnValue(row.table, rowKey, column));
    }
    forgetAbsentRows(query);
  }

  /** Scans the SQL of {@code statement} once for each table, and not for each row. */
  private void forgetAbsentRows(StatementScope statement) {
    Map<String, Predicate<Map<String, String>>> filtersByTable = new HashMap<>();
    absentRows
        .keySet()
        .removeIf(
            key ->
                filtersByTable
                    .computeIfAbsent(key.table(), statement::createKeyFilter)
                    .test(key.values()));
  }

  /**
   * {@code readKeysByColumns} caches {@link #listReadKeys} for all rows of a statement or batch.
   * Returns the equivalent updates of the rows that the branch has not read.
   */
  private List<BoundStatement> checkUpsert(
      Connection connection,
      BoundStatement execution,
      Upsert upsert,
      Map<KeyColumns, Set<Map<String, String>>> readKeysByColumns)
      throws SQLException {
    String table = execution.formatTable();
    if (readKeysByColumns
        .computeIfAbsent(new KeyColumns(table, Set.of()), this::listReadKeys)
        .isEmpty()) {
      return List.of();
    }
    PreparedDatabase database = resource.database();
    Upsert.TableDefinition definition = getTableDefinition(connection, execution);
    List<BoundStatement> unreadUpdates = new ArrayList<>();
    for (BoundStatement update :
        execution.splitUpsert(upsert, definition, database.dialect.needsUntypedStrings())) {
      Map<String, String> key = update.formatKey();
      if (readKeysByColumns
          .computeIfAbsent(new KeyColumns(table, key.keySet()), this::listReadKeys)
          .contains(key)) {
        checkUpdate(connection, update);
      } else {
        unreadUpdates.add(update);
      }
    }
    return List.copyOf(unreadUpdates);
  }

  /**
   * Returns the values that each read row of the table has for {@code columns}. An absent row has
   * none.
   */
  private synchronized Set<Map<String, String>> listReadKeys(KeyColumns columns) {
    Set<Map<String, String>> keys = new HashSet<>();
    for (Row row : rows) {
      if (row.table.equals(columns.table())) {
        Map<String, String> key = new HashMap<>(row.key);
        key.putAll(row.values);
        key.keySet().retainAll(columns.names());
        keys.add(key);
      }
    }
    if (absentRows.keySet().stream().anyMatch(key -> key.table().equals(columns.table()))) {
      keys.add(Map.of());
    }
    return keys;
  }

  /** Covers an update whose condition is not the primary key, if the branch has read that key. */
  private void checkRowsByPrimaryKey(Connection connection, BoundStatement update)
      throws SQLException {
    if (update.shape().source() == null || !hasReadRow(update, Set.of())) {
      return;
    }
    Set<String> keyNames = normalizeNames(listPrimaryKey(connection, update));
    if (keyNames.isEmpty()
        || keyNames.equals(update.formatKey().keySet())
        || !hasReadRow(update, keyNames)) {
      return;
    }
    for (BoundStatement rowUpdate : splitByKey(connection, update, MAX_ROW_COUNT)) {
      checkUpdate(connection, rowUpdate);
    }
  }

  /** Takes no lock if that could wait for a row which {@code update} would skip. */
  private List<BoundStatement> splitByKey(
      Connection connection, BoundStatement update, int maxRowCount) throws SQLException {
    return update.splitByKey(
        connection,
        listPrimaryKey(connection, update),
        skipsLockedRows ? "" : findLockClause(connection, update),
        maxRowCount,
        resource.database().dialect.needsUntypedStrings());
  }

  private List<String> listPrimaryKey(Connection connection, BoundStatement update)
      throws SQLException {
    PreparedDatabase database = resource.database();
    List<String> keyColumns = database.primaryKeysByTable.get(update.formatTable());
    if (keyColumns == null) {
      keyColumns = database.dialect.listPrimaryKey(connection, update.shape().table());
      database.primaryKeysByTable.put(update.formatTable(), keyColumns);
    }
    return keyColumns;
  }

  private static Set<String> normalizeNames(List<String> names) {
    return names.stream().map(RowStatement::normalizeName).collect(Collectors.toSet());
  }

  /** Returns whether one row has a column of {@code update}, and all of {@code keyNames}. */
  private synchronized boolean hasReadRow(BoundStatement update, Set<String> keyNames) {
    String table = update.formatTable();
    List<String> columns =
        update.shape().columns().stream().map(RowStatement::normalizeName).toList();
    return rows.stream()
        .anyMatch(
            row ->
                row.table.equals(table)
                    && columns.stream().anyMatch(row.values::containsKey)
                    && keyNames.stream()
                        .allMatch(
                            name -> row.values.containsKey(name) || row.key.containsKey(name)));
  }

  private void checkUpdate(Connection connection, BoundStatement update) throws SQLException {
    List<ReadValue> readValues = takeValues(update);
    List<String> columns = readValues.stream().map(ReadValue::column).distinct().toList();
    List<String> currentValues = columns.isEmpty() ? null : lockRow(connection, update, columns);
    if (currentValues != null && hasForeignChange(update, readValues, columns, currentValues)) {
      throw BranchErrors.createConflict(
          "it would overwrite a row of %s that another transaction has changed since this one read it. In prepared mode, a lock of the application does not prevent that; use FOR UPDATE"
              .formatted(update.shape().table()));
    }
  }

  /** Returns whether another transaction has changed one of {@code readValues}. */
  private boolean hasForeignChange(
      BoundStatement update,
      List<ReadValue> readValues,
      List<String> columns,
      List<String> currentValues)
      throws SQLException {
    List<Integer> changedIndexes = new ArrayList<>();
    for (ReadValue value : readValues) {
      int index = columns.indexOf(value.column());
      if (!value.text().equals(currentValues.get(index))) {
        if (!hasWrittenSince(value)) {
          return true;
        } else if (!mayHaveRevertedOwnWrite(update, value)) {
          changedIndexes.add(index);
        }
      }
    }
    List<String> committedValues =
        changedIndexes.isEmpty() ? null : readCommittedValues(update, columns);
    return committedValues != null
        && changedIndexes.stream()
            .anyMatch(index -> committedValues.get(index).equals(currentValues.get(index)));
  }

  private synchronized boolean hasWrittenSince(ReadValue value) {
    return isExposed || value.writeCount() != writeCount;
  }

  /**
   * Returns whether the branch may have written {@code value} itself, and changed it again after
   * the read. A current value that equals the committed one then proves no other writer.
   */
  private synchronized boolean mayHaveRevertedOwnWrite(BoundStatement update, ReadValue value) {
    String table = update.formatTable();
    Map<String, String> key = update.formatKey();
    String column = RowStatement.normalizeName(value.column());
    int evictedCount = writeCount - writes.size();
    boolean isWrittenBefore = value.writeCount() > 0 && evictedCount > 0;
    boolean isWrittenAfter = isExposed || value.writeCount() < evictedCount;
    int writeIndex = writeCount;
    for (StatementScope write : writes) {
      writeIndex--;
      if (write.mayChangeValue(table, key, column)) {
        isWrittenBefore |= writeIndex < value.writeCount();
        isWrittenAfter |= writeIndex >= value.writeCount();
      }
    }
    return isWrittenBefore && isWrittenAfter;
  }

  /**
   * Removes and returns every read of a column of {@code update}. The application may have kept any
   * of them: an entity has the values of its first query.
   */
  private synchronized List<ReadValue> takeValues(BoundStatement update) {
    Map<String, String> key =
        rows.isEmpty() || update.shape().columns().isEmpty() ? Map.of() : update.formatKey();
    if (key.isEmpty()) {
      return List.of();
    }
    String table = update.formatTable();
    List<ReadValue> readValues = new ArrayList<>();
    for (Row row : rows) {
      if (row.table.equals(table) && row.hasKey(key)) {
        for (String column : update.shape().columns()) {
          String text = row.values.remove(RowStatement.normalizeName(column));
          if (text != null) {
            readValues.add(new ReadValue(column, text, row.writeCount));
          }
        }
      }
    }
    return List.copyOf(readValues);
  }

  /** Returns null unless the update has one row, which can be locked. */
  private @Nullable List<String> lockRow(
      Connection connection, BoundStatement update, List<String> columns) throws SQLException {
    String lockClause = findLockClause(connection, update);
    BoundStatement rowUpdate = update;
    if (skipsLockedRows
        && update.shape().source() != null
        && !update
            .formatKey()
            .keySet()
            .containsAll(normalizeNames(listPrimaryKey(connection, update)))) {
      List<BoundStatement> rowUpdates = splitByKey(connection, update, /* maxRowCount= */ 2);
      if (rowUpdates.size() != 1) {
        return null;
      }
      rowUpdate = rowUpdates.get(0);
    }
    return lockClause.isEmpty()
        ? null
        : formatValues(rowUpdate.queryRow(connection, columns, lockClause));
  }

  private String findLockClause(Connection connection, BoundStatement update) throws SQLException {
    PreparedDatabase database = resource.database();
    String lockClause = database.lockClausesByTable.get(update.formatTable());
    if (lockClause == null) {
      lockClause = database.dialect.findLockClause(connection, update.shape().table());
      database.lockClausesByTable.put(update.formatTable(), lockClause);
    }
    return lockClause;
  }

  /** Tells another transaction's change from one of the branch itself, as by a trigger. */
  private @Nullable List<String> readCommittedValues(BoundStatement update, List<String> columns)
      throws SQLException {
    return new PreparedOutboxDatabase(resource)
        .readMetadata(
            other -> {
              SessionSettings settings = new SessionSettings(other, resource.database().dialect);
              try {
                settings.applySettings(update.settings());
                return Optional.ofNullable(formatValues(update.queryRow(other, columns, "")));
              } catch (SQLException failure) {
                LOGGER.debug("The pool's role or schema cannot read the row", failure);
                return Optional.<List<String>>empty();
              } finally {
                settings.restoreSettings();
              }
            })
        .orElse(null);
  }

  private static @Nullable List<String> formatValues(@Nullable List<@Nullable Object> values) {
    return values == null ? null : values.stream().map(LostUpdateCheck::formatValue).toList();
  }

  /** Whether MySQL's drivers return a flag or a number can depend on the query's plan. */
  static String formatValue(@Nullable Object value) {
    if (value instanceof Boolean flag) {
      return flag ? "1" : "0";
    }
    return value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : String.valueOf(value);
  }
}
