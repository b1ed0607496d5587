package dev.quorate.jdbc.internal.prepared;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Passes the parameters and executions of one statement of a branch to its {@link LostUpdateCheck}
 * and its {@link LocalSettings}.
 */
final class StatementCheck {
  private final BranchTarget branch;
  private final LogicalConnection connection;
  private final @Nullable RowStatement preparedShape;
  private final Map<Integer, DriverCall> parameters = new HashMap<>();
  private final List<BoundStatement> batch = new ArrayList<>(0);
  private @Nullable BoundStatement lastQuery;
  private LostUpdateCheck.@Nullable Position lastPosition;

  /** Whether {@link #lastQuery} has locked its rows, whose values are then not recorded. */
  private boolean isLocking;

  /** Whether the application has obtained the result of {@link #lastQuery}. */
  private boolean isResultObtained;

  StatementCheck(BranchTarget branch, LogicalConnection connection, String preparedSql) {
    this.branch = branch;
    this.connection = connection;
    preparedShape = RowStatement.parseStatement(preparedSql);
  }

  /** Follows each call of the statement. */
  void recordCall(DriverCall call) {
    String name = call.method().getName();
    if (name.equals("addBatch")) {
      batch.addAll(bindStatement(call));
    } else if (name.equals("clearBatch")) {
      batch.clear();
    } else if (name.startsWith("set")
        && call.arguments().length > 1
        && call.arguments()[0] instanceof Integer index) {
      parameters.put(index, call);
    }
  }

  /** Runs the driver's part of {@code execution}, once its local transaction has the session. */
  @Nullable Object runExecution(
      Statement statement, DriverCall execution, String sql, StatementEffects effects)
      throws SQLException {
    List<BoundStatement> executions = List.of();
    if (execution.method().getName().endsWith("Batch")) {
      executions = List.copyOf(batch);
      batch.clear();
    } else if (effects.access() != StatementEffects.Access.UNKNOWN) {
      executions = bindStatement(execution);
    } else if (!effects.readsDiagnostics()) {
      branch.checkRoutineCall(sql, parameters, connection.getSettings());
    }
    boolean isQuery = !effects.access().mayWrite() && !executions.isEmpty();
    isLocking =
        isQuery
            && effects.access() != StatementEffects.Access.READ
            && !executions.get(0).shape().locksOtherValues();
    isResultObtained = false;
    lastQuery = isQuery ? executions.get(0) : null;
    lastPosition = branch.lostUpdates.getPosition();
    AbsentRowCheck absentRows = branch.checkLostUpdates(sql, effects, executions);
    recordSettingChanges(effects);
    Object result = execution.invokeOn(statement);
    if (absentRows != null) {
      absentRows.checkResult(statement, result);
    }
    return result;
  }

  private void recordSettingChanges(StatementEffects effects) throws SQLException {
    if (effects.readsDiagnostics()) {
      return; // Copying a value would replace them.
    }
    for (StatementEffects.SettingChange change : effects.settingChanges()) {
      DriverCall setter = parameters.get(change.parameterIndex());
      branch.recordSettingChange(
          setter != null && setter.arguments()[1] instanceof String name ? name : change.name(),
          change.isLocal());
    }
  }

  /** Returns null unless the latest execution was a recognized query. */
  LostUpdateCheck.@Nullable Recorder createRecorder(DriverCall getter) {
    boolean isUnread = !isResultObtained && !getter.method().getName().equals("getGeneratedKeys");
    isResultObtained = true;
    return lastQuery == null || lastPosition == null
        ? null
        : branch.lostUpdates.createRecorder(lastQuery, lastPosition, isLocking, isUnread);
  }

  private List<BoundStatement> bindStatement(DriverCall call) {
    RowStatement shape =
        call.arguments().length > 0 && call.arguments()[0] instanceof String sql
            ? RowStatement.parseStatement(sql)
            : preparedShape;
    return shape == null
        ? List.of()
        : List.of(
            new BoundStatement(
                shape,
                Map.copyOf(parameters),
                Map.copyOf(connection.getSettings()),
                /* filter= */ null));
  }
}
