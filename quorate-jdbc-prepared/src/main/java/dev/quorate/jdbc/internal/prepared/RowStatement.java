package dev.quorate.jdbc.internal.prepared;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A query of a table's columns, or an update that replaces their values. Names are as they were
 * written, with their quotes.
 *
 * @param columns of a query, by position: a column of {@code table}, "*", or "" for anything else.
 *     Of an update, those that get a constant
 * @param conditions the constants to which the WHERE clause limits columns. An update has none
 *     unless they are its whole condition
 * @param source null for a query, and if a second evaluation could select other rows
 * @param upsert null unless it is one. It then has no {@code columns} and no {@code conditions}
 * @param isLookup whether an empty result of this query proves that no row meets {@code conditions}
 * @param locksOtherValues whether this query's lock clause does not protect the values of {@code
 *     table}
 */
record RowStatement(
    boolean isUpdate,
    String table,
    List<String> columns,
    Map<String, Constant> conditions,
    @Nullable Source source,
    @Nullable Upsert upsert,
    boolean isLookup,
    boolean locksOtherValues) {

  /**
   * The table and the alias of an update, its condition, and the indexes of the latter's
   * parameters.
   */
  record Source(String tableSql, String conditionSql, List<Integer> parameterIndexes) {}

  /** A literal, or with {@code sql} "?" the parameter at {@code parameterIndex}. */
  record Constant(String sql, int parameterIndex) {
    /** An inserted value that is independent of the current row, but is not usable as a key. */
    static final Constant OPAQUE = new Constant("NULL", 0);
  }

  private static final Pattern START =
      Pattern.compile(
          "(?is)\\s*+(?:/\\*|SELECT\\b|UPDATE\\b|REPLACE\\b|MERGE\\b|INSERT\\b.*?\\b(?:DO|KEY)\\s++UPDATE\\b)");

  private static final Pattern TOKEN =
      Pattern.compile(
          "/\\*.*?\\*/|--[^\\n]*+|'[^']*+'|\"[^\"]*+\"|`[^`]*+`|-?\\d++(?:\\.\\d++)?|\\w++|\\S",
          Pattern.DOTALL);

  private static final Pattern NAME = Pattern.compile("[A-Za-z_]\\w*+|\"[^\"]++\"|`[^`]++`");
  private static final Pattern CONSTANT = Pattern.compile("\\?|'[^']*+'|-?\\d++(?:\\.\\d++)?");
  private static final Set<String> KEYWORD_LITERALS = Set.of("null", "true", "false");

  /** A cast to one of these does not change which integer, string or UUID a key selects. */
  private static final Set<String> KEY_TYPES =
      Set.of(
          "smallint",
          "int",
          "integer",
          "int4",
          "int8",
          "bigint",
          "text",
          "varchar",
          "uuid",
          "date");

  private static final Set<String> TRAILING_CLAUSES = Set.of("order", "limit", "fetch", "offset");
  private static final List<String> CONDITION_ENDS =
      List.of("group", "having", "window", "order", "limit", "fetch", "offset", "for", "lock");

  /** With one of these, the terms around an AND need not both hold. */
  private static final List<String> NON_CONJUNCTIVE_TOKENS =
      List.of("or", "xor", "|", "between", "case");

  private static final Set<String> LOCK_CLAUSE_STARTS =
      Set.of("for update", "for share", "for no", "for key", "lock in");

  /** The clauses after a condition that cannot remove the first row of a result. */
  private static final Pattern LOOKUP_SUFFIX =
      Pattern.compile(
          "(?:limit (?:\\?|[1-9]\\d*+) |fetch (?:first|next) (?:\\? |[1-9]\\d*+ )?rows? only )?"
              + "(?:for (?:no key )?(?:update|share) (?:of \\S++ )?(?:nowait )?)?");

  private static final Set<String> JOIN_STARTS = Set.of("join", "left", "inner", "cross");

  /** With these, a column's value need not be that of a current row. */
  private static final Set<String> EXCLUDED_TOKENS =
      Set.of("union", "intersect", "except", "rollup", "cube", "grouping", ";", "$", "#", "{");

  private static final Set<String> UNSTABLE_TOKENS =
      Set.of("select", "current", "limit", "rand", "random", "nextval", "@");

  /** Returns null for any other statement. */
  static @Nullable RowStatement parseStatement(String sql) {
    if (!START.matcher(sql).lookingAt() || sql.indexOf('\\') >= 0) {
      return null;
    }
    List<String> tokens = new ArrayList<>();
    List<Integer> offsets = new ArrayList<>();
    String text = sql.strip().replaceFirst(";$", "");
    for (Matcher matcher = TOKEN.matcher(text); matcher.find(); ) {
      String token = matcher.group();
      if (EXCLUDED_TOKENS.contains(token.toLowerCase(Locale.ROOT))) {
        return null;
      } else if (!token.startsWith("/*") && !token.startsWith("--")) {
        tokens.add(token);
        offsets.add(matcher.start());
      }
    }
    Parser parser = new Parser(text, tokens, offsets);
    return switch (parser.getKeyword(0)) {
      case "select" -> parser.parseQuery();
      case "update" -> parser.parseUpdate();
      case "insert", "replace" -> parser.parseUpsert();
      case "merge" -> parser.parseMerge();
      default -> null;
    };
  }

  /** Omits comments. */
  static List<String> splitTokens(String sql) {
    return TOKEN
        .matcher(sql)
        .results()
        .map(MatchResult::group)
        .filter(token -> !token.startsWith("/*") && !token.startsWith("--"))
        .toList();
  }

  /** Returns an update whose whole condition is {@code conditions}. */
  static RowStatement createUpdate(
      String table, List<String> columns, Map<String, Constant> conditions) {
    return new RowStatement(
        /* isUpdate= */ true,
        table,
        columns,
        conditions,
        /* source= */ null,
        /* upsert= */ null,
        /* isLookup= */ false,
        /* locksOtherValues= */ false);
  }

  static RowStatement createUpsert(String table, Upsert upsert) {
    return new RowStatement(
        /* isUpdate= */ true,
        table,
        List.of(),
        Map.of(),
        /* source= */ null,
        upsert,
        /* isLookup= */ false,
        /* locksOtherValues= */ false);
  }

  /** Returns the form in which two spellings of a name are equal. */
  static String normalizeName(String name) {
    return name.replace("\"", "").replace("`", "").toLowerCase(Locale.ROOT);
  }

  private record Parser(String text, List<String> tokens, List<Integer> offsets) {
    @Nullable RowStatement parseQuery() {
      int fromIndex = findToken("from", 1, tokens.size());
      int tableEnd = findTableEnd(fromIndex + 1);
      if (tableEnd < 0) {
        return null;
      }
      int aliasIndex = getKeyword(tableEnd).equals("as") ? tableEnd + 1 : tableEnd;
      boolean hasAlias = isName(aliasIndex) && !endsTable(aliasIndex) && !startsJoin(aliasIndex);
      String qualifier =
          joinNames(hasAlias ? aliasIndex : fromIndex + 1, hasAlias ? aliasIndex + 1 : tableEnd);
      int nextIndex = hasAlias ? aliasIndex + 1 : tableEnd;
      boolean isAlone = endsTable(nextIndex);
      if (!isAlone && !startsJoin(nextIndex)) {
        return null;
      }
      List<String> columns = new ArrayList<>();
      for (int index = 1; index < fromIndex; ) {
        int endIndex = findToken(",", index, fromIndex);
        int nameIndex = findColumn(index, qualifier, isAlone);
        if (getKeyword(endIndex - 1).equals("*")) {
          return fromIndex == endIndex && index == 1 && nameIndex == endIndex - 1
              ? createQuery(fromIndex, tableEnd, List.of("*"), qualifier, isAlone)
              : null;
        }
        boolean isColumn =
            isName(nameIndex)
                && (nameIndex == endIndex - 1
                    || (nameIndex == endIndex - 2 && isAlias(nameIndex + 1))
                    || (nameIndex == endIndex - 3 && getKeyword(nameIndex + 1).equals("as")));
        columns.add(isColumn ? tokens.get(nameIndex) : "");
        index = endIndex + 1;
      }
      return createQuery(fromIndex, tableEnd, columns, qualifier, isAlone);
    }

    private RowStatement createQuery(
        int fromIndex, int tableEnd, List<String> columns, String qualifier, boolean isAlone) {
      int whereIndex = findToken("where", tableEnd, tokens.size());
      int endIndex = tokens.size();
      for (String keyword : CONDITION_ENDS) {
        endIndex = findToken(keyword, whereIndex, endIndex);
      }
      Map<String, Constant> conditions = new LinkedHashMap<>();
      boolean isComplete =
          collectEqualities(whereIndex + 1, endIndex, qualifier, isAlone, conditions);
      StringBuilder suffix = new StringBuilder();
      for (int index = endIndex; index < tokens.size(); index++) {
        suffix.append(getKeyword(index)).append(' ');
      }
      // A second equality of one column replaces the first in conditions.
      boolean isLookup =
          isComplete
              && isAlone
              && conditions.size() == Collections.frequency(tokens, "=")
              && !columns.contains("")
              && LOOKUP_SUFFIX.matcher(suffix).matches();
      return new RowStatement(
          /* isUpdate= */ false,
          String.join("", tokens.subList(fromIndex + 1, tableEnd)),
          columns,
          conditions,
          /* source= */ null,
          /* upsert= */ null,
          isLookup,
          locksOtherValues(tableEnd, qualifier));
    }

    /** {@code FOR KEY SHARE} protects only keys, and a clause with {@code OF} only those tables. */
    private boolean locksOtherValues(int tableEnd, String qualifier) {
      int forIndex = findToken("for", tableEnd, tokens.size());
      if (forIndex == tokens.size()) {
        return false;
      }
      List<String> names = tokens.stream().map(RowStatement::normalizeName).toList();
      int ofIndex = findToken("of", forIndex, tokens.size());
      long tableCount =
          IntStream.range(0, names.size())
              .filter(index -> names.get(index).equals(names.get(tableEnd - 1)))
              .filter(index -> !getKeyword(index + 1).equals("."))
              .count();
      String alias = qualifier.substring(qualifier.lastIndexOf('.') + 1);
      return Collections.frequency(names, "for") == 1
          && (getKeyword(forIndex + 1).equals("key")
              || (ofIndex < tokens.size()
                  && tableCount == 1
                  && !names.subList(ofIndex, names.size()).contains(alias)));
    }

    /** Has no columns if it adds to one or compares a version, which the database protects. */
    @Nullable RowStatement parseUpdate() {
      int tableEnd = findTableEnd(1);
      int setIndex = findToken("set", 1, tokens.size());
      int aliasIndex = getKeyword(tableEnd).equals("as") ? tableEnd + 1 : tableEnd;
      boolean hasAlias = setIndex == aliasIndex + 1 && isName(aliasIndex);
      if (tableEnd < 0
          || (setIndex != tableEnd && !hasAlias)
          || setIndex == tokens.size()
          || Set.of("only", "ignore", "low_priority").contains(getKeyword(1))) {
        return null;
      }
      int clauseEnd = findToken("returning", setIndex, tokens.size());
      int whereIndex = findToken("where", setIndex, clauseEnd);
      String qualifier = joinNames(hasAlias ? aliasIndex : 1, setIndex);
      Map<String, Constant> conditions = new LinkedHashMap<>();
      int conditionEnd = findToken("limit", whereIndex, findToken("order", whereIndex, clauseEnd));
      if (!collectEqualities(
          whereIndex + 1, conditionEnd, qualifier, /* isAlone= */ true, conditions)) {
        conditions.clear();
      }
      if (findToken("from", setIndex, whereIndex) < whereIndex) {
        return null;
      }
      Map<String, Integer> mentionCounts = new HashMap<>();
      for (int index = setIndex + 1; index < clauseEnd; index++) {
        if (!getKeyword(index + 1).equals(".")) {
          mentionCounts.merge(normalizeName(tokens.get(index)), 1, Integer::sum);
        }
      }
      List<String> columns = new ArrayList<>();
      for (int index = setIndex + 1; index < whereIndex; ) {
        int endIndex = findToken(",", index, whereIndex);
        index = findColumn(index, qualifier, /* isAlone= */ true);
        if (!isName(index) || !getKeyword(index + 1).equals("=")) {
          return null;
        } else if (mentionCounts.getOrDefault(normalizeName(tokens.get(index)), 0) > 1) {
          columns.clear();
          break;
        } else if (isReplacement(index + 2, endIndex)) {
          columns.add(tokens.get(index));
        }
        index = endIndex + 1;
      }
      return new RowStatement(
          /* isUpdate= */ true,
          String.join("", tokens.subList(1, tableEnd)),
          columns,
          conditions,
          parseSource(setIndex, whereIndex, clauseEnd),
          /* upsert= */ null,
          /* isLookup= */ false,
          /* locksOtherValues= */ false);
    }

    /**
     * Returns null unless it inserts a {@code VALUES} list, and replaces a column on a conflict.
     */
    @Nullable RowStatement parseUpsert() {
      int tableEnd = findTableEnd(2);
      if (!getKeyword(1).equals("into") || tableEnd < 0 || text.contains("??")) {
        return null;
      }
      int index = getKeyword(tableEnd).equals("as") ? tableEnd + 2 : tableEnd;
      List<String> insertedColumns = parseNameList(index);
      index += insertedColumns.isEmpty() ? 0 : 2 * insertedColumns.size() + 1;
      if (!getKeyword(index).equals("values") && !getKeyword(index).equals("value")) {
        return null;
      }
      List<Map<Integer, Constant>> rows = new ArrayList<>();
      index = collectInsertedRows(index, rows);
      String rowAlias = "excluded";
      if (getKeyword(index).equals("as")) {
        rowAlias = normalizeName(getKeyword(index + 1));
        index += 2;
      }
      List<String> conflictKey = List.of();
      Map<String, String> sourcesByColumn = Map.of();
      if (hasKeywords(index, "on", "duplicate", "key", "update")) {
        sourcesByColumn = parseConflictAssignments(index + 4, tokens.size(), rowAlias, conflictKey);
      } else if (hasKeywords(index, "on", "conflict")) {
        conflictKey = parseNameList(index + 2);
        index += 2 * conflictKey.size() + 3;
        index += hasKeywords(index - 1, "on", "constraint") ? 2 : 0;
        if (hasKeywords(index, "do", "update", "set")) {
          sourcesByColumn =
              parseConflictAssignments(index + 3, tokens.size(), rowAlias, conflictKey);
        }
      }
      return sourcesByColumn.isEmpty() && !getKeyword(0).equals("replace")
          ? null
          : createUpsert(
              String.join("", tokens.subList(2, tableEnd)),
              new Upsert(insertedColumns, rows, conflictKey, sourcesByColumn));
    }

    /**
     * Returns the equivalent upsert, or null unless the source has only constant rows, the join has
     * only equalities, and each matched row is updated or deleted.
     */
    @Nullable RowStatement parseMerge() {
      int tableEnd = findTableEnd(2);
      int usingIndex = findToken("using", 2, tokens.size());
      if (tableEnd < 0
          || getKeyword(2).equals("only")
          || !hasKeywords(usingIndex, "using", "(")
          || text.contains("??")) {
        return null;
      }
      int sourceEnd = findClosingIndex(usingIndex + 1);
      int aliasIndex = getKeyword(sourceEnd + 1).equals("as") ? sourceEnd + 2 : sourceEnd + 1;
      List<String> sourceColumns = new ArrayList<>(parseNameList(aliasIndex + 1));
      List<Map<Integer, Constant>> sourceRows = new ArrayList<>();
      if (getKeyword(usingIndex + 2).equals("select") && sourceColumns.isEmpty()) {
        collectSelectedRow(usingIndex + 3, sourceEnd, sourceColumns, sourceRows);
      } else if (!getKeyword(usingIndex + 2).equals("values")
          || collectInsertedRows(usingIndex + 2, sourceRows) != sourceEnd) {
        return null;
      }
      String rowAlias = normalizeName(getKeyword(aliasIndex));
      int onIndex = findToken("on", aliasIndex, tokens.size());
      int whenIndex = findToken("when", onIndex, tokens.size());
      String qualifier = joinNames(usingIndex == tableEnd ? 2 : usingIndex - 1, usingIndex);
      Map<String, String> sourcesByKey = new LinkedHashMap<>();
      Map<String, Constant> constantsByKey = new LinkedHashMap<>();
      int conditionStart = isEnclosed(onIndex + 1, whenIndex) ? onIndex + 2 : onIndex + 1;
      int conditionEnd = isEnclosed(onIndex + 1, whenIndex) ? whenIndex - 1 : whenIndex;
      for (int index = conditionStart; index < conditionEnd; ) {
        int termEnd = findToken("and", index, conditionEnd);
        int equalsIndex = findToken("=", index, termEnd);
        boolean isSourceFirst = equalsIndex == index + 3 && isInsertedValue(index + 2, rowAlias);
        int sourceIndex = isSourceFirst ? index + 2 : equalsIndex + 3;
        int nameIndex =
            findColumn(isSourceFirst ? equalsIndex + 1 : index, qualifier, /* isAlone= */ true);
        if (isName(nameIndex)
            && nameIndex == (isSourceFirst ? termEnd : equalsIndex) - 1
            && (isSourceFirst
                || (sourceIndex == termEnd - 1 && isInsertedValue(sourceIndex, rowAlias)))) {
          sourcesByKey.put(tokens.get(nameIndex), tokens.get(sourceIndex));
        } else if (!collectEqualities(
            index, termEnd, qualifier, /* isAlone= */ true, constantsByKey)) {
          return null;
        }
        index = termEnd + 1;
      }
      int setIndex = findMatchedUpdate(whenIndex);
      List<String> key = new ArrayList<>(sourcesByKey.keySet());
      key.addAll(constantsByKey.keySet());
      Map<String, String> sourcesByColumn =
          setIndex < 0 || key.isEmpty()
              ? Map.of()
              : parseConflictAssignments(
                  setIndex + 1, findToken("when", setIndex, tokens.size()), rowAlias, key);
      return sourcesByColumn.isEmpty()
          ? null
          : createUpsert(
              String.join("", tokens.subList(2, tableEnd)),
              new Upsert(sourceColumns, sourceRows, List.of(), sourcesByColumn)
                  .replaceKey(sourcesByKey, constantsByKey));
    }

    /** Returns the index of the {@code SET} that follows {@code WHEN MATCHED THEN}, or -1. */
    private int findMatchedUpdate(int firstWhenIndex) {
      for (int index = firstWhenIndex; index < tokens.size(); ) {
        int endIndex = findToken("when", index + 1, tokens.size());
        if (hasKeywords(index, "when", "matched", "then", "update", "set")) {
          return index + 4;
        } else if (!hasKeywords(index, "when", "not", "matched")
            && !(hasKeywords(index, "when", "matched", "and")
                && hasKeywords(endIndex - 2, "then", "delete"))) {
          return -1;
        }
        index = endIndex;
      }
      return -1;
    }

    /** Adds the row of a select list, unless a clause follows it. */
    private void collectSelectedRow(
        int startIndex, int endIndex, List<String> columns, List<Map<Integer, Constant>> rows) {
      for (String keyword : List.of("from", "where", "having", "limit", "offset", "fetch")) {
        if (findToken(keyword, startIndex, endIndex) < endIndex) {
          return;
        }
      }
      Map<Integer, Constant> row = new HashMap<>();
      for (int index = startIndex; index < endIndex; ) {
        int nameIndex = findToken(",", index, endIndex) - 1;
        int valueEnd = getKeyword(nameIndex - 1).equals("as") ? nameIndex - 1 : nameIndex;
        int constantIndex = findKeyConstant(index, valueEnd);
        if (constantIndex >= 0) {
          int parameterCount = Collections.frequency(tokens.subList(0, index), "?");
          row.put(columns.size(), new Constant(tokens.get(constantIndex), parameterCount + 1));
        } else if (isReplacement(index, valueEnd)) {
          row.put(columns.size(), Constant.OPAQUE);
        }
        columns.add(tokens.get(nameIndex));
        index = nameIndex + 2;
      }
      rows.add(row);
    }

    /**
     * Adds the constants of each row after {@code valuesIndex}. Returns the index after the last.
     */
    private int collectInsertedRows(int valuesIndex, List<Map<Integer, Constant>> rows) {
      int index = valuesIndex;
      int parameterCount = 0;
      while ((index == valuesIndex || getKeyword(index).equals(","))
          && getKeyword(index + 1).equals("(")) {
        Map<Integer, Constant> row = new HashMap<>();
        index += 2;
        int rowEnd = findClosingIndex(index - 1);
        for (int columnIndex = 0; index <= rowEnd; columnIndex++) {
          int endIndex = findToken(",", index, rowEnd);
          int constantIndex = findKeyConstant(index, endIndex);
          if (constantIndex >= 0) {
            row.put(columnIndex, new Constant(tokens.get(constantIndex), parameterCount + 1));
          } else if (isReplacement(index, endIndex)) {
            row.put(columnIndex, Constant.OPAQUE);
          }
          parameterCount += Collections.frequency(tokens.subList(index, endIndex), "?");
          index = endIndex + 1;
        }
        rows.add(row);
      }
      return index;
    }

    /** Returns {@link Upsert#sourcesByColumn}, or nothing if it adds or compares a version. */
    private Map<String, String> parseConflictAssignments(
        int startIndex, int maxEndIndex, String rowAlias, List<String> conflictKey) {
      int clauseEnd = findToken("returning", startIndex, maxEndIndex);
      int whereIndex = findToken("where", startIndex, clauseEnd);
      Map<String, Integer> mentionCounts = new HashMap<>();
      for (int index = startIndex; index < clauseEnd; index++) {
        if (!getKeyword(index + 1).equals(".") && !isInsertedValue(index, rowAlias)) {
          mentionCounts.merge(normalizeName(tokens.get(index)), 1, Integer::sum);
        }
      }
      // jOOQ assigns the key, and repeats it in the condition.
      conflictKey.forEach(column -> mentionCounts.remove(normalizeName(column)));
      Map<String, String> sourcesByColumn = new LinkedHashMap<>();
      for (int index = startIndex; index < whereIndex; ) {
        int endIndex = findToken(",", index, whereIndex);
        while (getKeyword(index + 1).equals(".")) {
          index += 2;
        }
        int sourceIndex = index + 4;
        if (!isName(index)
            || !getKeyword(index + 1).equals("=")
            || mentionCounts.getOrDefault(normalizeName(tokens.get(index)), 0) > 1) {
          return Map.of();
        } else if (isReplacement(index + 2, endIndex)) {
          sourcesByColumn.put(tokens.get(index), "");
        } else if (isName(sourceIndex)
            && isInsertedValue(sourceIndex, rowAlias)
            && endIndex == sourceIndex + (getKeyword(sourceIndex - 1).equals("(") ? 2 : 1)) {
          sourcesByColumn.put(tokens.get(index), tokens.get(sourceIndex));
        }
        index = endIndex + 1;
      }
      return Map.copyOf(sourcesByColumn);
    }

    private boolean isInsertedValue(int nameIndex, String rowAlias) {
      return hasKeywords(nameIndex - 2, "values", "(")
          || (getKeyword(nameIndex - 1).equals(".")
              && normalizeName(getKeyword(nameIndex - 2)).equals(rowAlias));
    }

    /** Returns nothing unless {@code openingIndex} starts a list of names in parentheses. */
    private List<String> parseNameList(int openingIndex) {
      List<String> names = new ArrayList<>();
      int index = openingIndex;
      while (getKeyword(index).equals(names.isEmpty() ? "(" : ",") && isName(index + 1)) {
        names.add(tokens.get(index + 1));
        index += 2;
      }
      return getKeyword(index).equals(")") ? List.copyOf(names) : List.of();
    }

    private int findClosingIndex(int openingIndex) {
      int depth = 0;
      for (int index = openingIndex; index < tokens.size(); index++) {
        depth += getKeyword(index).equals("(") ? 1 : 0;
        depth -= getKeyword(index).equals(")") ? 1 : 0;
        if (depth == 0) {
          return index;
        }
      }
      return tokens.size();
    }

    /** Returns the index of the range's constant, which may have a cast to a key's type, or -1. */
    private int findKeyConstant(int startIndex, int endIndex) {
      boolean hasLength = hasKeywords(startIndex + 4, "varchar", "(");
      if (endIndex == startIndex + (hasLength ? 9 : 6)
          && hasKeywords(startIndex, "cast", "(")
          && isConstant(startIndex + 2)
          && KEY_TYPES.contains(getKeyword(startIndex + 4))) {
        return startIndex + 2;
      }
      boolean hasCast =
          hasKeywords(startIndex + 1, ":", ":") && KEY_TYPES.contains(getKeyword(startIndex + 3));
      return isConstant(startIndex) && endIndex == startIndex + (hasCast ? 4 : 1) ? startIndex : -1;
    }

    private boolean hasKeywords(int startIndex, String... keywords) {
      return IntStream.range(0, keywords.length)
          .allMatch(offset -> getKeyword(startIndex + offset).equals(keywords[offset]));
    }

    private @Nullable Source parseSource(int setIndex, int whereIndex, int endIndex) {
      List<Integer> parameterIndexes = new ArrayList<>();
      int parameterCount = 0;
      int conditionEnd = findToken("order", whereIndex, endIndex);
      for (int index = setIndex; index < endIndex; index++) {
        String token = getKeyword(index);
        // pgJDBC reads "??" as an operator.
        if (UNSTABLE_TOKENS.contains(token) || (token + getKeyword(index + 1)).equals("??")) {
          return null;
        } else if (token.equals("?")) {
          parameterCount++;
          if (index > whereIndex && index < conditionEnd) {
            parameterIndexes.add(parameterCount);
          }
        }
      }
      String conditionSql =
          whereIndex + 1 < conditionEnd ? formatRange(whereIndex + 1, conditionEnd) : "TRUE";
      return new Source(formatRange(1, setIndex), conditionSql, parameterIndexes);
    }

    private String formatRange(int startIndex, int endIndex) {
      return text.substring(
          offsets.get(startIndex), offsets.get(endIndex - 1) + tokens.get(endIndex - 1).length());
    }

    /** Adds the equalities that the range implies. Returns whether it has no other term. */
    private boolean collectEqualities(
        int startIndex,
        int endIndex,
        String qualifier,
        boolean isAlone,
        Map<String, Constant> conditions) {
      // pgJDBC reads "??" as an operator, which would shift the indexes of parameters.
      if (startIndex >= endIndex
          || text.contains("??")
          || NON_CONJUNCTIVE_TOKENS.stream()
              .anyMatch(token -> findToken(token, startIndex, endIndex) < endIndex)) {
        return false;
      }
      boolean isComplete = true;
      for (int index = startIndex; index < endIndex; ) {
        int termEnd = findToken("and", index, endIndex);
        int nameIndex = findColumn(index, qualifier, isAlone);
        int constantIndex = findKeyConstant(nameIndex + 2, termEnd);
        if (isEnclosed(index, termEnd)
            && !Set.of("select", "with").contains(getKeyword(index + 1))) {
          isComplete &= collectEqualities(index + 1, termEnd - 1, qualifier, isAlone, conditions);
        } else if (isName(nameIndex)
            && getKeyword(nameIndex + 1).equals("=")
            && constantIndex >= 0) {
          // A query of the check would lack the cast.
          isComplete &= termEnd == nameIndex + 3;
          long parameterCount = tokens.subList(0, index).stream().filter("?"::equals).count();
          conditions.put(
              tokens.get(nameIndex),
              new Constant(tokens.get(constantIndex), (int) parameterCount + 1));
        } else {
          isComplete = false;
        }
        index = termEnd + 1;
      }
      return isComplete;
    }

    /** Returns whether one pair of parentheses encloses the whole range. */
    private boolean isEnclosed(int startIndex, int endIndex) {
      return getKeyword(startIndex).equals("(") && findClosingIndex(startIndex) == endIndex - 1;
    }

    /**
     * Returns the index after the table's qualifier, or -1 if the column may be another table's.
     */
    private int findColumn(int index, String qualifier, boolean isAlone) {
      int nameIndex = index;
      while (getKeyword(nameIndex + 1).equals(".")) {
        nameIndex += 2;
      }
      if (nameIndex == index) {
        return isAlone ? index : -1;
      }
      String prefix = joinNames(index, nameIndex - 1);
      boolean isOwnColumn =
          prefix.equals(qualifier)
              || qualifier.endsWith("." + prefix)
              || (isAlone && prefix.endsWith("." + qualifier));
      return isOwnColumn ? nameIndex : -1;
    }

    private String joinNames(int startIndex, int endIndex) {
      return normalizeName(String.join("", tokens.subList(startIndex, endIndex)));
    }

    private int findTableEnd(int index) {
      int lastIndex = getKeyword(index + 1).equals(".") ? index + 2 : index;
      return isName(index) && isName(lastIndex) ? lastIndex + 1 : -1;
    }

    /** Returns the first index of {@code keyword} outside parentheses, or else {@code endIndex}. */
    private int findToken(String keyword, int startIndex, int endIndex) {
      int depth = 0;
      for (int index = startIndex; index < endIndex; index++) {
        switch (getKeyword(index)) {
          case "(", "[" -> depth++;
          case ")", "]" -> depth--;
          default -> {
            if (depth == 0 && getKeyword(index).equals(keyword)) {
              return index;
            }
          }
        }
      }
      return endIndex;
    }

    private boolean endsTable(int index) {
      String keyword = getKeyword(index);
      return keyword.isEmpty()
          || keyword.equals("where")
          || TRAILING_CLAUSES.contains(keyword)
          || LOCK_CLAUSE_STARTS.contains(keyword + " " + getKeyword(index + 1));
    }

    private boolean startsJoin(int index) {
      return JOIN_STARTS.contains(getKeyword(index));
    }

    /** Returns whether the range is a constant, with or without a cast. */
    private boolean isReplacement(int startIndex, int endIndex) {
      if (getKeyword(startIndex).equals("cast")) {
        return isConstant(startIndex + 2)
            && getKeyword(startIndex + 3).equals("as")
            && isEnclosed(startIndex + 1, endIndex);
      }
      return (isConstant(startIndex) || KEYWORD_LITERALS.contains(getKeyword(startIndex)))
          && (endIndex == startIndex + 1
              || (endIndex == startIndex + 4 && getKeyword(startIndex + 1).equals(":")));
    }

    private boolean isAlias(int index) {
      return isName(index) && !Set.of("isnull", "notnull").contains(getKeyword(index));
    }

    private boolean isName(int index) {
      return NAME.matcher(getKeyword(index)).matches();
    }

    private boolean isConstant(int index) {
      return CONSTANT.matcher(getKeyword(index)).matches();
    }

    String getKeyword(int index) {
      return index >= 0 && index < tokens.size() ? tokens.get(index).toLowerCase(Locale.ROOT) : "";
    }
  }
}
