package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.SqlExecutor;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.InformationSchema;
import dev.quorate.jdbc.internal.product.MysqlErrors;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.SqlEffects;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads stored functions and views from {@code information_schema}. */
final class MysqlStoredCode implements StoredCode {
  /** Native in both servers, so they precede a stored function. Others merely cost a lookup. */
  private static final Set<String> NATIVE_FUNCTIONS =
      Set.of(
          """
          abs avg binary cast ceil char char_length coalesce concat concat_ws convert count curdate
          current_date current_time current_timestamp date date_add date_format date_sub datediff
          day decimal extract floor found_rows from_unixtime greatest group_concat hex if ifnull
          interval json_array json_contains json_extract json_object json_remove json_set
          json_unquote last_insert_id least left length lower max md5 min mod month now nullif
          replace right round row row_count sha2 substr substring sum sysdate timestampadd
          timestampdiff trim unhex unix_timestamp upper utc_timestamp uuid year\
          """
              .split("\\s"));

  private final ServerSettings settings;

  /** MariaDB keeps metadata locks only once the transaction has opened a transactional table. */
  private final String innodbReadSql;

  MysqlStoredCode(ServerSettings settings) {
    this.settings = settings;
    innodbReadSql =
        "DO (SELECT 1 FROM %s.quorate_resource WHERE FALSE)"
            .formatted(MysqlDialect.quoteName(settings.homeSchema()));
  }

  @Override
  public boolean isBuiltInFunction(String name, boolean hasArguments) {
    return NATIVE_FUNCTIONS.contains(name);
  }

  /** The server does not enforce a routine's declared data access, so its body decides. */
  @Override
  public List<Function> findFunctions(Connection connection, List<String> names)
      throws SQLException {
    List<Function> functions = new ArrayList<>();
    for (MysqlDefinition routine :
        Queries.queryRows(
            connection,
            """
            SELECT routine_type, routine_schema, routine_name,
              IF(routine_schema = 'sys' AND routine_type = 'FUNCTION', '', routine_definition),
              SHA2(routine_definition, 256), sql_mode
            FROM information_schema.routines WHERE routine_name IN (?%s)
            """
                .formatted(", ?".repeat(names.size() - 1)),
            row ->
                new MysqlDefinition(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    row.getString(4),
                    row.getString(6),
                    formatValidity(row)),
            names.toArray(String[]::new))) {
      SqlBody body = routine.readBody(connection, settings);
      SqlEffects effects = SqlEffects.findStaticEffects(body, settings.getSyntax());
      functions.add(
          new Function(
              routine.schema(),
              routine.name().toLowerCase(Locale.ROOT),
              effects == null || effects.mayWrite(),
              null,
              body));
    }
    return functions;
  }

  /** Returns null for a body that the account cannot see, of which a plan assumes nothing. */
  private @Nullable String formatValidity(ResultSet routine) throws SQLException {
    String hash = routine.getString(5);
    return hash == null
        ? null
        : ("EXISTS (SELECT 1 FROM information_schema.routines WHERE routine_schema = %s"
                + " AND routine_name = %s AND SHA2(routine_definition, 256) = '%s')")
            .formatted(
                settings.quoteString(routine.getString(2)),
                settings.quoteString(routine.getString(3)),
                hash);
  }

  @Override
  public @Nullable String findViewQuery(Connection connection, TableName view) throws SQLException {
    String sql = "SELECT COALESCE(view_definition, '') FROM information_schema.views";
    return InformationSchema.queryStrings(
            connection, sql + MysqlCatalog.TABLE_FILTER, view.schema(), view.name())
        .stream()
        .findFirst()
        .orElse(null);
  }

  @Override
  public String getBodyPrivilege() {
    return settings.isMariadb() ? "SELECT ON mysql.proc" : "SHOW_ROUTINE ON *.*";
  }

  @Override
  public List<Relation> findRelations(
      Connection connection, String namespace, @Nullable Identifier schema, Identifier name)
      throws SQLException {
    String schemaName = schema == null ? namespace : schema.text();
    List<String> types =
        InformationSchema.queryStrings(
            connection,
            "SELECT table_type FROM information_schema.tables" + MysqlCatalog.TABLE_FILTER,
            schemaName,
            name.text());
    if (!types.contains("VIEW") || Grants.SYSTEM_SCHEMAS.contains(schemaName)) {
      return types.stream().map(type -> new Relation(null)).toList();
    }
    return List.of(new Relation(findViewQuery(connection, new TableName(schemaName, name.text()))));
  }

  /** A view has no indexes, so the hint fails for it, and for a table without a primary key. */
  @Override
  public boolean lockTables(SqlExecutor executor, List<Name> names) throws SQLException {
    StringBuilder sql = new StringBuilder(innodbReadSql);
    for (Name name : names) {
      sql.append(", (SELECT 1 FROM %s USE INDEX (PRIMARY) WHERE FALSE)".formatted(quoteName(name)));
    }
    return findRejection(executor, sql.toString()) == null;
  }

  @Override
  public boolean lockNames(
      SqlExecutor executor,
      String namespace,
      String sql,
      List<Name> relations,
      List<Name> functions)
      throws SQLException {
    if (!functions.isEmpty()) {
      // Without a schema the name could denote a built-in function, whose arguments the parser
      // checks.
      String calls =
          functions.stream()
              .map(
                  name ->
                      name.schema() == null
                          ? new Name(new Identifier(namespace, true), name.name())
                          : name)
              .map(name -> quoteName(name) + "()")
              .collect(Collectors.joining(", "));
      SQLException rejection = lockExpressions(executor, calls);
      if (rejection != null) {
        throw rejection;
      }
    }
    List<Name> missing = lockRelations(executor, relations);
    if (missing.isEmpty()) {
      return true;
    }
    // A missing relation cannot be locked. The parser tells whether the statement needs it.
    SQLException rejection =
        findRejection(executor, "PREPARE quorate_statement FROM " + settings.quoteString(sql));
    if (rejection != null
        && (rejection.getErrorCode() == MysqlErrors.NO_SUCH_TABLE
            || rejection.getErrorCode() == MysqlErrors.VIEW_INVALID)) {
      throw rejection;
    }
    return lockRelations(executor, missing).isEmpty();
  }

  @Override
  public boolean locksAllNames() {
    return true;
  }

  @Override
  public boolean hidesObjects() {
    return true;
  }

  /** Returns the names that the server could not open. */
  private List<Name> lockRelations(SqlExecutor executor, List<Name> names) throws SQLException {
    List<Name> missing = new ArrayList<>();
    for (Name name : names) {
      if (lockExpressions(executor, "(SELECT 1 FROM " + quoteName(name) + ")") != null) {
        missing.add(name);
      }
    }
    return missing;
  }

  /**
   * The server locks every name of a statement, even that of a missing function, before it resolves
   * columns. An unknown column then prevents the execution, and the transaction keeps the locks.
   *
   * @return the error that came before that point, if any
   */
  private @Nullable SQLException lockExpressions(SqlExecutor executor, String expressions)
      throws SQLException {
    String sql = "DO (SELECT quorate_unknown_column), " + expressions;
    if (settings.isMariadb() && executor.hasQueryTimeout()) {
      executor.executeSql(innodbReadSql); // The timeout would not apply in a compound statement.
    } else if (settings.isMariadb()) {
      // MariaDB's driver would log the error.
      sql =
          "BEGIN NOT ATOMIC DECLARE EXIT HANDLER FOR %s BEGIN END; %s; %s; END"
              .formatted(MysqlErrors.BAD_FIELD, innodbReadSql, sql);
    }
    SQLException rejection = findRejection(executor, sql);
    return rejection == null || rejection.getErrorCode() == MysqlErrors.BAD_FIELD
        ? null
        : rejection;
  }

  /** Runs {@code sql} and returns its error, unless that is a timeout or ends the transaction. */
  private static @Nullable SQLException findRejection(SqlExecutor executor, String sql)
      throws SQLException {
    try {
      executor.executeSql(sql);
      return null;
    } catch (SQLException failure) {
      FailureKind kind = MysqlErrors.classifyFailure(failure);
      if ((kind == FailureKind.STATEMENT || kind == FailureKind.SCHEMA)
          && !MysqlErrors.isInterruption(failure)) {
        return failure;
      }
      throw failure;
    }
  }

  private static String quoteName(Name name) {
    Identifier schema = name.schema();
    return (schema == null ? "" : MysqlDialect.quoteName(schema.text()) + ".")
        + MysqlDialect.quoteName(name.name().text());
  }
}
