package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An account that may only read and write its own schema, and effects that are hidden from it. */
@ParameterizedClass
@MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
final class AccountPrivilegeTest {
  private static final String UPDATE = "UPDATE stock SET quantity = 0 WHERE id = 1";
  private static final String DELETE = "DELETE FROM stock WHERE id = 1";

  @Parameter Engine engine;
  private ScratchDatabase database;
  private ScratchDatabase hiddenDatabase;
  private WrappedDatabase wrapped;

  @BeforeEach
  void createAccount() throws Exception {
    database = new ScratchDatabase(engine);
    hiddenDatabase = new ScratchDatabase(engine);
    database.execute(QuorateSchema.getStatements(engine.getDialectName()).toArray(String[]::new));
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, code INT UNIQUE)",
        "INSERT INTO stock VALUES (1, 10, 1)",
        "CREATE USER " + database.getName() + " IDENTIFIED BY 'secret'");
    grantPrivileges("SELECT, INSERT, UPDATE, DELETE, EXECUTE", database.getName());
  }

  @AfterEach
  void dropDatabases() throws Exception {
    hiddenDatabase.close();
    wrapped.close();
  }

  @Test
  void documentedPrivilegesSuffice() throws Exception {
    grantDocumentedPrivileges();
    database.execute(
        "CREATE TABLE line (one INT AS (1), id INT PRIMARY KEY, stock_id INT, parent_id INT,"
            + " FOREIGN KEY (stock_id) REFERENCES stock (id) ON DELETE CASCADE ON UPDATE CASCADE,"
            + " FOREIGN KEY (parent_id) REFERENCES line (id) ON DELETE SET NULL)",
        "INSERT INTO line VALUES (DEFAULT, 1, 1, NULL)");
    wrapDatabase();
    wrapped.assertUndone(
        List.of("stock", "line"),
        connection -> {
          executeSql(connection, UPDATE);
          executeSql(connection, "INSERT INTO line VALUES (DEFAULT, 2, 1, 1)");
          executeSql(connection, DELETE);
        });
  }

  @Test
  void globalSelectPrivilegeDoesNotHideParentTable() throws Exception {
    grantDocumentedPrivileges();
    grantPrivileges("SELECT", "*");
    database.execute(
        "CREATE TABLE line (id INT PRIMARY KEY, stock_id INT, FOREIGN KEY (stock_id) REFERENCES stock (id))");
    wrapDatabase();

    wrapped.assertWaits("INSERT INTO stock VALUES (2, 10, 2)", "INSERT INTO line VALUES (1, 2)");
  }

  @Test
  void triggerIsRefusedWithoutTriggerPrivilege() throws Exception {
    grantPrivileges("REFERENCES", "*");
    database.execute(
        "CREATE TABLE ledger (stock_id INT)",
        "CREATE TRIGGER audit_stock AFTER UPDATE ON stock FOR EACH ROW INSERT INTO ledger VALUES (1)");
    wrapDatabase();
    wrapped.assertRefused("ledger", UPDATE, engine.isMysql() ? "GRANT TRIGGER ON" : "audit_stock");
  }

  @Test
  void hiddenCascadeIsRefused() throws Exception {
    grantPrivileges("TRIGGER", database.getName());
    wrapDatabase();
    wrapped.execute(
        wrapped.beginTransaction(), "SELECT * FROM stock WHERE quantity < 0 FOR UPDATE");
    createHiddenLine("id", "ON DELETE CASCADE");
    wrapped.assertRefused(getHiddenLine(), DELETE, "GRANT REFERENCES ON *.*");
  }

  @Test
  void grantThatOpenConnectionsLackDoesNotPermitHiddenCascade() throws Exception {
    grantPrivileges("TRIGGER", database.getName());
    createHiddenLine("id", "ON DELETE CASCADE");
    wrapDatabase();
    wrapped.assertRefused(getHiddenLine(), DELETE, "GRANT REFERENCES ON *.*");
    grantPrivileges("REFERENCES", "*");
    wrapped.assertRefused(getHiddenLine(), DELETE, "restart the service");
  }

  @Test
  void hiddenUpdateCascadeIsRefused() throws Exception {
    grantPrivileges("TRIGGER", database.getName());
    createHiddenLine("code", "ON UPDATE CASCADE");
    wrapDatabase();
    wrapped.assertRefused(
        getHiddenLine(), "UPDATE stock SET code = 2 WHERE id = 1", "GRANT REFERENCES ON *.*");
  }

  @Test
  void visibleCascadeIntoUnreadableTableFails() throws Exception {
    grantPrivileges("TRIGGER", database.getName());
    grantPrivileges("REFERENCES", "*");
    createHiddenLine("id", "ON DELETE CASCADE");
    wrapDatabase();
    hiddenDatabase.execute(
        "CREATE TABLE quorate_owner (id INT PRIMARY KEY, resource_name VARCHAR(128), cluster_id VARCHAR(128))",
        "INSERT INTO quorate_owner VALUES (1, '%s', '%s')"
            .formatted(database.getName(), wrapped.getInstance().getClient().getClusterId()),
        "GRANT SELECT ON quorate_owner TO " + database.getName());
    wrapped.assertUndone("stock", UPDATE);
    GlobalTransaction transaction = wrapped.beginTransaction();
    assertThatThrownBy(() -> wrapped.execute(transaction, DELETE))
        .hasMessageMatching("(?s).*(GRANT TRIGGER ON|SELECT.* command denied).*line.*");
    assertThat(hiddenDatabase.queryRows("SELECT id FROM line")).containsExactly("1");
    wrapped.rollBack(transaction);
  }

  /** The server gives this account the same error whether or not the claim's table exists. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void claimThatTheAccountCannotSeeIsObeyed() throws Exception {
    grantDocumentedPrivileges();
    hiddenDatabase.execute(
        "CREATE TABLE price (id INT PRIMARY KEY)",
        "CREATE TABLE quorate_owner (id INT PRIMARY KEY, resource_name VARCHAR(128), cluster_id VARCHAR(128))",
        "INSERT INTO quorate_owner VALUES (1, 'other', 'other')",
        "GRANT SELECT ON price TO " + database.getName());
    wrapDatabase();
    assumeFalse(engine.isMysql(), "The query already fails on MySQL");

    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      String query = "SELECT id FROM " + hiddenDatabase.getName() + ".price";
      assertThatThrownBy(() -> Queries.queryStrings(connection, query))
          .isInstanceOf(SQLException.class);
    }
  }

  @Test
  void hiddenPartsOfViewAreRefused() throws Exception {
    grantDocumentedPrivileges();
    hiddenDatabase.execute(
        "CREATE FUNCTION take_number() RETURNS INT DETERMINISTIC MODIFIES SQL DATA BEGIN UPDATE %s.stock SET quantity = 0; RETURN 1; END"
            .formatted(database.getName()),
        "CREATE VIEW inner_number AS SELECT take_number() AS n");
    database.execute(
        "CREATE VIEW called_number AS SELECT %s.take_number() AS n"
            .formatted(hiddenDatabase.getName()),
        "CREATE VIEW outer_number AS SELECT n FROM %s.inner_number"
            .formatted(hiddenDatabase.getName()));
    wrapDatabase();
    wrapped.assertRefused("stock", "SELECT n FROM called_number", "SHOW VIEW");
    database.execute(
        "GRANT SHOW VIEW ON %1$s.called_number TO %1$s".formatted(database.getName()),
        "GRANT SHOW VIEW ON %1$s.outer_number TO %1$s".formatted(database.getName()));
    wrapped.assertRefused("stock", "SELECT n FROM called_number", "take_number");
    wrapped.assertRefused("stock", "SELECT n FROM outer_number", "inner_number");
  }

  private void grantDocumentedPrivileges() throws SQLException {
    if (engine.isMysql()) {
      grantPrivileges("TRIGGER", database.getName());
      grantPrivileges("REFERENCES", "*");
    }
  }

  private void grantPrivileges(String privileges, String schema) throws SQLException {
    database.execute("GRANT %s ON %s.* TO %s".formatted(privileges, schema, database.getName()));
  }

  private void createHiddenLine(String parentColumn, String action) throws SQLException {
    hiddenDatabase.execute(
        "CREATE TABLE line (id INT PRIMARY KEY, stock_id INT, FOREIGN KEY (stock_id) REFERENCES %s.stock (%s) %s)"
            .formatted(database.getName(), parentColumn, action),
        "INSERT INTO line VALUES (1, 1)");
  }

  private String getHiddenLine() {
    return hiddenDatabase.getName() + ".line";
  }

  private void wrapDatabase() throws SQLException {
    String url =
        database
            .getUrl()
            .replaceFirst(
                "user=[^&]+&password=[^&]+", "password=secret&user=" + database.getName());
    wrapped =
        new WrappedDatabase(database, pool -> pool.setJdbcUrl(url), DataSourceOptions.builder());
  }
}
