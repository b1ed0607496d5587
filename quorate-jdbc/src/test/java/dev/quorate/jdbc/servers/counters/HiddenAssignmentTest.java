package dev.quorate.jdbc.servers.counters;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Dynamic SQL, and code that is declared safe, obey the bounds of a reservable column. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class HiddenAssignmentTest extends EngineTest {
  private static final String DEBIT_SQL = "UPDATE account SET balance = balance - 60";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions()
        .addReservableColumn("account", "balance", 0)
        .addReservableColumn("card", "balance", 0)
        .declareTriggersSafe("payment")
        .declareTriggersSafe("card")
        .declareFunctionSafe("debit");
  }

  @BeforeEach
  void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE account (id INT PRIMARY KEY, balance INT, note INT)",
        "CREATE TABLE card (id INT PRIMARY KEY, balance INT CHECK (balance >= 0))",
        "CREATE TABLE payment (id INT PRIMARY KEY)",
        "INSERT INTO account VALUES (1, 20, 0)",
        "INSERT INTO card VALUES (1, 20)");
  }

  @Test
  void safeTriggerIsRefused() throws SQLException {
    String trigger = "CREATE TRIGGER pay AFTER INSERT ON payment FOR EACH ROW ";
    if (engine == Engine.POSTGRESQL) {
      createFunction("pay() RETURNS trigger", DEBIT_SQL + "; RETURN NULL");
      database.execute(trigger + "EXECUTE FUNCTION pay()");
    } else {
      database.execute(trigger + "BEGIN " + DEBIT_SQL + "; END");
    }

    assertLocalRefusals("INSERT INTO payment VALUES (1)");
    wrapped.assertRefused("account", "INSERT INTO payment VALUES (1)", "reservable column");
  }

  @Test
  void safeTriggerMayAssignAnotherTablesColumnOfTheSameName() throws SQLException {
    database.execute("CREATE TABLE wallet (balance INT)", "INSERT INTO wallet VALUES (5)");
    String body = "UPDATE wallet SET balance = balance - NEW.id; UPDATE account SET note = 1";
    String trigger = "CREATE TRIGGER pay AFTER INSERT ON payment FOR EACH ROW ";
    if (engine == Engine.POSTGRESQL) {
      createFunction("pay() RETURNS trigger", body + "; RETURN NULL");
      database.execute(trigger + "EXECUTE FUNCTION pay()");
    } else {
      database.execute(trigger + "BEGIN " + body + "; END");
    }

    executeLocally("INSERT INTO payment VALUES (1)");

    assertThat(database.queryRows("SELECT balance FROM wallet")).containsExactly("4");
  }

  @Test
  void computedTableOfATriggerIsOneOfItsArguments() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "Other triggers cannot run dynamic SQL");
    createFunction(
        "pay() RETURNS trigger",
        "EXECUTE format('UPDATE %I SET balance = balance - 60', TG_ARGV[1]); RETURN NULL");
    database.execute(
        "CREATE TABLE wallet (balance INT)",
        "INSERT INTO wallet VALUES (65)",
        "CREATE TRIGGER pay AFTER INSERT ON payment FOR EACH ROW EXECUTE FUNCTION pay(1, 'wallet')",
        "CREATE TRIGGER pay AFTER INSERT ON card FOR EACH ROW EXECUTE FUNCTION pay(1, 'account')");

    executeLocally("INSERT INTO payment VALUES (1)");

    assertThat(database.queryRows("SELECT balance FROM wallet")).containsExactly("5");
    assertLocalRefusals("INSERT INTO card VALUES (2, 0)");
  }

  @Test
  void safeFunctionIsRefused() throws SQLException {
    assumeTrue(engine != Engine.SQLITE, "SQLite has no stored functions");
    if (engine == Engine.POSTGRESQL) {
      createFunction("debit() RETURNS int", DEBIT_SQL + "; RETURN 1");
    } else {
      database.execute(
          "CREATE FUNCTION debit() RETURNS INT DETERMINISTIC BEGIN %s; RETURN 1; END"
              .formatted(DEBIT_SQL));
    }

    assertLocalRefusals("SELECT debit()");
    wrapped.assertRefused("account", "SELECT debit()", "reservable column");
  }

  @Test
  void dynamicSqlOfPostgresqlIsRefusedOnlyIfItMayBreakABound() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL);
    createFunction("run_sql(text) RETURNS void", "EXECUTE $1");
    createFunction(
        "add_amount(text, text, int) RETURNS void",
        "EXECUTE format('UPDATE %I SET %2$I = %2$I + $1', $1, $2) USING $3");

    assertLocalRefusals(
        "DO $$ BEGIN " + DEBIT_SQL + "; END $$",
        "DO $$ BEGIN EXECUTE 'UPDATE account SET note = 1, \"balance\" = 1' || '0 - 60'; END $$",
        "DO $$ BEGIN UPDATE account SET (note, balance) = (1, -1); END $$",
        "SELECT run_sql('" + DEBIT_SQL + "')",
        "SELECT add_amount('account', 'balance', -60)");
    executeLocally(
        "DO $$ BEGIN UPDATE account SET note = 1 WHERE balance > 0 AND balance = 20; END $$",
        "DO $$ BEGIN UPDATE account SET balance = 30 WHERE id = 1; END $$",
        "DO $$ BEGIN EXECUTE 'UPDATE card SET balance = balance - ' || 5; END $$",
        "SELECT run_sql('SELECT id, balance FROM account FOR UPDATE')",
        "SELECT add_amount('payment', 'id', 1)",
        "CREATE FUNCTION later() RETURNS void LANGUAGE sql AS '" + DEBIT_SQL + "'");
    assertThat(database.queryRows("SELECT balance, note FROM account")).containsExactly("30,1");
  }

  @Test
  void dynamicAuditTriggerDoesNotRefuseADebit() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "Other triggers cannot run dynamic SQL");
    createFunction(
        "audit() RETURNS trigger",
        "IF TG_OP = 'UPDATE' THEN EXECUTE format('INSERT INTO %I VALUES ($1)', 'payment') USING NEW.balance; END IF; RETURN NULL");
    database.execute(
        "CREATE TRIGGER audit AFTER UPDATE ON card FOR EACH ROW EXECUTE FUNCTION audit()");

    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE card SET balance = balance - 5 WHERE id = 1");
    transaction.commit();

    assertThat(database.queryRows("SELECT id FROM payment")).containsExactly("15");
  }

  @Test
  void dynamicSqlOfMysqlIsRefused() throws SQLException {
    assumeTrue(engine.isMysqlFamily());
    database.execute(
        "CREATE PROCEDURE subtract(amount INT) BEGIN SET @text = CONCAT('UPDATE account SET balance = balance - ', amount);"
            + " PREPARE debit FROM @text; EXECUTE debit; END");

    assertThatThrownBy(() -> executeLocally("CALL subtract(60)"))
        .extracting("SQLState")
        .isEqualTo("0A000");
    assertThatThrownBy(
            () ->
                executeLocally(
                    "SET @text = '" + DEBIT_SQL + "'", "PREPARE s FROM @text", "EXECUTE s"))
        .hasMessageContaining("reservable column");
    executeLocally(
        "PREPARE s FROM 'UPDATE account SET note = 1'",
        "EXECUTE s",
        "PREPARE s FROM 'ALTER TABLE account ALTER balance SET DEFAULT 0'",
        "EXECUTE s",
        "PREPARE s FROM 'SELECT 1'",
        "EXECUTE s");
    assertThat(database.queryRows("SELECT balance, note FROM account")).containsExactly("20,1");
  }

  private void createFunction(String signature, String body) throws SQLException {
    database.execute(
        "CREATE FUNCTION %s LANGUAGE plpgsql AS $$ BEGIN %s; END $$".formatted(signature, body));
  }

  private void assertLocalRefusals(String... statements) throws SQLException {
    for (String sql : statements) {
      assertThatThrownBy(() -> executeLocally(sql), "%s", sql)
          .hasMessageContaining("reservable column");
    }
    assertThat(database.queryRows("SELECT balance FROM account")).containsExactly("20");
  }

  private void executeLocally(String... statements) throws SQLException {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      for (String sql : statements) {
        executeSql(connection, sql);
      }
    }
  }
}
