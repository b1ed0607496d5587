package dev.quorate.jdbc.internal.prepared;

import java.sql.SQLException;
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

  /**
   * Precedes the driver's part of {@code execution}, once its local transaction has the session.
   */
  void checkExecution(DriverCall execution, String sql, StatementEffects effects)
      throws SQLException {
    List<BoundStatement> executions = List.of();
    if (execution.method().getName().endsWith("Batch")) {
      executions = List.copyOf(batch);
      batch.clear();
    } else if (effects.access() != StatementEffects.Access.UNKNOWN) {
      executions = bindStatement(execution);
    }
    boolean isQuery = effects.access() == StatementEffects.Access.READ && !executions.isEmpty();
    lastQuery = isQuery ? executions.get(0) : null;
    lastPosition = branch.lostUpdates.getPosition();
    branch.checkLostUpdates(sql, effects, executions);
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
  LostUpdateCheck.@Nullable Recorder createRecorder() {
    return lastQuery == null || lastPosition == null
        ? null
        : branch.lostUpdates.createRecorder(lastQuery, lastPosition);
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
