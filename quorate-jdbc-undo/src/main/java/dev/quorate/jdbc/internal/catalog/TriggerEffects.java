package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.sql.ClockAssignments;
import dev.quorate.jdbc.internal.sql.FunctionCalls.Call;
import dev.quorate.jdbc.internal.sql.Release03Times;
import dev.quorate.jdbc.internal.sql.SqlEffects;
import dev.quorate.jdbc.internal.sql.TriggerBody;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What the triggers of a table do.
 *
 * @param assignedColumns the columns of the written row that they are known to assign, by index
 * @param mayAssignOtherColumns whether one of them could not be analyzed
 * @param onlyAssignColumns whether they do nothing else, so that an undo can fire them again
 * @param assignDataOnUpdate whether an update makes them assign more than modification times
 * @param areDeterministic whether those other values depend on the row alone
 * @param modificationTimes the assigned columns that hold the time of the row's last write
 * @param assignVaryingDataOnInsert whether an insert's other values may depend on the time or the
 *     session
 * @param timeColumns all modification times of the table, in lower case
 * @param assignAfterWrite whether RETURNING omits their assignments, as on SQLite
 * @param needFormatVersion4 whether an undo by release 0.3 would not expect their modification
 *     times
 */
public record TriggerEffects(
    Set<Integer> assignedColumns,
    boolean mayAssignOtherColumns,
    boolean onlyAssignColumns,
    boolean assignDataOnUpdate,
    boolean areDeterministic,
    Set<Integer> modificationTimes,
    boolean assignVaryingDataOnInsert,
    Set<String> timeColumns,
    boolean assignAfterWrite,
    boolean needFormatVersion4) {
  /** The built-in functions that write no row, and whose effect outlasts a rollback. */
  private static final Pattern LASTING_FUNCTION =
      Pattern.compile("setval|pg_(try_)?advisory_(un)?lock.*");

  static TriggerEffects inspectTriggers(
      Connection connection, Dialect dialect, TableMetadata table, Declarations declarations)
      throws SQLException {
    Set<Integer> assignedColumns = new HashSet<>();
    boolean mayAssignOtherColumns = false;
    boolean onlyAssignColumns = true;
    boolean areDeterministic = true;
    Set<Integer> modificationTimes = new HashSet<>();
    Set<String> varyingColumns = new HashSet<>();
    List<SqlBody> dataUpdateBodies = new ArrayList<>();
    Set<String> timeColumns = findModificationTimes(table, dialect.getSyntax(), declarations);
    for (SqlBody text : table.readDefinition().triggers()) {
      TriggerBody body = TriggerBody.parseBody(text, dialect.getSyntax());
      mayAssignOtherColumns |= body == null;
      onlyAssignColumns &=
          body != null && !body.mayRejectRow() && isSelfContained(connection, dialect, text);
      if (body != null && !timeColumns.containsAll(body.assignedColumns())) {
        if (table.readDefinition().updateTriggers().contains(text)
            && !timeColumns.containsAll(body.columnsAssignedOnUpdate())) {
          dataUpdateBodies.add(text);
        }
        if (!TriggerBody.isDeterministic(
            text, dialect.getSyntax(), timeColumns, /* skipsInsertBranches= */ false)) {
          varyingColumns.addAll(body.assignedColumns());
        }
      }
      for (int index = 0; body != null && index < table.columns().size(); index++) {
        if (body.assignsColumn(table.columns().get(index).name())) {
          assignedColumns.add(index);
          if (timeColumns.contains(table.columns().get(index).name().toLowerCase(Locale.ROOT))) {
            modificationTimes.add(index);
          }
        }
      }
    }
    for (SqlBody text : dataUpdateBodies) {
      // The undo of a delete updates the row that its insert has produced.
      areDeterministic &=
          TriggerBody.isDeterministic(
                  text, dialect.getSyntax(), timeColumns, /* skipsInsertBranches= */ true)
              && !TriggerBody.readsOldValue(text, dialect.getSyntax(), varyingColumns);
    }
    boolean assignAfterWrite = dialect.getSingleWriter().isPresent();
    boolean needFormatVersion4 =
        onlyAssignColumns
            && !modificationTimes.isEmpty()
            && (assignAfterWrite
                || !Release03Times.recognizesTriggerTimes(
                    table, modificationTimes, dialect.getSyntax()));
    return new TriggerEffects(
        assignedColumns,
        mayAssignOtherColumns,
        onlyAssignColumns,
        !dataUpdateBodies.isEmpty(),
        areDeterministic,
        modificationTimes,
        !varyingColumns.isEmpty(),
        timeColumns,
        assignAfterWrite,
        needFormatVersion4);
  }

  /** Returns the modification times that are declared or that the schema defines, in lower case. */
  private static Set<String> findModificationTimes(
      TableMetadata table, SqlSyntax syntax, Declarations declarations) {
    Set<String> clockColumns = new HashSet<>();
    for (SqlBody body : table.readDefinition().guardedUpdateTriggers()) {
      clockColumns.addAll(
          ClockAssignments.findColumns(Objects.requireNonNullElse(body.text(), ""), syntax));
    }
    Set<String> names = new HashSet<>();
    for (Column column : table.columns()) {
      String name = column.name().toLowerCase(Locale.ROOT);
      if (column.hasTrait(Column.Trait.AUTO_UPDATED)
          || declarations.isModificationTime(table.name(), name)
          // A trigger that overwrites a creation time is more likely a mistake than a declaration.
          || (clockColumns.contains(name) && !name.contains("creat"))) {
        names.add(name);
      }
    }
    return names;
  }

  /** Returns whether {@code body} uses no table and no stored routine. */
  private static boolean isSelfContained(Connection connection, Dialect dialect, SqlBody body)
      throws SQLException {
    SqlEffects effects = SqlEffects.findStaticEffects(body, dialect.getSyntax());
    StoredCode storedCode = dialect.getStoredCode();
    if (effects == null || effects.mayWrite() || !effects.readRelations().isEmpty()) {
      return false;
    } else if (storedCode == null) {
      return effects.calls().stream().allMatch(call -> call.name().text().equalsIgnoreCase("if"));
    }
    List<String> names = new ArrayList<>();
    for (Call call : effects.calls()) {
      String name = dialect.foldIdentifier(call.name());
      if (LASTING_FUNCTION.matcher(name).matches()) {
        return false;
      }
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
