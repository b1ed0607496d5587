package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.TablePolicy;
import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.DynamicSql;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.internal.sql.SetList;
import dev.quorate.jdbc.internal.sql.SqlEffects;
import dev.quorate.jdbc.internal.undo.Counters;
import dev.quorate.jdbc.internal.undo.Versions;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds an assignment of a reservable column in SQL that runs as written, where the wrapper can
 * neither check the bounds nor increment the version.
 */
final class UncapturedCounterCheck {
  private final NameResolver resolver;
  private final String sql;
  private final RelationName targetName;
  private final Set<TableName> visitedTables = new HashSet<>();

  private UncapturedCounterCheck(NameResolver resolver, String sql, RelationName targetName) {
    this.resolver = resolver;
    this.sql = sql;
    this.targetName = targetName;
  }

  /**
   * Returns why {@code sql}, which writes the table or view {@code table} as {@code name}, must not
   * run; or null.
   */
  static @Nullable String findRefusal(
      NameResolver resolver, String sql, RelationName name, Table table) throws SQLException {
    return new UncapturedCounterCheck(resolver, sql, name).inspectTable(table, List.of());
  }

  /** Returns why code that composes its statements from {@code sql} must not run; or null. */
  static @Nullable String findDynamicRefusal(
      NameResolver resolver, DynamicSql sql, List<String> schemas) throws SQLException {
    for (String declaredName : resolver.schema().listCounterTables()) {
      if (!sql.mayUpdateTable(removeSchema(declaredName))) {
        continue;
      }
      for (Table table : resolveDeclaredTables(resolver, declaredName, schemas)) {
        String refusal = table.isLocalOnly() ? null : inspectDynamicSql(sql, table);
        if (refusal != null) {
          return refusal;
        }
      }
    }
    return null;
  }

  /** Returns whether a table of that name has a reservable column, without loading it. */
  static boolean isCounterTable(NameResolver resolver, RelationName name) {
    return resolver.schema().listCounterTables().stream()
        .anyMatch(declaredName -> removeSchema(declaredName).equalsIgnoreCase(name.name().text()));
  }

  private static String removeSchema(String declaredName) {
    return declaredName.substring(declaredName.lastIndexOf('.') + 1);
  }

  /** A declaration ignores the case, so the name may be quoted or not. */
  private static Set<Table> resolveDeclaredTables(
      NameResolver resolver, String declaredName, List<String> schemas) throws SQLException {
    int dotIndex = declaredName.lastIndexOf('.');
    Set<Table> tables = new LinkedHashSet<>();
    for (boolean isQuoted : List.of(false, true)) {
      Identifier schema =
          dotIndex < 0 ? null : new Identifier(declaredName.substring(0, dotIndex), isQuoted);
      Identifier name = new Identifier(removeSchema(declaredName), isQuoted);
      tables.addAll(resolver.resolveTables(new RelationName(schema, name), schemas));
    }
    return tables;
  }

  private static @Nullable String inspectDynamicSql(DynamicSql sql, Table table) {
    int versionIndex = Versions.findOwnColumn(table);
    boolean omitsVersion =
        table.getPolicy().version() != null
            && (versionIndex < 0 || !sql.assignsColumn(table.getColumn(versionIndex).name()));
    for (Map.Entry<Integer, BigDecimal> bound : table.getPolicy().checkedBounds().entrySet()) {
      int columnIndex = bound.getKey();
      for (String value :
          sql.listAssignedValues(table.getName().name(), table.getColumn(columnIndex).name())) {
        boolean keepsBounds =
            !hasUpperBound(table, columnIndex)
                && (hasCheck(table, columnIndex, bound.getValue())
                    || (!value.isEmpty()
                        && new BigDecimal(value).compareTo(bound.getValue()) >= 0));
        String refusal =
            describeRefusal(table, columnIndex, keepsBounds, omitsVersion && value.isEmpty());
        if (refusal != null) {
          return refusal;
        }
      }
    }
    return null;
  }

  /** {@code sql} writes {@code table} through the views whose definitions are {@code viewTexts}. */
  private @Nullable String inspectTable(Table table, List<String> viewTexts) throws SQLException {
    if (!visitedTables.add(table.getName()) || table.isLocalOnly()) {
      return null;
    }
    for (Map.Entry<Integer, BigDecimal> bound : table.getPolicy().checkedBounds().entrySet()) {
      String refusal = inspectColumn(table, bound.getKey(), bound.getValue(), viewTexts);
      if (refusal != null) {
        return refusal;
      }
    }
    for (SqlBody source : table.getMetadata().readDefinition().sources()) {
      SqlEffects effects = SqlEffects.findStaticEffects(source, resolver.dialect().getSyntax());
      for (RelationName name :
          effects == null ? List.<RelationName>of() : effects.readRelations()) {
        for (Table base : resolver.resolveTables(name, source.schemas())) {
          String refusal =
              inspectTable(
                  base,
                  Stream.concat(viewTexts.stream(), Stream.ofNullable(source.text())).toList());
          if (refusal != null) {
            return refusal;
          }
        }
      }
    }
    return null;
  }

  private @Nullable String inspectColumn(
      Table table, int columnIndex, BigDecimal lowerBound, List<String> viewTexts)
      throws SQLException {
    for (SetList list : SetList.findLists(sql, resolver.dialect().getSyntax())) {
      if (list.targetNames().stream().noneMatch(targetName.name().text()::equalsIgnoreCase)) {
        continue;
      }
      for (Assignment assignment : list.assignments()) {
        int assignedIndex = table.findColumn(assignment.column().name());
        if (assignedIndex != columnIndex
            && (assignedIndex >= 0
                || !mayBeRenamed(table.getColumn(columnIndex).name(), assignment, viewTexts))) {
          continue;
        }
        String refusal =
            describeRefusal(
                table,
                columnIndex,
                keepsBounds(table, columnIndex, lowerBound, assignment),
                omitsVersion(table, list, assignment));
        if (refusal != null) {
          return refusal;
        }
      }
    }
    return null;
  }

  private static @Nullable String describeRefusal(
      Table table, int columnIndex, boolean keepsBounds, boolean omitsVersion) {
    if (keepsBounds && !omitsVersion) {
      return null;
    }
    return "a statement that it cannot capture and that may assign the reservable column %s.%s, because it could not %s"
        .formatted(
            table,
            table.getColumn(columnIndex).name(),
            keepsBounds
                ? "increment the row's version. Use an UPDATE of the table itself, or assign the version too"
                : "check its bounds. Use an UPDATE of the table itself, or, without an upper bound, add a CHECK constraint with the lower bound");
  }

  /**
   * Returns whether a view can give the column {@code counterName} the assigned name. A definition
   * has an updatable column of a view as a plain reference with an optional alias.
   */
  private static boolean mayBeRenamed(
      String counterName, Assignment assignment, List<String> viewTexts) {
    if (viewTexts.isEmpty()) {
      return false;
    }
    String text = viewTexts.get(viewTexts.size() - 1).replaceAll("[`\"]", "");
    String counter = "\\b" + Pattern.quote(counterName) + "\\s*";
    String assigned = "\\b" + Pattern.quote(assignment.column().name().text()) + "\\b";
    boolean isOtherColumn =
        viewTexts.size() == 1
            && hasMatch(text, assigned)
            && !hasMatch(text, counter + "AS\\s+" + assigned);
    return !isOtherColumn && hasMatch(text, counter + "(,|AS\\b|FROM\\b)");
  }

  private static boolean hasMatch(String text, String regex) {
    return Pattern.compile(regex, Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CHARACTER_CLASS)
        .matcher(text)
        .find();
  }

  private static boolean keepsBounds(
      Table table, int columnIndex, BigDecimal lowerBound, Assignment assignment) {
    if (hasUpperBound(table, columnIndex)) {
      return false;
    } else if (hasCheck(table, columnIndex, lowerBound)) {
      return true;
    } else if (assignment.value() instanceof Operand.Delta delta) {
      return !delta.isSubtraction()
          && delta.column().name().equals(assignment.column().name())
          && isAtLeast(delta.amount(), BigDecimal.ZERO);
    }
    return isAtLeast(assignment.value(), lowerBound);
  }

  private static boolean hasUpperBound(Table table, int columnIndex) {
    return table.getPolicy().upperBounds().stream()
        .anyMatch(bound -> bound.counterIndex() == columnIndex);
  }

  private static boolean hasCheck(Table table, int columnIndex, BigDecimal lowerBound) {
    BigDecimal checkMinimum =
        TablePolicy.findCheckMinimum(table.getMetadata(), table.getColumn(columnIndex));
    return checkMinimum != null && checkMinimum.compareTo(lowerBound) >= 0;
  }

  private static boolean isAtLeast(Operand operand, BigDecimal minimum) {
    BigDecimal value =
        operand instanceof Operand.Literal literal ? Counters.toDecimal(literal.value()) : null;
    return value != null && value.compareTo(minimum) >= 0;
  }

  private static boolean omitsVersion(Table table, SetList list, Assignment assignment) {
    int versionIndex = Versions.findOwnColumn(table);
    return table.getPolicy().version() != null
        && !assignment.value().isPlainValue()
        && list.assignments().stream()
            .noneMatch(
                each ->
                    versionIndex >= 0 && table.findColumn(each.column().name()) == versionIndex);
  }
}
