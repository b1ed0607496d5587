package dev.quorate.jdbc.sql;

import dev.quorate.jdbc.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The functions that a statement may call, and what they mean for its session.
 *
 * @param names every lower-case name before a parenthesis, so keywords too, but no insert's target
 * @param identifiers every lower-case word and quoted name, any of which may be a view
 */
public record FunctionCalls(List<String> names, Set<String> identifiers, SessionUse sessionUse) {
  private static final Set<String> GENERATED_KEY_FUNCTIONS =
      Set.of("last_insert_id", "last_insert_rowid", "lastval", "currval");
  private static final Set<String> STATE_FUNCTIONS =
      Set.of(
          "set_config",
          "get_lock",
          "pg_advisory_lock",
          "pg_advisory_lock_shared",
          "pg_try_advisory_lock",
          "pg_try_advisory_lock_shared");

  public static FunctionCalls findCalls(String sql, SqlSyntax syntax) throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    List<String> names = new ArrayList<>();
    boolean assignsVariable = false;
    for (int index = 0; index < tokens.size(); index++) {
      assignsVariable |=
          tokens.isSymbol(index, "@")
              && (tokens.isKeyword(index - 1, "INTO") || tokens.isSymbol(index + 2, ":"));
      int nameStart = tokens.isSymbol(index - 1, ".") ? index - 2 : index;
      if (tokens.isIdentifier(index)
          && tokens.isSymbol(index + 1, "(")
          && !tokens.isKeyword(nameStart - 1, "INTO")) {
        names.add(tokens.getToken(index).text().toLowerCase(Locale.ROOT));
      }
    }
    SessionUse sessionUse = SessionUse.NONE;
    if (assignsVariable || !Collections.disjoint(STATE_FUNCTIONS, names)) {
      sessionUse = SessionUse.CHANGES_STATE;
    } else if (!Collections.disjoint(GENERATED_KEY_FUNCTIONS, names)) {
      sessionUse = SessionUse.READS_GENERATED_KEY;
    }
    Set<String> identifiers =
        ExpressionParser.findIdentifiers(tokens).stream()
            .map(identifier -> identifier.text().toLowerCase(Locale.ROOT))
            .collect(Collectors.toUnmodifiableSet());
    return new FunctionCalls(names.stream().distinct().toList(), identifiers, sessionUse);
  }
}
