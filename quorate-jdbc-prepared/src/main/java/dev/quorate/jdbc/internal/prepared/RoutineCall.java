package dev.quorate.jdbc.internal.prepared;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A statement that only calls one routine. See
 * journal/bugs/jdbc/prepared-procedure-loses-update.md.
 *
 * @param schema as in the catalog, or empty if the call has none
 * @param name as in the catalog
 * @param arguments {@link #COMPUTED_ARGUMENT} for each that is not a constant
 */
record RoutineCall(String schema, String name, List<RowStatement.Constant> arguments) {
  /**
   * The source of a routine, and the names of its input parameters before the first output
   * parameter. An unnamed one is "".
   */
  record Definition(String body, List<String> parameterNames) {
    static final Definition UNKNOWN = new Definition("", List.of());
  }

  private static final RowStatement.Constant COMPUTED_ARGUMENT =
      new RowStatement.Constant("computed ( )", 0);

  /** Matches tokens that are joined with spaces. */
  private static final Pattern CALL =
      Pattern.compile(
          "(?is)(?<prefix>(?:\\{ (?:\\? = )?)?call|select(?: \\* from)?) (?:(?<schema>\\S++) \\. )?(?<name>\\S++)"
              + "(?: \\( (?<arguments>.*)\\))?(?: as \\w++)?(?: [};])?");

  private static final Pattern CONSTANT_ARGUMENT =
      Pattern.compile(
          "(?i)(?:cast \\( )?(\\?|'[^']*+'|-?\\d++(?:\\.\\d++)?|null|true|false)(?: : : \\w++| as \\w++ \\))?");

  private static final Pattern EXCEPTION_HANDLER = Pattern.compile("(?i)\\bexception when\\b");

  /** Returns null for any other statement. */
  static @Nullable RoutineCall parseCall(String sql) {
    Matcher call = CALL.matcher(String.join(" ", RowStatement.splitTokens(sql)));
    if (sql.indexOf('\\') >= 0 || sql.contains("??") || !call.matches()) {
      return null;
    }
    List<RowStatement.Constant> arguments = new ArrayList<>();
    List<String> tokens =
        RowStatement.splitTokens(call.group("arguments") == null ? "" : call.group("arguments"));
    int parameterCount = call.group("prefix").contains("?") ? 1 : 0;
    int depth = 0;
    int startIndex = 0;
    for (int index = 0; index <= tokens.size() && !tokens.isEmpty(); index++) {
      String token = index < tokens.size() ? tokens.get(index) : ",";
      depth += token.equals("(") || token.equals("[") ? 1 : 0;
      depth -= token.equals(")") || token.equals("]") ? 1 : 0;
      if (depth < 0) {
        return null;
      } else if (depth == 0 && token.equals(",")) {
        List<String> argument = tokens.subList(startIndex, index);
        Matcher constant = CONSTANT_ARGUMENT.matcher(String.join(" ", argument));
        arguments.add(
            constant.matches()
                ? new RowStatement.Constant(constant.group(1), parameterCount + 1)
                : COMPUTED_ARGUMENT);
        parameterCount += Collections.frequency(argument, "?");
        startIndex = index + 1;
      }
    }
    return new RoutineCall(
        call.group("schema") == null ? "" : foldName(call.group("schema")),
        foldName(call.group("name")),
        arguments);
  }

  /**
   * Returns the routine's first statement with the call's arguments, or null unless it is an update
   * or an upsert. A later statement may not run, and locking its row first could deadlock. It also
   * returns null if the routine has an exception handler, which would not cover the check's query.
   */
  @Nullable BoundStatement bindFirstWrite(
      Definition definition,
      Map<Integer, DriverCall> parameters,
      Map<String, DriverCall> settings) {
    List<String> tokens = RowStatement.splitTokens(definition.body());
    if (EXCEPTION_HANDLER.matcher(String.join(" ", tokens)).find()) {
      return null;
    }
    List<String> names =
        definition.parameterNames().stream().map(RowStatement::normalizeName).toList();
    int endIndex = tokens.contains(";") ? tokens.indexOf(";") : tokens.size();
    int index = endIndex > 0 && tokens.get(0).equalsIgnoreCase("begin") ? 1 : 0;
    List<String> boundTokens = new ArrayList<>();
    Map<Integer, DriverCall> setters = new HashMap<>();
    int parameterCount = 0;
    while (index < endIndex) {
      String token = tokens.get(index);
      String next = index + 1 < endIndex ? tokens.get(index + 1) : "";
      boolean isNumbered = token.equals("$") && next.matches("\\d{1,3}");
      int argumentIndex =
          isNumbered
              ? Integer.parseInt(next) - 1
              : names.indexOf(RowStatement.normalizeName(token));
      if (token.equals("?")) {
        return null;
      } else if (argumentIndex < 0
          || argumentIndex >= Math.min(names.size(), arguments.size())
          || (index > 0 && tokens.get(index - 1).equals("."))) {
        boundTokens.add(token);
      } else {
        RowStatement.Constant argument = arguments.get(argumentIndex);
        boundTokens.add(argument.sql());
        if (argument.sql().equals("?")) {
          parameterCount++;
          DriverCall setter = parameters.get(argument.parameterIndex());
          if (setter != null) {
            setters.put(parameterCount, setter);
          }
        }
      }
      index += isNumbered ? 2 : 1;
    }
    RowStatement shape = RowStatement.parseStatement(String.join(" ", boundTokens));
    return shape == null || !shape.isUpdate()
        ? null
        : new BoundStatement(shape, setters, settings, /* filter= */ null);
  }

  private static String foldName(String name) {
    return name.startsWith("\"") || name.startsWith("`")
        ? name.replace("\"", "").replace("`", "")
        : name.toLowerCase(Locale.ROOT);
  }
}
