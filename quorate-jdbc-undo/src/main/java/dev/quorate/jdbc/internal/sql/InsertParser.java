package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.internal.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.sql.ParsedStatement.InsertRow;
import dev.quorate.jdbc.internal.sql.ParsedStatement.TableReference;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Unsupported;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Parses INSERT and REPLACE. */
final class InsertParser {
  private static final String[] MODIFIERS =
      "INTO OR IGNORE REPLACE ABORT FAIL ROLLBACK LOW_PRIORITY HIGH_PRIORITY DELAYED"
          .split(" ", -1);

  private final Tokens tokens;
  private final List<Identifier> columns = new ArrayList<>();
  private final List<InsertRow> rows = new ArrayList<>();

  private InsertParser(Tokens tokens) {
    this.tokens = tokens;
  }

  static ParsedStatement parseInsert(Tokens tokens, int verbIndex) throws SQLException {
    return new InsertParser(tokens).parseFromVerb(verbIndex);
  }

  /** Returns the index of the table's name. */
  static int findTarget(Tokens tokens, int verbIndex) {
    return tokens.findIndex(verbIndex + 1, index -> !tokens.isKeyword(index, MODIFIERS));
  }

  private ParsedStatement parseFromVerb(int verbIndex) throws SQLException {
    if (tokens.isKeyword(verbIndex + 1, "ALL", "FIRST")
        && tokens.isKeyword(verbIndex + 2, "INTO")) {
      return StatementParser.createUnsupported("a multi-table INSERT");
    }
    int tableIndex = findTarget(tokens, verbIndex);
    int tableEnd = TableParser.skipName(tokens, tableIndex);
    tableEnd += tokens.isKeyword(tableEnd, "AS") ? 2 : 0;
    TableReference table = TableParser.parseTable(tokens.slice(tableIndex, tableEnd));
    Tokens verb = tokens.slice(verbIndex, tableIndex);
    if (verb.findKeyword(0, "FAIL", "ROLLBACK", "DELAYED") < verb.size()) {
      return new Unsupported(verb.toFragment().text(), List.of(table));
    }
    int bodyIndex = parseColumns(tableEnd);
    if (tokens.isKeyword(bodyIndex, "OVERRIDING") && tokens.isKeyword(bodyIndex + 1, "SYSTEM")) {
      bodyIndex += 3;
    }
    int returningIndex = tokens.findKeyword(bodyIndex, "RETURNING");
    int conflictIndex =
        Math.min(returningIndex, tokens.findIndex(bodyIndex, this::isConflictClause));
    Tokens body = tokens.slice(bodyIndex, conflictIndex);
    int sourceIndex = bodyIndex + parseRows(body);
    // MySQL's row alias follows the rows and belongs to the conflict clause.
    int sourceEnd = rows.isEmpty() ? conflictIndex : bodyIndex + body.findKeyword(0, "AS");
    Tokens conflictClause = tokens.slice(sourceEnd, returningIndex);
    return new Insert(
        tokens.slice(0, verbIndex).toFragment(),
        verb.toFragment(),
        tokens.slice(tableIndex, sourceIndex).toFragment(),
        table,
        columns,
        rows,
        tokens.slice(sourceIndex, sourceEnd).toFragment(),
        findConflictAction(verb, conflictClause),
        conflictClause.toFragment(),
        parseConflictAssignments(conflictClause),
        tokens.sliceFrom(returningIndex + 1).toFragment());
  }

  /** Reads the column list at {@code index}, if there is one, and returns the index after it. */
  private int parseColumns(int index) throws SQLException {
    if (!tokens.isSymbol(index, "(") || tokens.isKeyword(index + 1, "SELECT", "WITH")) {
      return index;
    }
    for (Tokens column : tokens.getGroup(index).splitList()) {
      columns.add(column.getIdentifier(TableParser.skipName(column, 0) - 1));
    }
    return tokens.skipToken(index);
  }

  /** Reads the rows, unless {@code body} is a query, and returns the index of the source in it. */
  private int parseRows(Tokens body) throws SQLException {
    Tokens source = body.slice(1, body.findKeyword(0, "AS"));
    if (body.isKeyword(0, "DEFAULT")) {
      rows.add(createRow(body, List.of()));
      return 0;
    } else if (body.isKeyword(0, "SET")) {
      List<Tokens> values = new ArrayList<>();
      for (Tokens assignment : source.splitList()) {
        int equalsIndex = assignment.findSymbol(0, "=");
        columns.add(assignment.getIdentifier(equalsIndex - 1));
        values.add(assignment.sliceFrom(equalsIndex + 1));
      }
      rows.add(createRow(source, values));
      return 1;
    } else if (body.isKeyword(0, "VALUES", "VALUE")
        && source.splitList().stream().allMatch(Tokens::isParenthesized)) {
      for (Tokens row : source.splitList()) {
        rows.add(createRow(row, row.getGroup(0).splitList()));
      }
      return 1;
    } else if (body.isKeyword(0, "SELECT", "WITH", "VALUES", "TABLE") || body.isSymbol(0, "(")) {
      return 0;
    }
    throw body.createSyntaxRefusal(0);
  }

  private boolean isConflictClause(int index) {
    return tokens.isKeyword(index, "ON") && tokens.isKeyword(index + 1, "CONFLICT", "DUPLICATE");
  }

  private static InsertRow createRow(Tokens row, List<Tokens> valueList) throws SQLException {
    List<SqlFragment> valueTexts = new ArrayList<>();
    List<Operand> values = new ArrayList<>();
    for (Tokens value : valueList) {
      valueTexts.add(value.toFragment());
      values.add(ExpressionParser.parseOperand(value));
    }
    return new InsertRow(row.toFragment(), valueTexts, values);
  }

  private static ConflictAction findConflictAction(Tokens verb, Tokens conflictClause)
      throws SQLException {
    boolean isReplace = verb.findKeyword(0, "REPLACE") < verb.size();
    boolean isIgnore = verb.findKeyword(0, "IGNORE") < verb.size();
    boolean isUpdate = conflictClause.findKeyword(0, "UPDATE") < conflictClause.size();
    if ((isReplace && conflictClause.size() > 0) || (isIgnore && isUpdate)) {
      throw SqlErrors.createRefusal(verb.toFragment().text() + " with a conflict clause");
    } else if (isReplace || isUpdate) {
      return isReplace ? ConflictAction.REPLACE : ConflictAction.UPDATE;
    }
    return isIgnore || conflictClause.findKeyword(0, "NOTHING") < conflictClause.size()
        ? ConflictAction.SKIP
        : ConflictAction.FAIL;
  }

  private static List<Assignment> parseConflictAssignments(Tokens clause) throws SQLException {
    String proposedLabel = clause.isKeyword(0, "AS") ? clause.getIdentifier(1).text() : "excluded";
    List<Assignment> assignments = new ArrayList<>();
    for (int index = clause.findKeyword(0, "UPDATE"); index < clause.size(); ) {
      int start = index + (clause.isKeyword(index + 1, "SET") ? 2 : 1);
      int end = clause.findKeyword(start, "WHERE", "ON");
      for (Assignment assignment : ExpressionParser.parseAssignments(clause.slice(start, end))) {
        assignments.add(
            assignment.value() instanceof ColumnReference source
                    && source.qualifier() != null
                    && source.qualifier().text().equalsIgnoreCase(proposedLabel)
                ? new Assignment(assignment.column(), new Operand.Proposed(source.name()))
                : assignment);
      }
      index = clause.findKeyword(end, "UPDATE");
    }
    return assignments;
  }
}
