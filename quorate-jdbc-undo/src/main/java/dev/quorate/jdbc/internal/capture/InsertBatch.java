package dev.quorate.jdbc.internal.capture;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.ValidityCondition;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.support.IntegerCodec;
import dev.quorate.jdbc.internal.dialect.support.Numbers;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.session.BatchResult;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs single-row inserts as the driver's own batch, and then reads all their rows by key. */
record InsertBatch(InsertPlan plan, Insert statement, Table table, Dialect dialect) {
  private static final UUID ANY_UUID = new UUID(0, 0);

  /**
   * With one of PostgreSQL's set-returning functions, one VALUES list yields any number of rows.
   */
  private static final Pattern SET_RETURNING_CALL =
      Pattern.compile(
          "(?i)\\b(unnest|generate_(series|subscripts)|regexp_matches|\\w+_to_table|jsonb_path_query"
              + "|jsonb?_(array_elements|each|object_keys)(_text)?|jsonb?_populate_recordset)\\s*\\(");

  /** Returns null, without any effect, unless the keys of all rows will be known. */
  @Nullable List<WriteResult> executeBatch(
      Capture capture, List<Parameters> entries, KeyRequest keyRequest) throws SQLException {
    // A driver that rewrites the batch gives LAST_INSERT_ID() another value than separate inserts.
    boolean mayBeRewritten =
        entries.size() > 1
            && dialect.hasDiagnosticsArea()
            && InsertedRowFinder.findCounterColumn(table) >= 0;
    if (!(DriverBatches.savesRoundTrips(capture, entries) || mayBeRewritten)
        || statement.rows().size() != 1
        || SET_RETURNING_CALL.matcher(statement.source().text()).find()
        || (maySkipRows() && !(dialect.returnsAllColumnsAsGeneratedKeys() && table.hasKey()))
        || !statement.returningList().isEmpty()
        || !DriverBatches.keepsKey(table, table.getKey())) {
      return null;
    }
    int generatedIndex = findGeneratedColumn(entries.get(0));
    List<Tuple> images = new ArrayList<>(entries.size());
    List<SqlBuilder> writes = new ArrayList<>(entries.size());
    boolean areImagesKnown = !table.hasTriggers() && !mayGainPartition();
    for (Parameters parameters : entries) {
      if (findGeneratedColumn(parameters) != generatedIndex) {
        return null;
      }
      if (areImagesKnown) {
        Tuple image = plan.getRows().computeImage(statement.rows().get(0), parameters);
        areImagesKnown = !Arrays.asList(image.copyValues()).contains(Parameters.UNKNOWN_VALUE);
        images.add(image);
      }
      writes.add(
          plan.getRows()
              .composeHead(parameters)
              .appendFragment(" ", statement.conflictClause(), parameters));
    }
    if (!(areImagesKnown || table.hasKey()) || !canReturnKeys(generatedIndex, keyRequest)) {
      return null;
    }
    for (Parameters parameters : maySkipRows() ? entries : List.<Parameters>of()) {
      plan.predictLocks(capture, parameters, false); // A skipped row must not be yet to be undone.
    }
    List<String> keyColumns = listKeyColumns(keyRequest, generatedIndex);
    BatchResult result = DriverBatches.sendBatch(capture, table, writes, keyColumns);
    List<Parameters> inserted = selectInserted(entries, result);
    BufferedRows keys = result.generatedKeys();
    capture.countWrittenRows(inserted.size());
    plan.checkRowCount(keys.rows().size(), keyColumns == null ? 0 : inserted.size());
    List<Object> generatedValues = readGeneratedValues(keys, generatedIndex);
    boolean isRewritten =
        generatedIndex >= 0
            && dialect.hasDiagnosticsArea()
            && result.updateCounts().contains(Statement.SUCCESS_NO_INFO);
    if (isRewritten) {
      generatedValues = applySessionIncrement(capture.getSession(), generatedValues);
    }
    capture.beginStatement();
    List<Tuple> insertedImages =
        areImagesKnown
            ? selectInserted(images, result)
            : readImages(capture, inserted, generatedIndex, generatedValues);
    plan.recordInserts(capture, insertedImages);
    boolean hasCounter = generatedIndex >= 0 && isCounterValue(generatedIndex, entries.get(0));
    plan.recordNewRows(capture, insertedImages, hasCounter ? generatedIndex : -1);
    if (hasCounter) {
      capture.getSession().getDiagnostics().recordGeneratedKey();
    }
    List<WriteResult> results =
        listResults(result, keyRequest, hasCounter ? generatedValues : null);
    return isRewritten ? LastInsertId.deferToLastEntry(capture.getSession(), results) : results;
  }

  /**
   * The server reports only the first key of a rewritten statement. Connector/J derives the others
   * with the increment that the session had when it connected.
   */
  private static List<Object> applySessionIncrement(Session session, List<Object> reportedKeys)
      throws SQLException {
    BigDecimal increment =
        new BigDecimal(
            Queries.queryString(session.getConnection(), "SELECT @@auto_increment_increment"));
    List<BigDecimal> reported =
        reportedKeys.stream().map(key -> new BigDecimal(key.toString())).toList();
    BigDecimal driverIncrement = reported.get(1).subtract(reported.get(0));
    List<Object> keys = new ArrayList<>(reported.size());
    BigDecimal key = BigDecimal.ZERO;
    for (int index = 0; index < reported.size(); index++) {
      boolean isDerived =
          index > 0
              && reported.get(index - 1).add(driverIncrement).compareTo(reported.get(index)) == 0;
      key = isDerived ? key.add(increment) : reported.get(index);
      keys.add(Numbers.narrowToLong(key));
    }
    return keys;
  }

  private boolean maySkipRows() {
    return statement.conflictAction() == ConflictAction.SKIP;
  }

  /** A request for keys also keeps pgJDBC from combining entries, which would hide their counts. */
  private @Nullable List<String> listKeyColumns(KeyRequest request, int generatedIndex) {
    if (request.isRequested()) {
      return request.columnNames();
    } else if (generatedIndex >= 0) {
      return List.of(table.getColumn(generatedIndex).name());
    }
    return maySkipRows() ? table.getKey().getNames() : null;
  }

  private static <T> List<T> selectInserted(List<T> entries, BatchResult result) {
    return IntStream.range(0, entries.size())
        .filter(index -> result.updateCounts().get(index) != 0)
        .mapToObj(entries::get)
        .toList();
  }

  /** {@code counterValues} has one element per inserted row. */
  private static List<WriteResult> listResults(
      BatchResult batch, KeyRequest request, @Nullable List<Object> counterValues) {
    BufferedRows keys = batch.generatedKeys();
    List<WriteResult> results = new ArrayList<>(batch.updateCounts().size());
    int start = 0;
    for (int count : batch.updateCounts()) {
      int end = start + (count == 0 ? 0 : 1);
      results.add(
          new WriteResult(
              (long) end - start,
              request.isRequested()
                  ? new BufferedRows(keys.columns(), keys.rows().subList(start, end))
                  : null,
              end > start && counterValues != null && counterValues.get(start) instanceof Long value
                  ? List.of(value)
                  : List.of()));
      start = end;
    }
    return results;
  }

  private boolean mayGainPartition() {
    ValidityCondition condition = table.getMetadata().validityCondition();
    return condition != null && !condition.isProtectedByLock();
  }

  /**
   * Returns the index of the counter or key column whose value only the database knows; -1 if there
   * is none, and the column count if the driver cannot report them.
   */
  private int findGeneratedColumn(Parameters parameters) throws SQLException {
    int generatedIndex = -1;
    for (int index = 0; index < table.getColumnCount(); index++) {
      boolean isCounter = isCounterValue(index, parameters);
      if (isCounter
          || (table.getKey().contains(index)
              && Parameters.UNKNOWN_VALUE.equals(computeValue(index, parameters)))) {
        if (generatedIndex >= 0 || !(isCounter || isReportable(index))) {
          return table.getColumnCount();
        }
        generatedIndex = index;
      }
    }
    return generatedIndex;
  }

  private boolean isCounterValue(int columnIndex, Parameters parameters) throws SQLException {
    return table.getColumn(columnIndex).hasTrait(Column.Trait.AUTO_INCREMENT)
        && plan.getRows().findSource(getOperand(columnIndex), columnIndex, parameters)
            == ProposedRow.Source.AUTO_INCREMENT;
  }

  private boolean isReportable(int columnIndex) {
    ValueCodec codec = table.getColumn(columnIndex).codec();
    return dialect.returnsAllColumnsAsGeneratedKeys()
        && (codec instanceof IntegerCodec || codec.convertParameter(ANY_UUID) != null);
  }

  /**
   * Returns whether one request gives a key for each row, to the application and to the capture.
   */
  private boolean canReturnKeys(int generatedIndex, KeyRequest request) {
    if (generatedIndex < 0) {
      return !request.isRequested() || dialect.returnsAllColumnsAsGeneratedKeys();
    }
    return generatedIndex < table.getColumnCount()
        && (request.columnNames().isEmpty()
            || request.columnNames().contains(table.getColumn(generatedIndex).name()));
  }

  private List<Object> readGeneratedValues(BufferedRows keys, int generatedIndex) {
    if (generatedIndex < 0) {
      return List.of();
    }
    int position =
        dialect.returnsAllColumnsAsGeneratedKeys()
            ? keys.columns().stream()
                .map(BufferedRows.ColumnDescription::label)
                .toList()
                .indexOf(table.getColumn(generatedIndex).name())
            : 0;
    boolean isNumber = table.getColumn(generatedIndex).hasTrait(Column.Trait.EXACT_NUMERIC);
    return keys.rows().stream()
        .map(row -> requireNonNull(row.get(position).text()))
        .<Object>map(text -> isNumber ? Numbers.narrowToLong(new BigDecimal(text)) : text)
        .toList();
  }

  private List<Tuple> readImages(
      Capture capture, List<Parameters> entries, int generatedIndex, List<Object> generatedValues)
      throws SQLException {
    List<Tuple> keys = new ArrayList<>(entries.size());
    for (Parameters parameters : entries) {
      @Nullable Object[] values = new Object[table.getKey().size()];
      for (int position = 0; position < values.length; position++) {
        int columnIndex = table.getKey().getIndex(position);
        values[position] =
            columnIndex == generatedIndex
                ? generatedValues.get(keys.size())
                : computeValue(columnIndex, parameters);
      }
      keys.add(new Tuple(values));
    }
    List<Tuple> images = KeyLookups.lockRows(capture.getSession(), table, keys);
    plan.checkRowCount(images.size(), entries.size());
    return images;
  }

  private @Nullable Object computeValue(int columnIndex, Parameters parameters)
      throws SQLException {
    return DriverBatches.convertForLookup(
        table, columnIndex, parameters.evaluateOperand(getOperand(columnIndex)));
  }

  private Operand getOperand(int columnIndex) {
    return plan.getRows().getOperand(statement.rows().get(0), columnIndex);
  }
}
