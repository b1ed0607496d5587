package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.sql.FunctionCalls.Call;
import dev.quorate.jdbc.internal.sql.SqlEffects;
import dev.quorate.jdbc.internal.sql.TriggerBody;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the triggers of a table do.
 *
 * @param assignedColumns the columns of the written row that they are known to assign, by index
 * @param mayAssignOtherColumns whether one of them could not be analyzed
 * @param onlyAssignColumns whether they do nothing else, so that an undo can fire them again
 * @param assignDataOnUpdate whether an update makes them assign more than modification times
 * @param areDeterministic whether those other values depend on the row alone
 */
public record TriggerEffects(
    Set<Integer> assignedColumns,
    boolean mayAssignOtherColumns,
    boolean onlyAssignColumns,
    boolean assignDataOnUpdate,
    boolean areDeterministic) {

  static TriggerEffects inspectTriggers(Connection connection, Dialect dialect, TableMetadata table)
      throws SQLException {
    Set<Integer> assignedColumns = new HashSet<>();
    boolean mayAssignOtherColumns = false;
    boolean onlyAssignColumns = true;
    boolean assignDataOnUpdate = false;
    boolean areDeterministic = true;
    Set<String> timeColumns =
        table.columns().stream()
            .filter(Column::isModificationTime)
            .map(column -> column.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.toSet());
    for (SqlBody text : table.readDefinition().triggers()) {
      TriggerBody body = TriggerBody.parseBody(text, dialect.getSyntax());
      mayAssignOtherColumns |= body == null;
      onlyAssignColumns &=
          body != null && !body.mayRejectRow() && isSelfContained(connection, dialect, text);
      if (body != null && !timeColumns.containsAll(body.assignedColumns())) {
        assignDataOnUpdate |=
            table.readDefinition().updateTriggers().contains(text)
                && !timeColumns.containsAll(body.columnsAssignedOnUpdate());
        areDeterministic &= TriggerBody.isDeterministic(text, dialect.getSyntax(), timeColumns);
      }
      for (int index = 0; body != null && index < table.columns().size(); index++) {
        if (body.assignsColumn(table.columns().get(index).name())) {
          assignedColumns.add(index);
        }
      }
    }
    return new TriggerEffects(
        assignedColumns,
        mayAssignOtherColumns,
        onlyAssignColumns,
        assignDataOnUpdate,
        areDeterministic);
  }

  /** Returns whether {@code body} uses no table and no stored routine. */
  private static boolean isSelfContained(Connection connection, Dialect dialect, SqlBody body)
      throws SQLException {
    SqlEffects effects = SqlEffects.findStaticEffects(body, dialect.getSyntax());
    StoredCode storedCode = dialect.getStoredCode();
    if (effects == null
        || storedCode == null
        || effects.mayWrite()
        || !effects.readRelations().isEmpty()) {
      return false;
    }
    List<String> names = new ArrayList<>();
    for (Call call : effects.calls()) {
      String name = dialect.foldIdentifier(call.name());
      boolean isSyntax =
          !call.name().isQuoted() && call.schema() == null && Set.of("if", "elseif").contains(name);
      if (!isSyntax
          && !(call.isPlain() && storedCode.isBuiltInFunction(name, call.hasArguments()))) {
        names.add(name);
      }
    }
    // A trigger runs with its definer's privileges, so it can call what the account cannot see.
    return names.isEmpty()
        || (!storedCode.hidesObjects() && storedCode.findFunctions(connection, names).isEmpty());
  }
}
