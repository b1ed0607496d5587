package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.prepared.StatementEffects.Access;
import dev.quorate.jdbc.internal.prepared.StatementEffects.SettingChange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Finds the {@link StatementEffects} of SQL from its keywords and function names. It recognizes the
 * harmless cases, and reports any other as unknown. It does not look into views and triggers.
 */
final class StatementScanner {
  /** Stands for a literal or a quoted identifier. */
  private static final String QUOTED_TOKEN = "'";

  private static final Set<String> QUERY_KEYWORDS =
      splitWords("select values table with show desc describe");

  private static final Set<String> WRITE_KEYWORDS =
      splitWords("insert update delete merge replace truncate load create alter drop notify");

  private static final Set<String> CONTROL_KEYWORDS =
      splitWords(
          """
          savepoint release rollback begin start commit end abort lock unlock declare fetch move
          close get set reset use\
          """);

  private static final Set<String> SESSION_FUNCTIONS =
      splitWords(
          """
          get_lock release_lock release_all_locks pg_advisory_lock pg_advisory_lock_shared
          pg_try_advisory_lock pg_try_advisory_lock_shared pg_advisory_unlock
          pg_advisory_unlock_shared pg_advisory_unlock_all\
          """);

  private static final Set<String> LOCKING_FUNCTIONS =
      splitWords(
          """
          nextval pg_advisory_xact_lock pg_advisory_xact_lock_shared pg_try_advisory_xact_lock
          pg_try_advisory_xact_lock_shared\
          """);

  private static final Set<String> DIAGNOSTIC_FUNCTIONS =
      splitWords("row_count found_rows lastval currval");

  private static final Set<String> DIAGNOSTIC_KEYWORDS = splitWords("warnings errors diagnostics");

  /** The keywords, types and built-in functions without effects that precede a parenthesis. */
  private static final Set<String> HARMLESS_NAMES =
      splitWords(
          """
          select from where and or not in exists any all some as on using join lateral values value
          over filter group by having union intersect except distinct case when then else between
          like ilike is limit offset set row array conflict key index partition materialized
          returning match against interval rollup cube sets grouping first next zone
          char character varchar varying binary decimal numeric float datetime timestamp timestamptz
          time date bit cast convert extract coalesce nullif ifnull isnull if greatest least
          count sum min max avg stddev variance bool_and bool_or every string_agg array_agg
          group_concat percentile_cont percentile_disc row_number rank dense_rank ntile lag lead
          first_value last_value abs ceil ceiling floor round trunc truncate mod power sqrt exp ln
          log sign random rand lower upper length char_length character_length octet_length concat
          concat_ws substring substr substring_index trim ltrim rtrim btrim lpad rpad left right
          replace position locate instr strpos split_part repeat reverse format md5 sha2 hex unhex
          encode decode field find_in_set regexp_replace regexp_like starts_with now
          current_timestamp localtimestamp clock_timestamp sysdate curdate utc_timestamp date_trunc
          date_part date_add date_sub datediff timestampdiff timestampadd date_format str_to_date
          unix_timestamp from_unixtime year month day hour minute second age to_char to_date
          to_timestamp to_number make_interval uuid gen_random_uuid uuid_to_bin bin_to_uuid unnest
          generate_series cardinality array_length array_position array_to_string string_to_array
          to_json to_jsonb row_to_json json_agg jsonb_agg json_build_object jsonb_build_object
          json_build_array jsonb_build_array jsonb_set jsonb_array_elements json_object json_array
          json_arrayagg json_objectagg json_extract json_unquote json_contains json_set json_value
          to_tsvector to_tsquery plainto_tsquery ts_rank version database schema current_database
          current_schema current_setting pg_get_serial_sequence pg_backend_pid connection_id sleep
          pg_sleep\
          """);

  /** MySQL's system variables that a copy restores exactly, and that any account may set. */
  private static final Set<String> RESTORABLE_VARIABLES =
      splitWords(
          """
          time_zone sql_mode foreign_key_checks unique_checks sql_select_limit sql_safe_updates
          group_concat_max_len max_execution_time lc_time_names div_precision_increment\
          """);

  private static final Set<String> TARGET_PREFIXES =
      splitWords("low_priority high_priority delayed quick ignore into from");

  private static final Map<String, String> SETTING_NAMES_BY_KEYWORD =
      Map.of(
          "time", "timezone",
          "schema", "search_path",
          "names", "client_encoding",
          "session", "session_authorization",
          "authorization", "session_authorization",
          "xml", "xmloption");

  private final String sql;
  private final boolean isPostgresql;
  private final List<String> tokens = new ArrayList<>();

  /** For each token, its text in the original case and without quotes. */
  private final List<String> texts = new ArrayList<>();

  private final Set<String> routineNames = new HashSet<>();
  private final Set<String> writtenTables = new HashSet<>();
  private final List<SettingChange> settingChanges = new ArrayList<>();
  private int parameterCount;
  private Access access = Access.READ;
  private boolean changesSession;
  private boolean callsUnknownCode;
  private boolean readsDiagnostics;
  private int statementCount;

  private StatementScanner(String sql, boolean isPostgresql) {
    this.sql = sql;
    this.isPostgresql = isPostgresql;
  }

  static StatementEffects scanSql(String sql, boolean isPostgresql) {
    StatementScanner scanner = new StatementScanner(sql, isPostgresql);
    for (int index = 0; index < sql.length(); ) {
      index = scanner.readToken(index);
    }
    scanner.endStatement();
    return new StatementEffects(
        scanner.routineNames.isEmpty() ? scanner.access : scanner.access.selectMax(Access.UNKNOWN),
        scanner.changesSession,
        scanner.callsUnknownCode,
        scanner.readsDiagnostics,
        scanner.statementCount > 1 || scanner.callsUnknownCode,
        scanner.access,
        scanner.routineNames,
        scanner.writtenTables,
        scanner.settingChanges);
  }

  /** Returns the index after the token, comment or space at {@code index}. */
  private int readToken(int index) {
    char character = sql.charAt(index);
    if (character == '\'' || character == '"' || (character == '`' && !isPostgresql)) {
      return readQuotedToken(index, character);
    } else if (sql.startsWith("/*!", index) && !isPostgresql) {
      recordUnknownCode();
      return index + 3;
    } else if (sql.startsWith("/*", index)) {
      return skipBlockComment(index);
    } else if (startsLineComment(index)) {
      return skipLine(index);
    } else if (isWordPart(character)) {
      return readWord(index);
    } else if (character == ';') {
      endStatement();
    } else if (!Character.isWhitespace(character) && !(tokens.isEmpty() && character == '(')) {
      tokens.add(String.valueOf(character));
      texts.add("");
    }
    return index + 1;
  }

  /** Whether a backslash escapes a quote depends on the session, and so does the literal's end. */
  private int readQuotedToken(int startIndex, char quote) {
    tokens.add(QUOTED_TOKEN);
    int endIndex = sql.indexOf(quote, startIndex + 1);
    texts.add(sql.substring(startIndex + 1, Math.max(startIndex + 1, endIndex)));
    if (endIndex < 0 || sql.charAt(endIndex - 1) == '\\') {
      raiseAccess(Access.UNKNOWN);
    }
    return endIndex < 0 ? sql.length() : endIndex + 1;
  }

  private int readWord(int startIndex) {
    if (isPostgresql && sql.charAt(startIndex) == '$') {
      recordUnknownCode(); // The text of a dollar-quoted literal is then read as SQL.
    }
    int endIndex = startIndex;
    boolean isUserVariable =
        !isPostgresql
            && getToken(tokens.size() - 1).equals("@")
            && !getToken(tokens.size() - 2).equals("@");
    while (endIndex < sql.length()
        && (isWordPart(sql.charAt(endIndex)) || (isUserVariable && sql.charAt(endIndex) == '.'))) {
      endIndex++;
    }
    String text = sql.substring(startIndex, endIndex);
    texts.add(text);
    tokens.add(text.toLowerCase(Locale.ROOT));
    return endIndex;
  }

  private int skipBlockComment(int startIndex) {
    int depth = 1;
    int index = startIndex + 2;
    while (depth > 0 && index < sql.length()) {
      int change = sql.startsWith("*/", index) ? -1 : 0;
      if (isPostgresql && sql.startsWith("/*", index)) {
        change = 1;
      }
      depth += change;
      index += change == 0 ? 1 : 2;
    }
    return index;
  }

  private boolean startsLineComment(int index) {
    if (isPostgresql) {
      return sql.startsWith("--", index);
    }
    return sql.charAt(index) == '#'
        || (sql.startsWith("--", index)
            && (index + 2 == sql.length() || sql.charAt(index + 2) <= ' '));
  }

  private int skipLine(int startIndex) {
    int index = startIndex;
    while (index < sql.length()
        && sql.charAt(index) != '\n'
        && !(isPostgresql && sql.charAt(index) == '\r')) {
      index++;
    }
    return index;
  }

  private void endStatement() {
    if (tokens.isEmpty()) {
      return;
    }
    statementCount++;
    String keyword = tokens.get(0);
    boolean isQuery = QUERY_KEYWORDS.contains(keyword) || (keyword.equals("do") && !isPostgresql);
    if (WRITE_KEYWORDS.contains(keyword)) {
      raiseAccess(Access.WRITE);
      if (!isPostgresql) {
        recordWrittenTable(keyword);
      }
    } else if (CONTROL_KEYWORDS.contains(keyword)) {
      raiseAccess(Access.LOCK);
      changesSession |= isSessionCommand(keyword, getToken(1));
      if (isPostgresql && (keyword.equals("set") || keyword.equals("reset"))) {
        recordSetCommand();
      } else if (keyword.equals("set")) {
        recordSystemVariables();
      } else if (keyword.equals("use")) {
        settingChanges.add(
            new SettingChange(SettingChange.CURRENT_DATABASE, 0, /* isLocal= */ false));
      }
    } else if (!isQuery) {
      recordUnknownCode();
    }
    for (int index = 1; index < tokens.size(); index++) {
      String token = tokens.get(index);
      parameterCount += token.equals("?") ? 1 : 0;
      if (getToken(index + 1).equals("(")
          && (token.equals(QUOTED_TOKEN) || isWordPart(token.charAt(0)))) {
        inspectCall(index);
      }
      if (isQuery) {
        inspectQueryToken(index, keyword);
      }
      changesSession |= !isPostgresql && token.equals(":") && getToken(index + 1).equals("=");
      if (!isPostgresql && token.equals("@")) {
        inspectVariable(index, keyword);
      }
      readsDiagnostics |=
          ((keyword.equals("show") || keyword.equals("get")) && DIAGNOSTIC_KEYWORDS.contains(token))
              || (token.equals("warning_count") && getToken(index - 1).equals("@"));
    }
    if (changesSession) {
      raiseAccess(Access.LOCK);
    }
    tokens.clear();
    texts.clear();
  }

  /** Ignores a write of several tables, which may only read the first one. */
  private void recordWrittenTable(String keyword) {
    int index = 1;
    while (TARGET_PREFIXES.contains(getToken(index))) {
      index++;
    }
    int nameIndex = getToken(index + 1).equals(".") ? index + 2 : index;
    boolean isOnlyTarget =
        switch (keyword) {
          case "insert", "replace" -> true;
          case "delete" -> getToken(index - 1).equals("from");
          case "update" ->
              tokens.indexOf("set") == nameIndex + 1
                  || tokens.indexOf("set")
                      == nameIndex + (getToken(nameIndex + 1).equals("as") ? 3 : 2);
          default -> false;
        };
    if (isOnlyTarget && nameIndex < texts.size()) {
      String schemaPrefix = nameIndex == index ? "" : quoteText(index) + ".";
      writtenTables.add(schemaPrefix + quoteText(nameIndex));
    }
  }

  private String quoteText(int index) {
    return "`" + texts.get(index).replace("`", "``") + "`";
  }

  /** Records the assignment of a user variable. A system variable has two signs. */
  private void inspectVariable(int signIndex, String keyword) {
    String previous = getToken(signIndex - 1);
    String operator = getToken(signIndex + 2);
    int firstSignIndex = signIndex;
    while (getToken(firstSignIndex - 1).equals(",") && getToken(firstSignIndex - 3).equals("@")) {
      firstSignIndex -= 3;
    }
    boolean isAssigned =
        operator.equals(":")
            || (keyword.equals("set") && operator.equals("="))
            || (keyword.equals("select") && getToken(firstSignIndex - 1).equals("into"));
    if (isAssigned && !previous.equals("@") && signIndex + 1 < texts.size()) {
      settingChanges.add(new SettingChange(texts.get(signIndex + 1), 0, /* isLocal= */ false));
    }
  }

  /** Their names get the prefix "@", because they have one more sign than a user variable. */
  private void recordSystemVariables() {
    for (int index = 1; index < tokens.size(); index++) {
      boolean isUserVariable = getToken(index - 1).equals("@") && !getToken(index - 2).equals("@");
      if (RESTORABLE_VARIABLES.contains(tokens.get(index))
          && !isUserVariable
          && (getToken(index + 1).equals("=") || getToken(index + 1).equals(":"))) {
        settingChanges.add(new SettingChange("@" + tokens.get(index), 0, /* isLocal= */ false));
      }
    }
  }

  static boolean isSystemVariable(String settingName) {
    return settingName.startsWith("@") && RESTORABLE_VARIABLES.contains(settingName.substring(1));
  }

  private void recordSetCommand() {
    boolean isLocal = getToken(1).equals("local");
    int index = isLocal || getToken(1).equals("session") ? 2 : 1;
    if (getToken(index).equals("constraints")) {
      settingChanges.add(new SettingChange(SettingChange.CONSTRAINT_MODES, 0, /* isLocal= */ true));
    } else if (index < texts.size() && !getToken(index).equals("transaction")) {
      StringBuilder name = new StringBuilder(texts.get(index));
      for (; getToken(index + 1).equals(".") && index + 2 < texts.size(); index += 2) {
        name.append('.').append(texts.get(index + 2));
      }
      String text = name.toString().toLowerCase(Locale.ROOT);
      settingChanges.add(
          new SettingChange(SETTING_NAMES_BY_KEYWORD.getOrDefault(text, text), 0, isLocal));
    }
  }

  private void recordSetConfig(int nameIndex, boolean isLocal) {
    boolean isWholeArgument = getToken(nameIndex + 1).equals(",");
    if (isWholeArgument && getToken(nameIndex).equals(QUOTED_TOKEN)) {
      settingChanges.add(new SettingChange(texts.get(nameIndex), 0, isLocal));
    } else {
      boolean isParameter = isWholeArgument && getToken(nameIndex).equals("?");
      settingChanges.add(new SettingChange("", isParameter ? parameterCount + 1 : 0, isLocal));
    }
  }

  private boolean isSessionCommand(String keyword, String secondToken) {
    return switch (keyword) {
      case "set" ->
          !isPostgresql || !Set.of("local", "constraints", "transaction").contains(secondToken);
      case "lock" -> !isPostgresql;
      default -> keyword.equals("use") || keyword.equals("reset");
    };
  }

  private void inspectQueryToken(int index, String keyword) {
    String previous = getToken(index - 1);
    switch (tokens.get(index)) {
      case "insert", "update", "delete", "merge" -> {
        if (previous.equals("for") || previous.equals("key")) {
          raiseAccess(Access.LOCK);
        } else if (keyword.equals("with") && (previous.equals("(") || previous.equals(")"))) {
          raiseAccess(Access.WRITE);
        } else if (keyword.equals("with") && !previous.equals(".")) {
          raiseAccess(Access.UNKNOWN);
        }
      }
      case "share" -> {
        if (previous.equals("for") || previous.equals("key") || previous.equals("in")) {
          raiseAccess(Access.LOCK);
        }
      }
      case "into" -> {
        if (getToken(index + 1).equals("@")) {
          changesSession = true;
        } else {
          raiseAccess(Access.UNKNOWN);
        }
      }
      case "sql_calc_found_rows" -> raiseAccess(Access.LOCK);
      default -> {}
    }
  }

  private void inspectCall(int index) {
    String name = tokens.get(index);
    int startIndex = getToken(index - 1).equals(".") ? index - 2 : index;
    String previous = getToken(startIndex - 1);
    if (previous.equals("into") || previous.equals("as")) {
      return; // The columns of a table, or the length of a type.
    } else if (startIndex < index && !getToken(startIndex).equals("pg_catalog")) {
      recordRoutine(index);
    } else if (name.equals("pg_notify")) {
      raiseAccess(Access.WRITE);
    } else if (name.equals("set_config")) {
      raiseAccess(Access.LOCK);
      boolean isLocal = getToken(findClosingIndex(index + 1) - 1).equals("true");
      changesSession |= !isLocal;
      if (isPostgresql) {
        recordSetConfig(index + 2, isLocal);
      }
    } else if (name.equals("last_insert_id") && !getToken(index + 2).equals(")")) {
      raiseAccess(Access.LOCK);
    } else if (name.equals("last_insert_id") || DIAGNOSTIC_FUNCTIONS.contains(name)) {
      readsDiagnostics = true;
    } else if (SESSION_FUNCTIONS.contains(name)) {
      changesSession = true;
    } else if (LOCKING_FUNCTIONS.contains(name)) {
      raiseAccess(Access.LOCK);
    } else if (!HARMLESS_NAMES.contains(name)) {
      recordRoutine(index);
    }
  }

  private void recordRoutine(int nameIndex) {
    routineNames.add(texts.get(nameIndex));
    callsUnknownCode = true;
    if (!isPostgresql && getToken(nameIndex - 1).equals(".")) {
      raiseAccess(Access.UNKNOWN); // MySQL finds a function only by its schema.
    }
  }

  private int findClosingIndex(int openingIndex) {
    int depth = 0;
    for (int index = openingIndex; index < tokens.size(); index++) {
      if (tokens.get(index).equals("(")) {
        depth++;
      } else if (tokens.get(index).equals(")") && --depth == 0) {
        return index;
      }
    }
    return openingIndex;
  }

  private String getToken(int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index) : "";
  }

  private void recordUnknownCode() {
    callsUnknownCode = true;
    raiseAccess(Access.UNKNOWN);
  }

  private void raiseAccess(Access other) {
    access = access.selectMax(other);
  }

  private static boolean isWordPart(char character) {
    return Character.isLetterOrDigit(character)
        || character == '_'
        || character == '$'
        || character >= 0x80;
  }

  private static Set<String> splitWords(String words) {
    return Set.of(words.split("\\s+", -1));
  }
}
