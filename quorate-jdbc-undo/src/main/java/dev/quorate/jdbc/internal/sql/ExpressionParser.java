package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Equality;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognizes the few expression shapes that have fast paths. Any other shape is opaque. */
final class ExpressionParser {
  private static final int MAX_NUMBER_LENGTH = 100;
  private static final String[] CONSTANT_WORDS =
      "NULL TRUE FALSE AS CAST LOWER UPPER TRIM CONCAT REPLACE UNHEX UUID_TO_BIN MD5 DECODE"
          .split(" ", -1);

  /** Functions without parentheses, which take precedence over a column of the same name. */
  private static final String[] NILADIC_FUNCTIONS =
      ("CURRENT_CATALOG CURRENT_DATE CURRENT_ROLE CURRENT_SCHEMA CURRENT_TIME CURRENT_TIMESTAMP CURRENT_USER"
              + " LOCALTIME LOCALTIMESTAMP SESSION_USER SYSTEM_USER USER UTC_DATE UTC_TIME UTC_TIMESTAMP")
          .split(" ", -1);

  private ExpressionParser() {}

  static Operand parseOperand(Tokens tokens) throws SQLException {
    if (tokens.isParenthesized()) {
      return parseOperand(tokens.getGroup(0));
    }
    Operand value = parseValue(tokens);
    if (value != null) {
      return value;
    } else if (tokens.size() == 1 && tokens.isKeyword(0, "DEFAULT")) {
      return new Operand.Default();
    } else if (tokens.size() == 4 && tokens.isKeyword(0, "VALUES", "VALUE")) {
      return new Operand.Proposed(tokens.getIdentifier(2));
    } else if (isCall(tokens, 0, "CURRENT_DATE", "CURDATE", "UTC_DATE")
        || (tokens.size() == 1 && tokens.isKeyword(0, "CURRENT_DATE"))
        || isTruncatedCurrentTime(tokens)) {
      return new Operand.CurrentDate();
    } else if (isCall(tokens, 1, "LAST_INSERT_ID") && tokens.isIdentifier(2)) {
      return parseOperand(tokens.getGroup(1)); // It returns its argument.
    } else if (isConstant(tokens)) {
      return new Operand.Expression(true);
    }
    int signIndex = tokens.findSymbol(0, "+-");
    ColumnReference column =
        signIndex == 1 && tokens.isKeyword(0, NILADIC_FUNCTIONS)
            ? null
            : parseColumn(tokens.slice(0, signIndex));
    if (column != null && signIndex == tokens.size()) {
      return column;
    }
    Operand amount = parseValue(tokens.sliceFrom(signIndex + 1));
    return column != null && amount != null
        ? new Operand.Delta(column, tokens.isSymbol(signIndex, "-"), amount)
        : new Operand.Expression(false);
  }

  /** Parses the list after SET. */
  static List<Assignment> parseAssignments(Tokens list) throws SQLException {
    List<Assignment> assignments = new ArrayList<>();
    for (Tokens assignment : list.splitList()) {
      int equalsIndex = assignment.findSymbol(0, "=");
      Tokens left =
          assignment.slice(0, equalsIndex - (assignment.isSymbol(equalsIndex - 1, ":") ? 1 : 0));
      ColumnReference column = parseColumn(left);
      if (column != null) {
        assignments.add(
            new Assignment(column, parseOperand(assignment.sliceFrom(equalsIndex + 1))));
        continue;
      }
      // A column list or a subscript: the columns are known, and their values are not.
      if (!left.isParenthesized() && !left.isSymbol(1, "[")) {
        throw assignment.createSyntaxRefusal(0);
      }
      for (Tokens target : left.isParenthesized() ? left.getGroup(0).splitList() : List.of(left)) {
        assignments.add(
            new Assignment(
                new ColumnReference(null, target.getIdentifier(0)), new Operand.Expression(false)));
      }
    }
    return assignments;
  }

  /** Returns equalities that hold for every row that {@code predicate} matches. */
  static List<Equality> findEqualities(Tokens predicate, SqlSyntax syntax) throws SQLException {
    List<Equality> equalities = new ArrayList<>();
    for (Tokens conjunct : new ConditionParser(syntax).splitConjuncts(predicate)) {
      equalities.addAll(parseConjunct(conjunct));
    }
    return equalities;
  }

  static List<Identifier> findIdentifiers(Tokens tokens) throws SQLException {
    List<Identifier> identifiers = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.isIdentifier(index)) {
        identifiers.add(tokens.getIdentifier(index));
      }
    }
    return identifiers;
  }

  private static List<Equality> parseConjunct(Tokens conjunct) throws SQLException {
    int operatorIndex =
        conjunct.findIndex(
            0, index -> conjunct.isSymbol(index, "=") || conjunct.isKeyword(index, "IN"));
    ColumnReference column = parseColumn(conjunct.slice(0, operatorIndex));
    Tokens right = conjunct.sliceFrom(operatorIndex + 1);
    boolean isList = conjunct.isKeyword(operatorIndex, "IN");
    if (column == null || (isList && !right.isParenthesized())) {
      return List.of();
    }
    List<Operand> values = new ArrayList<>();
    for (Tokens element : isList ? right.getGroup(0).splitList() : List.of(right)) {
      Operand value = parseValue(element);
      if (value == null) {
        return List.of();
      }
      values.add(value);
    }
    return List.of(new Equality(column, values));
  }

  static @Nullable ColumnReference parseColumn(Tokens tokens) throws SQLException {
    int last = tokens.size() - 1;
    for (int index = 0; index <= last; index++) {
      if (index % 2 == 0 ? !tokens.isIdentifier(index) : !tokens.isSymbol(index, ".")) {
        return null;
      }
    }
    if (last % 2 != 0) {
      return null;
    }
    return new ColumnReference(
        last == 0 ? null : tokens.getIdentifier(last - 2), tokens.getIdentifier(last));
  }

  static @Nullable Operand parseValue(Tokens tokens) {
    int last = tokens.size() - 1;
    if (tokens.hasType(last, Token.Type.NUMBER)
        && (last == 0 || (last == 1 && tokens.isSymbol(0, "-")))) {
      return parseNumber((last == 1 ? "-" : "") + tokens.getToken(last).text());
    } else if (last != 0) {
      return null;
    }
    Token token = tokens.getToken(0);
    return switch (token.type()) {
      case PARAMETER -> new Operand.Parameter(token.parameterIndex());
      case STRING -> new Operand.Literal(token.text());
      default -> tokens.isKeyword(0, "NULL") ? new Operand.Literal(null) : null;
    };
  }

  private static @Nullable Operand parseNumber(String text) {
    if (text.length() > MAX_NUMBER_LENGTH) {
      return null;
    }
    BigDecimal number = new BigDecimal(text);
    boolean isLong = text.indexOf('.') < 0 && number.unscaledValue().bitLength() < Long.SIZE;
    return new Operand.Literal(isLong ? Long.valueOf(number.longValue()) : number);
  }

  /** Matches {@code DATE(NOW())} and {@code date_trunc('day', now())}. */
  private static boolean isTruncatedCurrentTime(Tokens tokens) {
    if (!tokens.isKeyword(0, "DATE", "DATE_TRUNC") || !tokens.sliceFrom(1).isParenthesized()) {
      return false;
    }
    Tokens arguments = tokens.getGroup(1);
    Tokens time =
        arguments.sliceFrom(
            arguments.hasType(0, Token.Type.STRING) && arguments.isSymbol(1, ",") ? 2 : 0);
    return isCall(time, 0, "NOW")
        || (time.size() == 1 && time.isKeyword(0, "CURRENT_TIMESTAMP", "CURRENT_DATE"));
  }

  private static boolean isCall(Tokens tokens, int argumentTokenCount, String... names) {
    return tokens.isKeyword(0, names)
        && tokens.sliceFrom(1).isParenthesized()
        && tokens.getGroup(1).size() == argumentTokenCount;
  }

  /** Returns whether the word is a character set introducer, as in {@code _latin1 x'E9'}. */
  private static boolean isLiteralPrefix(Tokens tokens, int index) {
    return index == 0
        && tokens.size() > 1
        && tokens.getToken(0).text().startsWith("_")
        && !tokens.hasType(1, Token.Type.SYMBOL)
        && (tokens.size() == 2 || tokens.hasType(2, Token.Type.STRING));
  }

  /** Accepts literals, parameters, operators, casts and a few deterministic functions. */
  private static boolean isConstant(Tokens tokens) {
    return !tokens.containsMatch(
        index ->
            tokens.isIdentifier(index)
                && !tokens.isKeyword(index, CONSTANT_WORDS)
                && !tokens.isSymbol(index - 1, ":")
                && !tokens.isKeyword(index - 1, "AS")
                && !tokens.hasType(index + 1, Token.Type.STRING)
                && !isLiteralPrefix(tokens, index));
  }
}
