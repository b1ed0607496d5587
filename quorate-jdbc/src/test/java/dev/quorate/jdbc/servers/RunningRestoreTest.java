package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.internal.dialect.support.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.session.RestoreMarker;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** A restore in the order of {@code mysqldump} that has not reached {@code quorate_checkpoint}. */
@EnumSource(names = {"MARIADB", "MYSQL"})
final class RunningRestoreTest extends EngineTest {
  private static final String DEBIT_SQL = "UPDATE Account SET cents = cents - 10 WHERE id = 1";
  private static final String BALANCE_SQL = "SELECT cents FROM Account";

  private List<String> earlierTables = List.of();

  @BeforeEach
  void createBackupAndCommitDebit() throws SQLException {
    database.execute(
        "CREATE TABLE Account (id INT PRIMARY KEY, cents INT)",
        "INSERT INTO Account VALUES (1, 110)");
    commitDebit();
    waitUntilMarkerIsCurrent();
    earlierTables =
        database.queryRows("SHOW TABLES").stream()
            .takeWhile(table -> !table.equals("quorate_checkpoint"))
            .toList();
    assertThat(earlierTables).containsExactly(RestoreMarker.NAME, "Account");
    for (String table : earlierTables) {
      database.execute(
          "CREATE TABLE backup_%1$s LIKE %1$s".formatted(table),
          "INSERT INTO backup_%1$s SELECT * FROM %1$s".formatted(table));
    }
    commitDebit();
    waitUntilMarkerIsCurrent();
  }

  @Test
  void restoredTableTakesNoWrite() throws SQLException {
    restoreEarlierTables();

    assertThatThrownBy(this::commitDebit).hasMessageContaining("lacks commits");
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      assertThatThrownBy(() -> executeSql(connection, DEBIT_SQL))
          .hasMessageContaining("lacks commits");
    }
    assertThatThrownBy(wrapped::startInstance).hasMessageContaining("lacks commits");
    assertThat(database.queryRows(BALANCE_SQL)).containsExactly("100");
  }

  @Test
  void rebindAcceptsAbortedRestore() throws Exception {
    restoreEarlierTables();
    Throwable refusal = catchThrowable(wrapped::startInstance);
    assertThat(refusal).hasMessageContaining("lacks commits");

    TestCluster.rebindResource(
        database.queryRows("SELECT resource_name FROM quorate_resource").get(0),
        refusal.getMessage());

    waitUntilMarkerIsCurrent();
    commitDebit();
    commitDebit();
    assertThat(database.queryRows(BALANCE_SQL)).containsExactly("80");
  }

  @Test
  void emptyOrMissingMarkerTableRefusesNoWrite() throws SQLException {
    database.execute("DELETE FROM " + RestoreMarker.NAME);
    commitDebit();
    database.execute("DROP TABLE " + RestoreMarker.NAME);
    commitDebit();

    assertThat(database.queryRows(BALANCE_SQL)).containsExactly("70");
    wrapped.startInstance();
    assertThat(database.queryRows("SHOW TABLES")).contains(RestoreMarker.NAME);
  }

  @Test
  void dumpThatHasLockedOnlyTheMarkerDoesNotStopPhaseTwo() throws Exception {
    try (Connection dump = DriverManager.getConnection(database.getUrl())) {
      executeSql(dump, "LOCK TABLES " + RestoreMarker.NAME + " READ");

      // Phase two updates the marker once per second.
      for (int count = 0; count < 3; count++) {
        wrapped.assertUndone("Account", DEBIT_SQL);
        Thread.sleep(1_100);
      }
    }
    waitUntilMarkerIsCurrent();
  }

  private void restoreEarlierTables() throws SQLException {
    for (String table : earlierTables) {
      database.execute(
          "DROP TABLE " + table,
          "CREATE TABLE %1$s LIKE backup_%1$s".formatted(table),
          "INSERT INTO %1$s SELECT * FROM backup_%1$s".formatted(table));
    }
  }

  private void commitDebit() throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, DEBIT_SQL);
    transaction.commit();
    wrapped.waitUntilSettled();
  }

  private void waitUntilMarkerIsCurrent() {
    String sql =
        "SELECT 1 FROM "
            + RestoreMarker.NAME
            + " WHERE log_index = (SELECT max(log_index) FROM quorate_checkpoint)";
    WrappedDatabase.createWait().until(() -> !database.queryRows(sql).isEmpty());
  }
}
