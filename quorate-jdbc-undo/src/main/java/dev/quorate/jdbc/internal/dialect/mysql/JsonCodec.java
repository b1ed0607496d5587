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
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A JSON column of MySQL, whose binary form can hold decimals, dates and times that its text does
 * not distinguish from doubles and strings. The image value is the text. If parsing that would give
 * another document, a second line lists the paths of the true strings, and the undo casts the other
 * scalars. A third line, which records of release 0.2 lack, has the types of the numbers that need
 * a cast.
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

  private static final Pattern TYPED_NUMBER = Pattern.compile("(?:(\\w+) )?(-?\\d+(?:\\.(\\d+))?)");
  private static final Pattern NUMBER_TYPE = Pattern.compile("\"(\\d+)\": \"(\\w+)");

  /**
   * A JSON object with the type of each number that its text does not restore, or an empty text.
   * Its keys count the root, then the members of each object in pre-order, and then likewise the
   * elements of each array.
   */
  private static final String NUMBER_TYPES_SQL =
      """
      COALESCE((SELECT CAST(JSON_OBJECTAGG(quorate_ordinal, JSON_TYPE(quorate_value)) AS BINARY) \
      FROM JSON_TABLE(JSON_EXTRACT({}, '$', '$**.*', '$**[*]'), '$[*]' \
      COLUMNS (quorate_ordinal FOR ORDINALITY, quorate_value JSON PATH '$')) AS quorate_values \
      WHERE JSON_TYPE(quorate_value) = 'DECIMAL' OR (JSON_TYPE(quorate_value) LIKE '%INTEGER' \
      AND JSON_TYPE(quorate_value) <> JSON_TYPE(CAST(quorate_value AS CHAR CHARACTER SET utf8mb4)))), '')\
      """;

  private final ValueCodec textCodec =
      new MysqlTextCodec(
          new SqlTemplate(
              """
              CAST(IF({} = CAST(%1$s AS JSON) AND CAST({} AS BINARY) = CAST(CAST(%1$s AS JSON) AS BINARY) AND %2$s = '', \
              %1$s, CONCAT(%1$s, CHAR(10 USING ascii), CONCAT_WS(CHAR(10 USING ascii), \
              COALESCE(JSON_SEARCH({}, 'all', '%%'), ''), %2$s))) AS BINARY)\
              """
                  .formatted(TEXT_SQL, NUMBER_TYPES_SQL)),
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
  public String formatRemainingDifference(String columnSql, Object value) {
    return "%s <> x'%s'"
        .formatted(
            formatSelection(columnSql),
            HexFormat.of().formatHex(value.toString().getBytes(StandardCharsets.UTF_8)));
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

  /**
   * Returns the tokens that need a cast, by path; its type may precede a number. Every key of a
   * path is quoted.
   */
  private static Map<String, String> findTypedScalars(@Nullable Object value) {
    if (value == null || value.toString().indexOf('\n') < 0) {
      return Map.of();
    }
    Map<String, String> tokensByPath = new LinkedHashMap<>();
    Deque<String> parentPaths = new ArrayDeque<>();
    String path = "$";
    String[] lines = splitLines(value);
    Map<String, String> numbersByPath = new HashMap<>();
    Map<String, List<String>> membersByPath = new LinkedHashMap<>();
    Map<String, List<String>> elementsByPath = new LinkedHashMap<>();
    for (String token : listTokens(lines[0])) {
      if (!parentPaths.isEmpty() && !"]},".contains(token) && !token.endsWith(":")) {
        String parentPath = parentPaths.element();
        Objects.requireNonNull(
                membersByPath.getOrDefault(parentPath, elementsByPath.get(parentPath)))
            .add(path);
      }
      if (token.equals("{") || token.equals("[")) {
        (token.equals("{") ? membersByPath : elementsByPath).put(path, new ArrayList<>());
        parentPaths.push(path);
        path += "[0]";
      } else if (token.equals("}") || token.equals("]")) {
        path = parentPaths.pop();
      } else if (token.endsWith(":")) {
        path = parentPaths.element() + "." + token.substring(0, token.length() - 1);
      } else if (token.equals(",") && path.endsWith("]")) {
        int index = Integer.parseInt(path.substring(path.lastIndexOf('[') + 1, path.length() - 1));
        path = parentPaths.element() + "[" + (index + 1) + "]";
      } else if (token.startsWith("\"")
          || (lines.length == 2 && DECIMAL.matcher(token).matches())) {
        tokensByPath.put(path, token);
      } else {
        numbersByPath.putIfAbsent(path, token);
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
    List<String> paths = new ArrayList<>(List.of("$"));
    membersByPath.values().forEach(paths::addAll);
    elementsByPath.values().forEach(paths::addAll);
    for (Matcher type = NUMBER_TYPE.matcher(lines.length > 2 ? lines[2] : ""); type.find(); ) {
      String numberPath = paths.get(Integer.parseInt(type.group(1)) - 1);
      tokensByPath.put(numberPath, type.group(2) + " " + numbersByPath.get(numberPath));
    }
    return Map.copyOf(tokensByPath);
  }

  /** Returns null for a binary value. */
  private static @Nullable String formatCast(String token) {
    Matcher number = TYPED_NUMBER.matcher(token);
    if (number.matches()) {
      String type =
          switch (Objects.toString(number.group(1), "")) {
            case "INTEGER" -> "SIGNED";
            case "UNSIGNED" -> "UNSIGNED";
            default -> "DECIMAL(65, " + Objects.toString(number.group(3), "").length() + ")";
          };
      return "CAST('%s' AS %s)".formatted(number.group(2), type);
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
