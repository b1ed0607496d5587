package dev.quorate.jdbc.servers.drivers;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.CallableStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Outside a global transaction, a statement that cannot be captured waits and runs as written. */
@MethodSource("dev.quorate.jdbc.servers.locks.LockingReadTest#listEngines")
final class LocalStatementTest extends UndecidedWriteTest {
  private static final String WRITE = "UPDATE stock SET quantity = 7 WHERE id = 1";
  private static final String CREDIT = "UPDATE stock SET quantity = quantity + 5 WHERE id = 1";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return DataSourceOptions.builder().declareFunctionSafe("write_audit");
  }

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
  }

  @Test
  void unsupportedWriteWaitsForUndo() throws Exception {
    runLocallyAfterUndo("UPDATE stock SET id = 3 * id - 2, quantity = quantity + 1 WHERE id < 3");
    assertThat(readQuantities()).containsExactly("11", "30", "21");
    runLocallyAfterUndo(
        chooseSql("DO $$ BEGIN " + CREDIT + "; END $$", "PREPARE credit FROM '" + CREDIT + "'"),
        chooseSql("DISCARD PLANS", "EXECUTE credit"));
    assertThat(readQuantities()).containsExactly("16", "30", "21");
    runLocallyAfterUndo("TRUNCATE TABLE stock");
    assertThat(readQuantities()).isEmpty();
  }

  @Test
  void procedureThatCommitsIsRefusedWithoutEffect() throws Exception {
    createProcedure("commit_credit()", CREDIT + "; COMMIT");
    createProcedure("call_credit()", CREDIT + "; CALL commit_credit" + chooseSql("()", ""));
    ConnectionAction call = connection -> connection.prepareCall("CALL commit_credit()").execute();
    assertThat(catchSqlFailure(startReader(Scope.GLOBAL, call)::join).getSQLState())
        .isEqualTo("0A000");
    assertCommitRefused("CALL commit_credit()");
    assertCommitRefused("CALL call_credit()");
    if (engine == Engine.POSTGRESQL) {
      assertCommitRefused("DO $$ BEGIN " + CREDIT + "; COMMIT; END $$");
      return;
    }
    if (engine == Engine.MARIADB) {
      assertCommitRefused("BEGIN NOT ATOMIC " + CREDIT + "; COMMIT; END");
    }
    List<String> statements =
        List.of(
            "START TRANSACTION",
            "CREATE TABLE audit (id INT)",
            "TRUNCATE stock",
            "PREPARE dynamic_commit FROM 'COMMIT'; EXECUTE dynamic_commit");
    createProcedure("replace_body()", "DO 1");
    startReader(Scope.LOCAL, connection -> executeSql(connection, "CALL replace_body()")).join();
    for (String statement : statements) {
      database.execute("DROP PROCEDURE replace_body");
      createProcedure("replace_body()", CREDIT + "; " + statement);
      assertCommitRefused("{call replace_body()}");
    }
  }

  @Test
  void procedureWithTemporaryTableWaitsForUndo() throws Exception {
    createProcedure(
        "stage_credit()",
        "CREATE TEMPORARY TABLE staging (id INT); "
            + CREDIT
            + chooseSql("; DROP TABLE staging", "; DROP TEMPORARY TABLE staging"));
    runLocallyAfterUndo("CALL stage_credit()");
    assertThat(readQuantities()).containsExactly("15", "20", "30");
  }

  @Test
  void procedureThatIsDeclaredSafeMayCommit() throws Exception {
    database.execute("CREATE TABLE audit (id INT PRIMARY KEY)");
    createProcedure("write_audit()", "INSERT INTO audit VALUES (1); COMMIT");
    startReader(Scope.LOCAL, connection -> executeSql(connection, "CALL write_audit()")).join();
    assertThat(database.queryRows("SELECT id FROM audit")).containsExactly("1");
  }

  @Test
  void callableStatementReturnsOutputAndEveryResult() throws Exception {
    createProcedure(
        "credit(IN amount INT, OUT total INT)",
        CREDIT.replace("5", "amount")
            + "; SELECT quantity INTO total FROM stock WHERE id = 1"
            + chooseSql("", "; SELECT 1; SELECT 2"));
    ConnectionAction call =
        connection -> {
          try (CallableStatement statement =
              connection.prepareCall(chooseSql("CALL credit(?, ?)", "{call credit(?, ?)}"))) {
            statement.setInt(1, 3);
            statement.registerOutParameter(2, Types.INTEGER);
            List<Integer> values = new ArrayList<>();
            for (boolean hasRows = statement.execute();
                hasRows;
                hasRows = statement.getMoreResults()) {
              ResultSet rows = statement.getResultSet();
              rows.next();
              values.add(rows.getInt(1));
            }
            assertThat(values).isEqualTo(engine.isMysqlFamily() ? List.of(1, 2) : List.of());
            assertThat(statement.getInt(2)).isEqualTo(13);
          }
        };
    runAfterUndo(WRITE, Scope.LOCAL, inTransaction(call));
    database.execute(WRITE.replace("7", "10"));
    runAfterUndo(WRITE, Scope.LOCAL, call);
    assertThat(readQuantities()).containsExactly("13", "20", "30");
  }

  @Test
  void transactionControlAsSqlControlsLocalTransaction() throws Exception {
    runLocallyAfterUndo(
        "BEGIN",
        "DELETE FROM stock WHERE id = 3",
        "ROLLBACK",
        "START TRANSACTION READ WRITE",
        "UPDATE stock SET quantity = 0 WHERE id = 2",
        "SAVEPOINT before_delete",
        "DELETE FROM stock WHERE id = 2",
        "ROLLBACK TO SAVEPOINT before_delete",
        CREDIT,
        "COMMIT",
        CREDIT,
        chooseSql("BEGIN WORK", "SET autocommit = 0"),
        CREDIT);
    assertThat(readQuantities()).containsExactly("20", "0", "30");
  }

  @Test
  void writeThatRollbackDoesNotRevertIsNotRepeated() throws Exception {
    database.execute("CREATE TABLE audit (id INT)" + chooseSql("", " ENGINE = MyISAM"));
    ConnectionAction action =
        inTransaction(
            connection -> {
              executeSql(connection, "INSERT INTO audit VALUES (1)");
              executeSql(connection, CREDIT);
            });
    if (engine.isMysqlFamily()) {
      GlobalTransaction writer = beginWriter(WRITE);
      assertThat(catchSqlFailure(startReader(Scope.LOCAL, action)::join).getMessage())
          .contains("without transactions");
      wrapped.rollBack(writer);
    } else {
      runAfterUndo(WRITE, Scope.LOCAL, action);
    }
    assertThat(database.queryRows("SELECT id FROM audit")).containsExactly("1");
  }

  private void assertCommitRefused(String sql) throws SQLException {
    ConnectionAction call = connection -> executeSql(connection, sql);
    for (ConnectionAction action : List.of(call, inTransaction(call))) {
      SQLException refusal = catchSqlFailure(startReader(Scope.LOCAL, action)::join);
      assertThat(refusal.getMessage())
          .contains("may commit by itself", "Let the caller commit")
          .doesNotContain("not visible");
      assertThat(refusal.getSQLState()).isEqualTo("0A000");
      assertThat(readQuantities()).containsExactly("10", "20", "30");
    }
  }

  private void createProcedure(String signature, String statements) throws SQLException {
    String body = "BEGIN " + statements + "; END";
    database.execute(
        "CREATE PROCEDURE "
            + signature
            + chooseSql(" LANGUAGE plpgsql AS $$ " + body + " $$", " " + body));
  }

  private void runLocallyAfterUndo(String... statements) throws SQLException {
    runAfterUndo(
        WRITE,
        Scope.LOCAL,
        connection -> {
          for (String sql : statements) {
            executeSql(connection, sql);
          }
        });
  }
}
