package dev.quorate.jdbc.dialect.mysql;

import dev.quorate.jdbc.dialect.FailureKind;
import dev.quorate.jdbc.dialect.Identifier;
import dev.quorate.jdbc.dialect.StoredCode;
import dev.quorate.jdbc.dialect.support.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Reads stored functions and views from {@code information_schema}. */
final class MysqlStoredCode implements StoredCode {
  /** Native in both servers, so they precede a stored function. Others merely cost a lookup. */
  private static final Set<String> NATIVE_FUNCTIONS =
      Set.of(
          """
          abs avg binary cast ceil char char_length coalesce concat concat_ws convert count curdate
          current_date current_time current_timestamp date date_add date_format date_sub datediff
          day decimal extract floor from_unixtime greatest group_concat hex if ifnull interval
          json_array json_contains json_extract json_object json_remove json_set json_unquote
          last_insert_id least left length lower max md5 min mod month now nullif replace right
          round row sha2 substr substring sum sysdate timestampadd timestampdiff trim unhex
          unix_timestamp upper utc_timestamp uuid year\
          """
              .split("\\s"));

  private static final Set<String> SYSTEM_SCHEMAS = Set.of("information_schema", "mysql", "sys");

  @Override
  public boolean isBuiltInFunction(String name, boolean hasArguments) {
    return NATIVE_FUNCTIONS.contains(name);
  }

  /** The server does not enforce a function's declared data access, so this trusts it. */
  @Override
  public List<Function> findFunctions(Connection connection, List<String> names)
      throws SQLException {
    return Queries.queryRows(
        connection,
        """
        SELECT routine_name,
          routine_schema <> 'sys' AND sql_data_access NOT IN ('NO SQL', 'READS SQL DATA')
        FROM information_schema.routines WHERE routine_type = 'FUNCTION' AND routine_name IN (?%s)
        """
            .formatted(", ?".repeat(names.size() - 1)),
        row -> new Function(row.getString(1).toLowerCase(Locale.ROOT), row.getBoolean(2), null),
        names.toArray(String[]::new));
  }

  @Override
  public List<Relation> findRelations(
      Connection connection, String namespace, @Nullable Identifier schema, Identifier name)
      throws SQLException {
    String schemaName = schema == null ? namespace : schema.text();
    List<String> types =
        Queries.queryStrings(
            connection,
            "SELECT table_type FROM information_schema.tables" + MysqlCatalog.TABLE_FILTER,
            schemaName,
            name.text());
    if (!types.contains("VIEW") || SYSTEM_SCHEMAS.contains(schemaName)) {
      return types.stream().map(type -> new Relation(null)).toList();
    }
    return Queries.queryRows(
        connection,
        "SELECT COALESCE(view_definition, '') FROM information_schema.views"
            + MysqlCatalog.TABLE_FILTER,
        row -> new Relation(row.getString(1)),
        schemaName,
        name.text());
  }

  /** A view has no indexes, so the hint fails for it, and for a table without a primary key. */
  @Override
  public boolean excludesViews(Connection connection, List<Name> names) throws SQLException {
    StringJoiner sql = new StringJoiner(", ", "DO ", "");
    for (Name name : names) {
      Identifier schema = name.schema();
      sql.add(
          "(SELECT 1 FROM %s%s USE INDEX (PRIMARY) WHERE FALSE)"
              .formatted(
                  schema == null ? "" : MysqlDialect.quoteName(schema.text()) + ".",
                  MysqlDialect.quoteName(name.name().text())));
    }
    try {
      Queries.executeSql(connection, sql.toString());
      return true;
    } catch (SQLException failure) {
      FailureKind kind = MysqlErrors.classifyFailure(failure);
      if (kind == FailureKind.STATEMENT || kind == FailureKind.SCHEMA) {
        return false;
      }
      throw failure;
    }
  }

  @Override
  public boolean hidesObjects() {
    return true;
  }
}
