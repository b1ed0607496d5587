package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.StatementNames;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the {@link StatementNames} of a statement. */
public final class NameScanner {
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";

  private NameScanner() {}

  /** Returns null unless {@code sql} is a query, or a write of one table. */
  public static @Nullable StatementNames findNames(String sql, SqlSyntax syntax)
      throws SQLException {
    try {
      Tokens tokens = Lexer.tokenize(sql, syntax);
      return tokens.isKeyword(0, "SELECT", "INSERT", "UPDATE", "DELETE", "WITH", "VALUES")
          ? scanTokens(tokens)
          : null;
    } catch (SQLFeatureNotSupportedException unreadable) {
      return null;
    }
  }

  private static @Nullable StatementNames scanTokens(Tokens tokens) throws SQLException {
    RelationScanner relations = new RelationScanner(tokens, Set.of());
    List<RelationName> written = relations.getWrittenNames();
    if (written.size() > 1) {
      return null;
    }
    Set<WriteKind> writeKinds = EnumSet.noneOf(WriteKind.class);
    Set<Identifier> functions = new LinkedHashSet<>();
    Set<String> symbols = new TreeSet<>();
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.isSymbol(index, "{")
          || (tokens.isSymbol(index, ";") && index + 1 < tokens.size())) {
        return null; // The driver translates a JDBC escape into other calls.
      } else if (tokens.hasType(index, Token.Type.SYMBOL)) {
        for (String character : tokens.getToken(index).text().split("", -1)) {
          if (OPERATOR_CHARACTERS.contains(character)) {
            symbols.add(character);
          }
        }
      } else if (tokens.isIdentifier(index) && mayBeFunction(tokens, index)) {
        functions.add(tokens.getIdentifier(index));
      }
      if (!written.isEmpty() && tokens.isKeyword(index, "INSERT", "UPDATE", "DELETE")) {
        writeKinds.add(WriteKind.valueOf(tokens.getToken(index).text().toUpperCase(Locale.ROOT)));
      }
    }
    return new StatementNames(
        relations.getReadNames().stream()
            .filter(name -> !written.contains(name))
            .map(NameScanner::convertName)
            .toList(),
        written.isEmpty() ? null : convertName(written.get(0)),
        writeKinds,
        List.copyOf(functions),
        String.join("", symbols));
  }

  private static boolean mayBeFunction(Tokens tokens, int index) {
    return tokens.isSymbol(index - 1, ".")
        || (tokens.isSymbol(index + 1, "(")
            && !tokens.isKeyword(index - 1, "INTO")
            && !FunctionCalls.isSyntaxWord(tokens, index));
  }

  private static StoredCode.Name convertName(RelationName name) {
    return new StoredCode.Name(name.schema(), name.name());
  }
}
