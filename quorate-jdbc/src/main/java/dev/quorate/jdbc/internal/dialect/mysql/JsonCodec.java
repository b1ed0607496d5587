package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.support.ParameterConverter;
import dev.quorate.protocol.LockKey;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A JSON column of MySQL, whose binary form can hold decimals, dates and times that its text does
 * not distinguish from doubles and strings. The image value is the text. If parsing that would give
 * another document, a second line lists the paths of the true strings, and the undo casts the other
 * scalars. Two further lines, which records of release 0.2 lack, list the decimals and the doubles.
 */
final class JsonCodec implements ValueCodec {
  private static final String TEXT_SQL = "CAST({} AS CHAR CHARACTER SET utf8mb4)";
  private static final String STRING_REGEX = "\"(?:[^\"\\\\]++|\\\\.)*+\"";
  private static final Pattern TOKEN = Pattern.compile(STRING_REGEX + ":?|[-+.\\w]+|[\\[\\]{},]");
  private static final Pattern UNQUOTED_PATH_KEY =
      Pattern.compile("(" + STRING_REGEX + ")|(?<=\\.)([^.\\[\"]+)");
  private static final Pattern DECIMAL = Pattern.compile("-?\\d+\\.(\\d{1,30})|-?\\d{19,65}");
  private static final Map<String, String> TEMPORAL_TYPES_BY_REGEX =
      Map.of(
          "[-\\d]{10}", "DATE", "[-\\d]{10} [:.\\d]+", "DATETIME(6)", "-?\\d+:[:.\\d]+", "TIME(6)");

  private static final int DECIMAL_LINE_INDEX = 2;
  private static final int DOUBLE_LINE_INDEX = 3;

  private final ValueCodec textCodec =
      new MysqlTextCodec(
          new SqlTemplate(
              """
              CAST(IF({} = CAST(%1$s AS JSON) AND CAST({} AS BINARY) = CAST(CAST(%1$s AS JSON) AS BINARY) AND %2$s = '', \
              %1$s, CONCAT(%1$s, CHAR(10 USING ascii), CONCAT_WS(CHAR(10 USING ascii), \
              COALESCE(JSON_SEARCH({}, 'all', '%%'), ''), %2$s, %3$s))) AS BINARY)\
              """
                  .formatted(TEXT_SQL, formatNumberList("DECIMAL"), formatNumberList("DOUBLE"))),
          "CAST(" + MysqlCodecs.UTF8_PARAMETER + " AS JSON)",
          ParameterConverter.NONE,
          "a JSON document that is not valid UTF-8",
          null);

  @Override
  public String formatSelection(String columnSql) {
    return textCodec.formatSelection(columnSql);
  }

  @Override
  public String getPlaceholder() {
    return textCodec.getPlaceholder();
  }

  /** The parameter has only the first line of an image value. */
  @Override
  public String formatExactComparison(String columnSql) {
    return "CAST(" + TEXT_SQL.replace("{}", columnSql) + " AS BINARY) = ?";
  }

  @Override
  public String formatPlaceholder(@Nullable Object value) {
    StringBuilder replacements = new StringBuilder();
    findTypedScalars(value)
        .forEach(
            (path, token) ->
                replacements.append(
                    ", _utf8mb4 x'%s', %s"
                        .formatted(
                            HexFormat.of().formatHex(path.getBytes(StandardCharsets.UTF_8)),
                            formatCast(token))));
    return replacements.isEmpty()
        ? getPlaceholder()
        : "JSON_REPLACE(" + getPlaceholder() + replacements + ")";
  }

  @Override
  public @Nullable Object readValue(ResultSet row, int columnIndex) throws SQLException {
    Object value = textCodec.readValue(row, columnIndex);
    if (findTypedScalars(value).values().stream().anyMatch(token -> formatCast(token) == null)) {
      throw new SQLFeatureNotSupportedException(
          "Quorate cannot undo a write to a row that holds a JSON document with a binary value",
          "0A000");
    } else if (value != null
        && !Collections.disjoint(
            listNumbers(value, DECIMAL_LINE_INDEX), listNumbers(value, DOUBLE_LINE_INDEX))) {
      throw new SQLFeatureNotSupportedException(
          "Quorate cannot undo a write to a row whose JSON document has one number both as a decimal and as a double",
          "0A000");
    }
    return value;
  }

  @Override
  public void bindValue(PreparedStatement statement, int parameterIndex, @Nullable Object value)
      throws SQLException {
    textCodec.bindValue(statement, parameterIndex, value == null ? null : splitLines(value)[0]);
  }

  /** Release 0.1.0 recorded a decimal as the double that equals it. */
  @Override
  public boolean matchesRecordedValue(@Nullable Object current, @Nullable Object recorded) {
    if (current == null
        || recorded == null
        || splitLines(current).length <= splitLines(recorded).length) {
      return Objects.equals(current, recorded);
    }
    return listNormalizedTokens(current).equals(listNormalizedTokens(recorded));
  }

  @Override
  public @Nullable Object convertParameter(Object parameter) {
    return null;
  }

  @Override
  public void addToLockKey(LockKey.Builder key, Object value) {
    textCodec.addToLockKey(key, value);
  }

  /** Returns the tokens that need a cast, by path. Every key of a path is quoted. */
  private static Map<String, String> findTypedScalars(@Nullable Object value) {
    if (value == null || value.toString().indexOf('\n') < 0) {
      return Map.of();
    }
    Map<String, String> tokensByPath = new LinkedHashMap<>();
    Deque<String> parentPaths = new ArrayDeque<>();
    String path = "$";
    for (String token : listTokens(splitLines(value)[0])) {
      if (token.equals("{") || token.equals("[")) {
        parentPaths.push(path);
        path += "[0]";
      } else if (token.equals("}") || token.equals("]")) {
        path = parentPaths.pop();
      } else if (token.endsWith(":")) {
        path = parentPaths.element() + "." + token.substring(0, token.length() - 1);
      } else if (token.equals(",") && path.endsWith("]")) {
        int index = Integer.parseInt(path.substring(path.lastIndexOf('[') + 1, path.length() - 1));
        path = parentPaths.element() + "[" + (index + 1) + "]";
      } else if (token.startsWith("\"") || DECIMAL.matcher(token).matches()) {
        tokensByPath.put(path, token);
      }
    }
    for (String token : listTokens(splitLines(value)[1])) {
      if (token.startsWith("\"")) {
        String stringPath = token.substring(1, token.length() - 1).replaceAll("\\\\(.)", "$1");
        tokensByPath.remove(
            UNQUOTED_PATH_KEY
                .matcher(stringPath)
                .replaceAll(key -> key.group(1) != null ? "$1" : "\"$2\""));
      }
    }
    tokensByPath.values().removeAll(listNumbers(value, DOUBLE_LINE_INDEX));
    return Map.copyOf(tokensByPath);
  }

  /**
   * Returns an expression for the text of the document's scalars of {@code jsonType}, or an empty
   * one.
   */
  private static String formatNumberList(String jsonType) {
    return """
        COALESCE((SELECT CAST(JSON_ARRAYAGG(quorate_value) AS BINARY) \
        FROM JSON_TABLE(JSON_EXTRACT({}, '$', '$**.*', '$**[*]'), '$[*]' COLUMNS (quorate_value JSON PATH '$')) AS quorate_values \
        WHERE JSON_TYPE(quorate_value) = '%s'), '')\
        """
        .formatted(jsonType);
  }

  private static Set<String> listNumbers(Object value, int lineIndex) {
    String[] lines = splitLines(value);
    return lineIndex >= lines.length
        ? Set.of()
        : listTokens(lines[lineIndex]).stream()
            .filter(DECIMAL.asMatchPredicate())
            .collect(Collectors.toSet());
  }

  /** Returns null for a binary value. */
  private static @Nullable String formatCast(String token) {
    Matcher decimal = DECIMAL.matcher(token);
    if (decimal.matches()) {
      return "CAST('%s' AS DECIMAL(65, %d))"
          .formatted(token, Objects.toString(decimal.group(1), "").length());
    }
    String text = token.substring(1, token.length() - 1);
    return TEMPORAL_TYPES_BY_REGEX.entrySet().stream()
        .filter(type -> text.matches(type.getKey()))
        .map(type -> "CAST('%s' AS %s)".formatted(text, type.getValue()))
        .findFirst()
        .orElse(null);
  }

  private static List<String> listNormalizedTokens(Object value) {
    return listTokens(splitLines(value)[0]).stream()
        .map(
            token ->
                token.matches("-?\\d.*")
                    ? new BigDecimal(token).stripTrailingZeros().toString()
                    : token)
        .toList();
  }

  private static List<String> listTokens(String json) {
    return TOKEN.matcher(json).results().map(match -> match.group()).toList();
  }

  private static String[] splitLines(Object value) {
    return value.toString().split("\n", -1);
  }
}
