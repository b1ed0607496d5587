package dev.quorate.jdbc;

import dev.quorate.jdbc.DataSourceOptions.VersionColumn;
import dev.quorate.jdbc.QuorateSchema.Problem;
import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.TablePolicy;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.core.DurabilityCheck;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.DialectProvider;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.migration.UndoFence;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.FunctionCalls.Call;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.undo.UndoTable;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Applies the wrapper's checks to everything in the default schema of a connection. */
final class DatabaseCheck implements CatalogReader {
  private static final Pattern OWN_OBJECT = Pattern.compile("quorate_\\w+");
  private static final String[] RELATION_TYPES = {
    "TABLE", "PARTITIONED TABLE", "FOREIGN TABLE", "VIEW"
  };

  private final Connection connection;
  private final Dialect dialect;
  private final DataSourceOptions options;
  private final Schema schema;
  private final String schemaPattern;
  private final Set<Problem> problems = new LinkedHashSet<>();

  DatabaseCheck(Connection connection, DataSourceOptions options) throws SQLException {
    this.connection = connection;
    this.options = options;
    dialect = Dialects.findProvider(connection.getMetaData()).createDialect(connection);
    schema =
        new Catalog(
                dialect,
                DatabaseSetup.createDeclarations(connection.getMetaData().getUserName(), options))
            .getSchema();
    schemaPattern = dialect.getHomeSchema().replaceAll("[\\\\_%]", "\\\\$0");
  }

  List<Problem> findProblems() throws SQLException {
    if (options.checksDurability()) {
      DurabilityCheck.listRisks(connection, dialect)
          .forEach(risk -> addProblem("server", "a committed branch can be lost in " + risk));
    }
    if (UndoFence.isFenced(connection, dialect)) {
      addProblem(
          UndoTable.NAME,
          "global writes fail, because `quorate migrate` is running or was interrupted");
    }
    DatabaseMetaData metadata = connection.getMetaData();
    String catalog = connection.getCatalog();
    Set<String> views =
        readNames(metadata.getTables(catalog, schemaPattern, "%", new String[] {"VIEW"}));
    for (String name : readNames(metadata.getTables(catalog, schemaPattern, "%", RELATION_TYPES))) {
      try {
        if (!views.contains(name)) {
          checkTable(name);
        }
        checkCalls(name, List.of(), List.of(new RelationName(null, new Identifier(name, true))));
      } catch (SQLFeatureNotSupportedException refusal) {
        addProblem(name, refusal.getMessage());
      }
    }
    Set<String> routines = new TreeSet<>();
    if (dialect.getStoredCode() != null) {
      routines.addAll(readNames(metadata.getFunctions(catalog, schemaPattern, "%")));
      routines.addAll(readNames(metadata.getProcedures(catalog, schemaPattern, "%")));
    }
    for (String name : routines) {
      if (!OWN_OBJECT.matcher(name).matches()) {
        checkCalls(
            name + "()",
            List.of(new Call(null, new Identifier(name, true), false, true)),
            List.of());
      }
    }
    checkOwnObjects(routines);
    return List.copyOf(problems);
  }

  List<VersionColumn> listUndeclaredVersions() throws SQLException {
    Set<String> tableNames = new TreeSet<>();
    try (ResultSet columns =
        connection.getMetaData().getColumns(connection.getCatalog(), schemaPattern, "%", "%")) {
      while (columns.next()) {
        if (TablePolicy.isVersionName(columns.getString("COLUMN_NAME"))) {
          tableNames.add(columns.getString("TABLE_NAME"));
        }
      }
    }
    tableNames.removeIf(OWN_OBJECT.asMatchPredicate());
    List<VersionColumn> versions = new ArrayList<>();
    for (String name : tableNames) {
      schema.loadTable(connection, new TableName(dialect.getHomeSchema(), name)).stream()
          .flatMap(table -> table.getPolicy().undeclaredVersions().stream())
          .forEach(column -> versions.add(new VersionColumn(name, column, List.of())));
    }
    return versions;
  }

  @Override
  public <T> T readCatalog(CatalogQuery<T> query) throws SQLException {
    return query.runQuery(connection);
  }

  private void checkTable(String name) throws SQLException {
    Table table =
        schema.loadTable(connection, new TableName(dialect.getHomeSchema(), name)).orElse(null);
    if (table == null) {
      return;
    }
    TablePolicy policy = table.getPolicy();
    if (!policy.isExcluded()) {
      addProblem(name, policy.refusalReason());
      addProblem(name, policy.defaultRefusal());
      if (table.getMetadata().refusalReason() == null) {
        addProblem(name, table.getMetadata().missingPrivilege());
        addProblem(name, table.getMetadata().undoLimits().deleteProblem());
        addProblem(name, schema.findMutableCheck(table));
        table.getExternalReferences().describeRefusals().forEach(each -> addProblem(name, each));
      }
    }
    if (!policy.isExcluded() || OWN_OBJECT.matcher(name).matches()) {
      table.listMissingGrants().forEach(grant -> addProblem(name, "an undo needs GRANT " + grant));
    }
  }

  /** In a database without any of them, the wrapper creates Quorate's tables and routines. */
  private void checkOwnObjects(Set<String> routines) throws SQLException {
    DialectProvider provider = Dialects.findProvider(connection.getMetaData());
    List<String> statements =
        provider.getSchemaStatements().stream().filter(sql -> sql.contains("CREATE ")).toList();
    List<String> missing = new ArrayList<>();
    for (String sql : statements) {
      String name = OWN_OBJECT.matcher(sql).results().findFirst().orElseThrow().group();
      if (!routines.contains(name)
          && dialect.resolveTable(connection, null, new Identifier(name, true)).isEmpty()) {
        missing.add(name);
      }
    }
    if (missing.size() < statements.size() || !options.createsTables()) {
      missing.forEach(
          name -> addProblem(name, "it does not exist, or the account has no privilege on it"));
    } else if (!provider.canCreateTables(connection, dialect.getHomeSchema())) {
      addProblem(
          dialect.getHomeSchema(),
          "the account sees none of Quorate's tables, and cannot create them without CREATE on this"
              + " schema; grant that, or run the output of `quorate schema %s` and grant access to its objects"
                  .formatted(provider.getNames().get(0)));
    }
  }

  private void checkCalls(String subject, List<Call> calls, List<RelationName> relations)
      throws SQLException {
    if (dialect.getStoredCode() != null) {
      addProblem(
          subject,
          schema
              .getCallInspector()
              .findRefusal(this, dialect.readNamespace(connection), calls, relations));
    }
  }

  private void addProblem(String subject, @Nullable String reason) {
    if (reason != null) {
      problems.add(new Problem(subject, reason));
    }
  }

  /** The third column of each of these JDBC results is the object's name. */
  private static Set<String> readNames(ResultSet rows) throws SQLException {
    try (rows) {
      Set<String> names = new TreeSet<>();
      while (rows.next()) {
        names.add(rows.getString(3));
      }
      return names;
    }
  }
}
