package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.proxy.MigrationConnection;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.protocol.wire.UndoOrder;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The undo of rows without a key after a column was added to their table. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class AddedColumnTest extends EngineTest {
  @Test
  void undoRecognizesItsOwnCascadingChildren() throws SQLException {
    GlobalTransaction transaction = insertRowsAndAddColumn();
    wrapped.execute(transaction, "INSERT INTO tag VALUES (5, 'gift', 3)");
    wrapped.rollBack(transaction);

    assertThat(database.dumpTable("purchase")).isEmpty();
    assertThat(database.dumpTable("tag")).isEmpty();
  }

  @Test
  void undoRevertsLaterUpdateOfTheInsertedRow() throws SQLException {
    GlobalTransaction transaction = insertRowsAndAddColumn();
    wrapped.execute(transaction, "UPDATE tag SET name = 'sale', weight = 3");
    wrapped.rollBack(transaction);

    assertThat(database.dumpTable("purchase")).isEmpty();
    assertThat(database.dumpTable("tag")).isEmpty();
  }

  @Test
  void undoKeepsCommittedKeylessRowThatDiffersInAddedColumn() throws SQLException {
    GlobalTransaction transaction = insertTagsAndAddColumn("(5)");
    database.execute(
        "CREATE INDEX tag_weight ON tag (purchase_id, weight)", "INSERT INTO tag VALUES (5, 3)");
    String query = "SELECT weight FROM tag WHERE purchase_id = 5 ORDER BY weight";
    if (!engine.isMysqlFamily()) { // The row id or xmin identifies the inserted row.
      wrapped.rollBack(transaction);
      assertThat(database.queryRows(query)).containsExactly("3");
      return;
    }
    transaction.rollback();
    assertThat(wrapped.waitForConflict()).contains("differ only in added columns");
    assertThat(database.queryRows(query)).containsExactly("3", "10");

    createWait()
        .until(
            () ->
                TestCluster.resolveConflict(
                    database.getName(), transaction.getId(), UndoOrder.Mode.RESTORE));
    createWait().until(() -> QuorateSchema.listUndoRecords(database.getConnection()).isEmpty());
    assertThat(database.queryRows(query)).containsExactly("3", "10");
  }

  /** The update gives the inserted row another xmin, so either row could be the inserted one. */
  @Test
  void undoDeletesNoRowThatItsWriterCannotBeShownToHaveInserted() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL);
    GlobalTransaction transaction = insertTagsAndAddColumn("(5)");
    database.execute("UPDATE tag SET weight = 11");
    GlobalTransaction other = wrapped.beginTransaction();
    try (TransactionContext.Scope ignored = other.getContext().bind();
        Connection connection = wrapped.startInstance().getDataSource().getConnection()) {
      executeSql(connection, "INSERT INTO tag VALUES (5, 3)");
    }

    transaction.rollback();

    assertThat(wrapped.waitForConflict()).contains("differ only in added columns");
    other.commit();
    createWait()
        .until(
            () ->
                TestCluster.resolveConflict(
                    database.getName(), transaction.getId(), UndoOrder.Mode.RESTORE));
    createWait().until(() -> QuorateSchema.listUndoRecords(database.getConnection()).isEmpty());
    assertThat(database.queryRows("SELECT weight FROM tag WHERE purchase_id = 5 ORDER BY weight"))
        .containsExactly("3", "11");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void undoAfterUnguardedDdlFindsItsRowBesideOneThatDiffersInAddedColumn() throws SQLException {
    assumeTrue(engine == Engine.MARIADB, "One server without row ids suffices");
    GlobalTransaction transaction = insertTagsAndAddColumn("(5)");
    database.execute("INSERT INTO tag VALUES (5, 3)");

    assertThatCode(() -> wrapped.rollBack(transaction)).doesNotThrowAnyException();
  }

  @Test
  void undoAfterDdlThatFollowsAWriteOfItsMigrationIsNotParked() throws SQLException {
    assumeTrue(engine != Engine.SQLITE, "SQLite identifies a row by its row id");
    database.execute(
        "CREATE TABLE tag (purchase_id INT)", "CREATE TABLE region (id INT PRIMARY KEY)");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "INSERT INTO tag VALUES (5)");
    DataSource pool = database.createDataSource("");
    try (Connection migration =
        MigrationConnection.wrapConnection(
            pool,
            pool.getConnection(),
            MigrationConnection.findResourceDialect(pool),
            Duration.ofMillis(100))) {
      migration.setAutoCommit(false);
      executeSql(migration, "INSERT INTO region VALUES (1)");
      try {
        executeSql(migration, "ALTER TABLE tag ADD weight INT DEFAULT 10");
        migration.commit();
        database.execute("INSERT INTO tag VALUES (5, 3)");
      } catch (SQLException timeout) { // DDL that waits for the writer is correct too.
        if (!timeout.getMessage().contains("could invalidate the undo")) {
          throw timeout;
        }
        migration.rollback();
        database.execute("INSERT INTO tag VALUES (5)");
      }
    }

    assertThatCode(() -> wrapped.rollBack(transaction)).doesNotThrowAnyException();
    assertThat(database.queryRows("SELECT * FROM tag")).singleElement().isIn("5", "5,3");
  }

  @Test
  void undoDeletesOneOfTheRowsThatAreEqualInAddedColumn() throws SQLException {
    wrapped.rollBack(insertTagsAndAddColumn("(1), (5), (5)"));
    assertThat(database.queryRows("SELECT * FROM tag")).containsExactly("1,10");
  }

  private GlobalTransaction insertTagsAndAddColumn(String valuesSql) throws SQLException {
    database.execute("CREATE TABLE tag (purchase_id INT)", "INSERT INTO tag VALUES (1)");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "INSERT INTO tag VALUES " + valuesSql);
    database.execute("ALTER TABLE tag ADD weight INT DEFAULT 10");
    return transaction;
  }

  private GlobalTransaction insertRowsAndAddColumn() throws SQLException {
    database.execute(
        "CREATE TABLE purchase (id INT PRIMARY KEY)",
        "CREATE TABLE tag (purchase_id INT, name TEXT, FOREIGN KEY (purchase_id) REFERENCES purchase (id) ON DELETE CASCADE)");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(
        transaction, "INSERT INTO purchase VALUES (5)", "INSERT INTO tag VALUES (5, 'gift')");
    database.execute("ALTER TABLE tag ADD weight INT DEFAULT 0");
    return transaction;
  }
}
