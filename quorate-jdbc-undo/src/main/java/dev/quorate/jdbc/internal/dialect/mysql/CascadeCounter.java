package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.mysql.MysqlCatalog.Constraint;
import dev.quorate.jdbc.internal.product.InformationSchema;
import dev.quorate.jdbc.internal.product.MysqlErrors;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Notices foreign-key actions on MariaDB, where a new child leaves its parent's probe intact and
 * the catalog omits children in which the account has no privilege. To prepare a write the server
 * opens every table that its actions can reach, and the session's status counts those openings.
 */
final class CascadeCounter {
  private static final String OPEN_COUNT_SQL =
      "(SELECT SUM(variable_value) FROM information_schema.session_status"
          + " WHERE variable_name IN ('Table_open_cache_hits', 'Table_open_cache_misses'))";

  private record Write(String prepareSql, Function<Constraint, ForeignKey.Action> getAction) {}

  private final ServerSettings settings;
  private final TableName table;
  private final List<Write> writes = new ArrayList<>();
  private final long openCount;

  /** Counts now. An update counts if the account may assign any of {@code columnNames}. */
  CascadeCounter(
      Connection connection, ServerSettings settings, TableName table, List<String> columnNames)
      throws SQLException {
    this.settings = settings;
    this.table = table;
    String tableSql = MysqlDialect.quoteTableName(table);
    addWrite(connection, "DELETE FROM " + tableSql, Constraint::deleteAction);
    for (String columnName : columnNames) {
      String update =
          "UPDATE %s SET %2$s = %2$s".formatted(tableSql, MysqlDialect.quoteName(columnName));
      if (addWrite(connection, update, Constraint::updateAction)) {
        break;
      }
    }
    Queries.executeSql(
        connection,
        "BEGIN NOT ATOMIC %s SET @quorate_open_count = %s - previous_count; END"
            .formatted(formatPreparations(), OPEN_COUNT_SQL));
    openCount =
        Queries.queryRows(connection, "SELECT @quorate_open_count", row -> row.getLong(1)).get(0);
  }

  /** Returns whether {@code constraints} account for every table that the server opened. */
  boolean isExplainedBy(List<Constraint> constraints) {
    return openCount
        == writes.stream().mapToInt(write -> 1 + countReachedTables(write, constraints)).sum();
  }

  /** Returns a statement that fails once the count, or a foreign key of a known child, changes. */
  String createCheck(Connection connection, List<Constraint> constraints) throws SQLException {
    String digestSql =
        formatChildDigest(
            constraints.stream()
                .filter(constraint -> settings.isSameTable(constraint.parentTable(), table))
                .map(Constraint::childTable)
                .distinct()
                .toList());
    String condition =
        "%s - previous_count <> %s OR %s <> '%s'"
            .formatted(
                OPEN_COUNT_SQL,
                openCount,
                digestSql,
                InformationSchema.queryStrings(connection, "SELECT " + digestSql).get(0));
    return "BEGIN %s %s; END"
        .formatted(
            formatPreparations(), MysqlProbes.formatCheck(condition, "Foreign keys have changed"));
  }

  /** Returns an expression over the foreign keys of {@code children}, with direct lookups only. */
  private String formatChildDigest(List<TableName> children) {
    return children.stream()
        .map(
            child ->
                """
                (SELECT SUM(CRC32(CONCAT_WS(',', constraint_name, update_rule, delete_rule))) \
                FROM information_schema.referential_constraints \
                WHERE constraint_schema = %1$s AND table_name = %2$s), \
                (SELECT SUM(CRC32(CONCAT_WS(',', constraint_name, column_name, \
                referenced_table_name, referenced_column_name))) \
                FROM information_schema.key_column_usage \
                WHERE table_schema = %1$s AND table_name = %2$s), \
                """
                    .formatted(
                        settings.quoteString(child.schema()), settings.quoteString(child.name())))
        .collect(Collectors.joining("", "CONCAT_WS(',', ", "'')"));
  }

  /**
   * Returns false if the write is denied, so that its actions cannot fire either. Also warms the
   * table cache, whose first load of a table opens the statistics tables too.
   */
  private boolean addWrite(
      Connection connection, String sql, Function<Constraint, ForeignKey.Action> getAction)
      throws SQLException {
    String prepareSql =
        "PREPARE quorate_cascade FROM " + settings.quoteString(sql + " WHERE FALSE");
    try {
      Queries.executeSql(connection, prepareSql);
      writes.add(new Write(prepareSql, getAction));
      return true;
    } catch (SQLException failure) {
      if (!MysqlErrors.isDenial(failure)) {
        throw failure;
      }
      return false;
    }
  }

  private String formatPreparations() {
    return "DECLARE previous_count BIGINT DEFAULT "
        + OPEN_COUNT_SQL
        + ";"
        + writes.stream().map(write -> " " + write.prepareSql + ";").collect(Collectors.joining());
  }

  /** The server follows the same kind of action at every level, and opens each child once. */
  private int countReachedTables(Write write, List<Constraint> constraints) {
    Set<TableName> children = new HashSet<>();
    Deque<TableName> parents = new ArrayDeque<>(List.of(table));
    while (!parents.isEmpty()) {
      TableName parent = parents.remove();
      for (Constraint constraint : constraints) {
        if (settings.isSameTable(constraint.parentTable(), parent)
            && write.getAction.apply(constraint) != ForeignKey.Action.RESTRICT
            && children.add(constraint.childTable())) {
          parents.add(constraint.childTable());
        }
      }
    }
    return children.size();
  }
}
