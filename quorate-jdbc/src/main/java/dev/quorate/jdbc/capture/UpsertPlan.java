package dev.quorate.jdbc.capture;

import dev.quorate.jdbc.capture.InsertRows.Source;
import dev.quorate.jdbc.capture.WriteExecutor.Outcome;
import dev.quorate.jdbc.catalog.ColumnList;
import dev.quorate.jdbc.catalog.Table;
import dev.quorate.jdbc.catalog.Tuple;
import dev.quorate.jdbc.dialect.Column.Trait;
import dev.quorate.jdbc.dialect.Dialect;
import dev.quorate.jdbc.dialect.FailureKind;
import dev.quorate.jdbc.dialect.WriteKind;
import dev.quorate.jdbc.session.Parameters;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.session.SqlBuilder;
import dev.quorate.jdbc.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.sql.ParsedStatement.InsertRow;
import dev.quorate.jdbc.sql.SqlErrors;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Runs an upsert or a REPLACE, one row at a time. It looks up and locks the rows that conflict on
 * any unique key. If there are none it sends a plain insert, which fails rather than overwrite a
 * row that was inserted meanwhile and has no before image.
 */
final class UpsertPlan implements Plan.Write {
  private static final String SAVEPOINT = "SAVEPOINT quorate_upsert";

  /**
   * The rows that a proposed row may conflict with; {@code isExact} if it does with all of them.
   */
  private record Conflicts(List<Tuple> images, boolean isExact) {}

  private final Insert statement;
  private final Table table;
  private final Dialect dialect;
  private final InsertPlan insertPlan;
  private final InsertRows rows;
  private final Assignments assignments;
  private final List<ColumnList> uniqueKeys = new ArrayList<>();

  /** Whether RETURNING reveals the one existing row that the statement changes. */
  private final boolean isVerifiable;

  UpsertPlan(Insert statement, Table table, Dialect dialect) throws SQLException {
    if (statement.rows().isEmpty()) {
      throw SqlErrors.createRefusal("an upsert whose rows come from a query");
    }
    this.statement = statement;
    this.table = table;
    this.dialect = dialect;
    insertPlan = new InsertPlan(statement, table, dialect);
    rows = insertPlan.getRows();
    assignments = new Assignments(table, statement.conflictAssignments(), false);
    uniqueKeys.add(table.getKey());
    table.getMetadata().uniqueKeys().forEach(key -> uniqueKeys.add(table.createColumnList(key)));
    isVerifiable =
        statement.conflictAction() == ConflictAction.UPDATE
            && dialect.supportsReturning(WriteKind.UPSERT);
  }

  @Override
  public Table getTable() {
    return table;
  }

  @Override
  public void predictLocks(Capture capture, Parameters parameters, boolean mayRead)
      throws SQLException {
    insertPlan.predictLocks(capture, parameters, mayRead);
    for (InsertRow row : statement.rows()) {
      Tuple proposed = rows.computeImage(row, parameters);
      if (mayRead && table.getLockKeyFormat().createRowKey(proposed) == null) {
        for (Tuple image :
            findConflicts(capture.beginWritePreview(table), row, parameters, "").images) {
          table.getLockKeyFormat().addLocks(image, image, capture.getLocks());
        }
      }
    }
  }

  @Override
  public WriteResult execute(Capture capture, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    List<WriteResult> results = new ArrayList<>();
    for (InsertRow row : statement.rows()) {
      if (!dialect.supportsReturning(WriteKind.INSERT)) {
        insertPlan.checkKeyIsTraceable(row, parameters);
      }
      results.add(executeRow(capture, row, parameters, keyRequest));
    }
    return WriteResult.combineResults(results);
  }

  private WriteResult executeRow(
      Capture capture, InsertRow row, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    capture.beginStatement();
    Conflicts conflicts =
        findConflicts(capture.getSession(), row, parameters, dialect.getLockingClause(null));
    if (conflicts.images.isEmpty()) {
      return insertRow(capture, row, parameters, keyRequest);
    } else if (capture.getPendingCredits().applyCredits(table, conflicts.images)) {
      return executeRow(capture, row, parameters, keyRequest);
    }
    return statement.conflictAction() == ConflictAction.REPLACE
        ? replaceRows(capture, row, conflicts.images, parameters, keyRequest)
        : updateRow(capture, row, conflicts, parameters, keyRequest);
  }

  private WriteResult insertRow(
      Capture capture, InsertRow row, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    try {
      SqlBuilder sql = rows.composePlainInsert(row, parameters);
      Outcome outcome = insertPlan.insertRow(capture, sql, row, parameters, keyRequest);
      return insertPlan.recordInserts(capture, outcome, keyRequest);
    } catch (SQLException failure) {
      throw dialect.classifyFailure(failure) == FailureKind.DUPLICATE_KEY
          ? new ConcurrentInsertException(failure)
          : failure;
    }
  }

  private WriteResult replaceRows(
      Capture capture,
      InsertRow row,
      List<Tuple> images,
      Parameters parameters,
      KeyRequest keyRequest)
      throws SQLException {
    Deletion deletion = Deletion.prepareDeletion(capture, table, images);
    Outcome outcome =
        insertPlan.insertRow(
            capture, rows.composeInsert(row, parameters), row, parameters, keyRequest);
    Map<Tuple, Tuple> replaced = table.indexImages(images);
    deletion.recordChanges();
    for (Tuple image : outcome.images()) {
      if (!replaced.containsKey(table.getKey().selectValues(image))) {
        capture.recordRow(table, null, image);
      }
    }
    WriteResult result = insertPlan.addGeneratedKeys(outcome, keyRequest);
    // RETURNING yields only the inserted row.
    return dialect.countsReplacedRows() && dialect.supportsReturning(WriteKind.INSERT)
        ? new WriteResult(result.updateCount() + images.size(), result.rows())
        : result;
  }

  private WriteResult updateRow(
      Capture capture,
      InsertRow row,
      Conflicts conflicts,
      Parameters parameters,
      KeyRequest keyRequest)
      throws SQLException {
    Session session = capture.getSession();
    Tuple proposed = rows.computeImage(row, parameters);
    for (Tuple before : conflicts.images) {
      assignments.checkImmutableColumns(before, parameters, proposed);
    }
    if (!conflicts.isExact) {
      session.executeUpdate(new SqlBuilder(SAVEPOINT));
    }
    SqlBuilder sql = rows.composeInsert(row, parameters);
    Outcome outcome =
        isVerifiable
            ? insertPlan.executeReturning(capture, sql, parameters, keyRequest)
            : WriteExecutor.executeWrite(
                capture, sql, table, false, statement.returningList(), parameters);
    List<Tuple> afterImages =
        isVerifiable
            ? outcome.images()
            : table.lockRows(session, table.selectKeys(conflicts.images));
    boolean hasBeforeImages =
        table.indexImages(conflicts.images).keySet().containsAll(table.selectKeys(afterImages))
            && (isVerifiable || afterImages.size() == conflicts.images.size());
    // If no locked row changed, the statement may have written another: the lookup may have
    // compared
    // loosely, or the date may have changed since.
    if (!isVerifiable && conflicts.images.containsAll(afterImages)) {
      String lockingClause = dialect.getLockingClause(null);
      hasBeforeImages &=
          conflicts.images.containsAll(
              findConflicts(session, row, parameters, lockingClause).images);
    }
    if (!conflicts.isExact && !hasBeforeImages) {
      session.executeUpdate(new SqlBuilder("ROLLBACK TO " + SAVEPOINT));
    }
    if (!conflicts.isExact) {
      session.executeUpdate(new SqlBuilder("RELEASE " + SAVEPOINT));
    }
    if (!hasBeforeImages && conflicts.isExact) {
      throw SqlErrors.createRefusal("an upsert into " + table + " that changes a key indirectly");
    } else if (!hasBeforeImages) {
      return insertRow(capture, row, parameters, keyRequest);
    }
    Map<Tuple, Tuple> afterByKey = table.indexImages(afterImages);
    for (Tuple before : conflicts.images) {
      capture.recordRow(
          table, before, afterByKey.getOrDefault(table.getKey().selectValues(before), before));
    }
    return insertPlan.addGeneratedKeys(new Outcome(outcome.result(), afterImages), keyRequest);
  }

  private Conflicts findConflicts(
      Session session, InsertRow row, Parameters parameters, String lockingClause)
      throws SQLException {
    SqlBuilder query = new SqlBuilder(table.getImageQueryPrefix()).appendText("1 = 0");
    boolean isExact = true;
    for (ColumnList key : uniqueKeys) {
      List<Source> sources = new ArrayList<>();
      for (int position = 0; position < key.size(); position++) {
        Source source = rows.findSource(row, key.getIndex(position), parameters);
        boolean isNullEqual = key.getColumn(position).hasTrait(Trait.NULLS_NOT_DISTINCT);
        sources.add(source == Source.NULL && isNullEqual ? Source.UNKNOWN : source);
      }
      if (sources.contains(Source.NULL) || sources.contains(Source.AUTO_INCREMENT)) {
        continue;
      } else if (sources.contains(Source.UNKNOWN) && !isVerifiable) {
        throw SqlErrors.createRefusal(
            String.format(
                "an upsert into %s whose unique key %s is not given as literals or parameters",
                table, key.getNames()));
      }
      isExact &= !sources.contains(Source.UNKNOWN);
      String separator = " OR ";
      for (int position = 0; position < key.size(); position++) {
        if (sources.get(position) == Source.CONSTANT) {
          rows.appendComparison(query.appendText(separator), row, key, position, parameters);
          separator = " AND ";
        }
      }
    }
    query.appendText(lockingClause);
    return new Conflicts(session.executeSelect(query, table.getImageFormat()::readImages), isExact);
  }
}
