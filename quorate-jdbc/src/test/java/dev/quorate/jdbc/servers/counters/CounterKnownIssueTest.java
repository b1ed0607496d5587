package dev.quorate.jdbc.servers.counters;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Assignments of a reservable column that escape the check of its bounds. */
@EnumSource(value = Engine.class, names = "POSTGRESQL")
final class CounterKnownIssueTest extends EngineTest {
  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions()
        .addReservableColumn("account", "balance", 0)
        .declareTriggersSafe("account");
  }

  @BeforeEach
  void createTable() throws SQLException {
    database.execute(
        "CREATE TABLE account (id INT PRIMARY KEY, balance INT)",
        "INSERT INTO account VALUES (1, 20)");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void routineThatReadsItsNamesFromATableObeysTheBound() throws SQLException {
    database.execute(
        "CREATE TABLE fee (table_name TEXT, column_name TEXT)",
        "INSERT INTO fee VALUES ('account', 'balance')",
        """
        CREATE PROCEDURE charge_fee() LANGUAGE plpgsql AS $$ BEGIN
          EXECUTE (SELECT format('UPDATE %I SET %2$I = %2$I - 60', table_name, column_name) FROM fee);
        END $$\
        """);

    assertKeepsBalance("CALL charge_fee()");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void safeTriggerThatAssignsItsOwnRowObeysTheBound() throws SQLException {
    database.execute(
        "CREATE FUNCTION charge_fee() RETURNS trigger LANGUAGE plpgsql AS"
            + " 'BEGIN NEW.balance := NEW.balance - 60; RETURN NEW; END'",
        "CREATE TRIGGER fee BEFORE UPDATE ON account FOR EACH ROW EXECUTE FUNCTION charge_fee()");

    assertKeepsBalance("UPDATE account SET balance = balance + 1 WHERE id = 1");
  }

  /** Any failure of {@code sql} other than a refusal or a violated bound is rethrown. */
  private void assertKeepsBalance(String sql) throws SQLException {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      Queries.executeSql(connection, sql);
    } catch (SQLException failure) {
      if (!"0A000".equals(failure.getSQLState()) && !"23514".equals(failure.getSQLState())) {
        throw failure;
      }
    }
    assertThat(database.queryRows("SELECT balance FROM account")).containsExactly("20");
  }
}
