package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.ParsedStatement;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.internal.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Function;

/**
 * Takes the metadata locks of a statement's foreign-key actions before its capture locks a row, by
 * a write of the same kind that matches no row. DDL that copies a child table locks the parent
 * rows, and MySQL detects no deadlock across the two kinds of lock.
 */
public final class ChildTableLocks {
  /** The limit satisfies {@code sql_safe_updates}. */
  private static final String EMPTY_SELECTION = " WHERE FALSE LIMIT 0";

  private static final int COLUMN_ACCESS_DENIED = 1143;

  private ChildTableLocks() {}

  /** Precedes the execution of {@code plan}, which is that of {@code statement}. */
  public static void lockChildTables(Session session, Plan.Write plan, ParsedStatement statement)
      throws SQLException {
    if (!session.getDialect().locksParentRowsInDdl()) {
      return;
    }
    for (Table table : plan.listTables()) {
      if (statement instanceof Modification modification) {
        if (modification.kind() == WriteKind.DELETE) {
          lockForDelete(session, table);
        } else {
          lockForUpdate(session, table, modification.assignments());
        }
      } else if (statement instanceof Insert insert) {
        if (insert.conflictAction() == ConflictAction.REPLACE) {
          lockForDelete(session, table);
        } else {
          lockForUpdate(session, table, insert.conflictAssignments());
        }
      }
    }
  }

  private static void lockForDelete(Session session, Table table) throws SQLException {
    if (hasAction(table, ForeignKey::deleteAction)) {
      session.executeUpdate(new SqlBuilder("DELETE FROM " + table.getSqlName() + EMPTY_SELECTION));
    }
  }

  /** The account may have the UPDATE privilege only for the columns of {@code assignments}. */
  private static void lockForUpdate(Session session, Table table, List<Assignment> assignments)
      throws SQLException {
    if (!hasAction(table, ForeignKey::updateAction)) {
      return;
    }
    for (Assignment assignment : assignments) {
      int index = table.findColumn(assignment.column().name());
      if (index < 0 || table.getColumn(index).hasTrait(Trait.GENERATED)) {
        continue;
      }
      String column = session.getDialect().quoteIdentifier(table.getColumn(index).name());
      String sql = "UPDATE %1$s SET %2$s = %2$s".formatted(table.getSqlName(), column);
      try {
        session.executeUpdate(new SqlBuilder(sql + EMPTY_SELECTION));
        return;
      } catch (SQLException failure) {
        // In a join, the assignment may be to another table's column of the same name.
        if (failure.getErrorCode() != COLUMN_ACCESS_DENIED) {
          throw failure;
        }
      }
    }
  }

  private static boolean hasAction(Table table, Function<ForeignKey, ForeignKey.Action> getAction) {
    return table.getChildKeys().stream()
        .anyMatch(key -> getAction.apply(key) != ForeignKey.Action.RESTRICT);
  }
}
