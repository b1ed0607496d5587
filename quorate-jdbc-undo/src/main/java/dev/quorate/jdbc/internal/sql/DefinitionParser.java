package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Reads from stored DDL what SQLite's catalog functions do not report. */
public final class DefinitionParser {
  private final String ddl;
  private final Tokens tokens;

  public DefinitionParser(String ddl, SqlSyntax syntax) throws SQLException {
    this.ddl = ddl;
    tokens = Lexer.tokenize(ddl, syntax);
  }

  /** Returns the expression of each CHECK constraint of a table. */
  public List<String> findCheckExpressions() {
    return listChecks().stream().map(check -> check.toFragment().text()).toList();
  }

  /**
   * Returns each CHECK of SQLite that reads the clock, as of 100 years from now. Its columns are
   * unqualified, because a statement may give the table an alias.
   */
  public List<String> listFutureCheckExpressions() {
    List<String> expressions = new ArrayList<>();
    for (Tokens check : listChecks()) {
      StringBuilder sql = new StringBuilder();
      boolean readsClock = false;
      for (int index = 0; index < check.size(); index++) {
        Token token = check.getToken(index);
        if (index > 0 && check.getToken(index - 1).endOffset() < token.startOffset()) {
          sql.append(' ');
        }
        if (check.isKeyword(index, "CURRENT_DATE", "CURRENT_TIMESTAMP")) {
          readsClock = true;
          sql.append(check.isKeyword(index, "CURRENT_DATE") ? "date" : "datetime")
              .append("('now', '+100 years')");
        } else if (!isQualifierDot(check, index) && !isQualifierDot(check, index + 1)) {
          sql.append(ddl, token.startOffset(), token.endOffset());
        }
      }
      if (readsClock) {
        expressions.add(sql.toString());
      }
    }
    return expressions.stream().distinct().toList();
  }

  /** The point of a literal such as {@code .5} is a token too. */
  private static boolean isQualifierDot(Tokens check, int index) {
    return check.isSymbol(index, ".")
        && check.isIdentifier(index - 1)
        && check.isIdentifier(index + 1);
  }

  private List<Tokens> listChecks() {
    List<Tokens> checks = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.isKeyword(index, "CHECK") && tokens.isSymbol(index + 1, "(")) {
        checks.add(tokens.getGroup(index + 1));
      }
    }
    return checks;
  }

  /** Returns whether a constraint resolves conflicts otherwise than by aborting the statement. */
  public boolean hasConflictResolution() {
    return tokens.containsMatch(
        index ->
            tokens.isKeyword(index, "ON")
                && tokens.isKeyword(index + 1, "CONFLICT")
                && !tokens.isKeyword(index + 2, "ABORT"));
  }

  /** Returns whether the element at {@code position} of the first list names {@code collation}. */
  public boolean hasCollation(int position, String collation) {
    List<Tokens> elements = getList();
    if (position >= elements.size()) {
      return false;
    }
    Tokens element = elements.get(position);
    int nameIndex = element.findKeyword(0, "COLLATE") + 1;
    return nameIndex < element.size()
        && element.getToken(nameIndex).text().equalsIgnoreCase(collation);
  }

  /** Returns the indexed expression at {@code position}, without its sort order. */
  public String getIndexedExpression(int position) {
    Tokens element = getList().get(position);
    int size = element.size() - (element.isKeyword(element.size() - 1, "ASC", "DESC") ? 1 : 0);
    return element.slice(0, size).toFragment().text();
  }

  /** Returns the expression of the generated column at {@code position}. */
  public String getGenerationExpression(int position) {
    Tokens element = getList().get(position);
    return element.getGroup(element.findKeyword(0, "AS") + 1).toFragment().text();
  }

  /** Returns the predicate of a partial index. */
  public String getIndexPredicate() {
    return tokens.sliceFrom(tokens.findKeyword(0, "WHERE") + 1).toFragment().text();
  }

  private List<Tokens> getList() {
    int listIndex = tokens.findSymbol(0, "(");
    return listIndex < tokens.size() ? tokens.getGroup(listIndex).splitList() : List.of();
  }
}
