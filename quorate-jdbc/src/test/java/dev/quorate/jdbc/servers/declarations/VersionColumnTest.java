package dev.quorate.jdbc.servers.declarations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.SqlWrite;
import dev.quorate.jdbc.servers.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** An undo or a reservation never leaves a version that an earlier read could have seen. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class VersionColumnTest extends EngineTest {
  private static final String SAVE =
      "UPDATE item SET price = price + 1, version = version + 1 WHERE id = 1";
  private static final String DEBIT = "UPDATE item SET quantity = quantity - 1 WHERE id = 1";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions()
        .requireVersionDeclarations(List.of("document"))
        .declareTriggersSafe("item")
        .addReservableColumn("item", "quantity", 0)
        .addReservableColumn("book", "copies", 0);
  }

  @BeforeEach
  void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE item (id INT PRIMARY KEY, price INT, quantity INT, version SMALLINT)",
        "CREATE TABLE book (item_id INT PRIMARY KEY, title VARCHAR(9), copies INT)",
        "INSERT INTO item VALUES (1, 100, 10, 5)",
        "INSERT INTO book VALUES (1, 'a', 3)");
    wrapped.getInstance().getDataSource().addVersionColumn("item", "VERSION", "book");
  }

  @Test
  void undoSetsHighestVersionPlusOne() throws Exception {
    assertVersionAfterUndo(8, SAVE, SAVE);
    assertVersionAfterUndo(9, "UPDATE item SET price = 1 WHERE id = 1");
    assertVersionAfterUndo(11, SAVE, "DELETE FROM item WHERE id = 1");
    assertVersionAfterUndo(
        12, "DELETE FROM item WHERE id = 1", "INSERT INTO item VALUES (1, 7, 7, 0)", SAVE);
    assertVersionAfterUndo(15, DEBIT, DEBIT);
    assertVersionAfterUndo(19, DEBIT, SAVE, DEBIT);
  }

  @Test
  void undoInSecondaryTableAdvancesSharedVersion() throws Exception {
    assertVersionAfterUndo(6, "UPDATE book SET title = 'b' WHERE item_id = 1");
    assertVersionAfterUndo(8, SAVE, "DELETE FROM book WHERE item_id = 1");
    assertVersionAfterUndo(10, "UPDATE book SET copies = copies - 1 WHERE item_id = 1");
    assertThat(database.queryRows("SELECT * FROM book")).containsExactly("1,a,3");
  }

  @Test
  void undoOfSecondaryRowIsNoConflictForWriterOfPrimaryRow() throws Exception {
    GlobalTransaction primary = wrapped.beginTransaction();
    GlobalTransaction secondary = wrapped.beginTransaction();
    wrapped.execute(primary, SAVE);
    wrapped.execute(secondary, "UPDATE book SET title = 'b' WHERE item_id = 1");
    secondary.rollback();
    createWait().until(() -> readItem().equals("101,10,7"));
    wrapped.rollBack(primary);

    assertThat(readItem()).isEqualTo("100,10,8");
  }

  @Test
  void instanceWithoutDeclarationAdvancesVersion() throws Exception {
    ServiceInstance other = wrapped.startInstance();
    GlobalTransaction transaction = other.getClient().beginAsync(TestCluster.TIMEOUT).join();
    wrapped.execute(transaction, SAVE);
    wrapped.getInstance().getDataSource().close();
    wrapped.rollBack(transaction);

    assertThat(readItem()).isEqualTo("100,10,7");
  }

  @Test
  void versionContinuesAtMinimumOfItsType() throws Exception {
    long max = engine == Engine.SQLITE ? Long.MAX_VALUE : Short.MAX_VALUE;
    database.execute("UPDATE item SET version = " + (max - 1));
    assertVersionAfterUndo(~max, SAVE);
    database.execute("UPDATE item SET version = " + max);
    assertVersionAfterUndo(
        ~max + 1, "UPDATE item SET price = 1, version = " + ~max + " WHERE id = 1");
    database.execute("UPDATE item SET version = " + max);
    assertVersionAfterUndo(~max + 1, DEBIT);
  }

  @Test
  void everyAdditionToReservableColumnAdvancesVersion() throws Exception {
    commitStatement(DEBIT, "100,9,6");
    commitStatement("UPDATE item SET quantity = quantity + 5 WHERE id = 1", "100,14,7");
    commitStatement(
        "UPDATE item SET quantity = quantity - 1, version = version + 1 WHERE id = 1", "100,13,8");
    commitStatement("UPDATE item SET quantity = quantity - 1, price = 1 WHERE id = 1", "1,12,9");
    commitStatement("UPDATE book SET copies = copies - 1 WHERE item_id = 1", "1,12,10");
    commitStatement("UPDATE book SET copies = copies + 1 WHERE item_id = 1", "1,12,11");
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      executeSql(connection, DEBIT);
      executeSql(connection, "UPDATE book SET copies = copies - 1 WHERE item_id = 1");
    }
    assertThat(readItem()).isEqualTo("1,11,13");
  }

  @Test
  void triggerThatReservationFiresIsNoConflict() throws Exception {
    database.execute("ALTER TABLE item ADD write_count INT DEFAULT 0");
    String trigger = "CREATE TRIGGER count_write BEFORE UPDATE ON item FOR EACH ROW ";
    String assignment = "NEW.write_count = OLD.write_count + 1";
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "CREATE FUNCTION count_write() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN "
              + assignment
              + "; RETURN NEW; END'");
    }
    database.execute(
        chooseSql(
            "SELECT 1", trigger + "EXECUTE FUNCTION count_write()", trigger + "SET " + assignment));

    assertVersionAfterUndo(8, SAVE, DEBIT);
  }

  @Test
  void updateOfUndeclaredVersionIsRefusedUnlessTableIsUnversioned() throws Exception {
    for (String table : List.of("note", "document")) {
      database.execute(
          "CREATE TABLE "
              + table
              + " (id INT PRIMARY KEY, version INT, lock_no INT, conversion INT, api_version VARCHAR(9))",
          "INSERT INTO " + table + " VALUES (1, 0, 0, 0, 'a')");
    }
    try (Connection connection = wrapped.getInstance().getPool().getConnection()) {
      assertThat(QuorateSchema.listUndeclaredVersions(connection, createOptions().build()))
          .map(version -> version.table() + "." + version.column())
          .containsExactly("item.version", "note.version", "note.lock_no");
    }
    String onConflict = "ON CONFLICT (id) DO UPDATE SET";
    for (String sql :
        List.of(
            "UPDATE note SET version = 1 WHERE id = 1 AND version = 0",
            "INSERT INTO note VALUES (1, 0, 0, 0, 'b') %s lock_no = note.lock_no + 1"
                .formatted(chooseSql(onConflict, onConflict, "ON DUPLICATE KEY UPDATE")))) {
      wrapped.assertRefused("note", sql, "is named like a version");
    }

    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(
        transaction,
        "UPDATE note SET conversion = 1, api_version = 'b' WHERE id = 1",
        "UPDATE document SET conversion = 1, version = version + 1 WHERE id = 1 AND version = 0");
    wrapped.rollBack(transaction);

    assertThat(database.queryRows("SELECT * FROM note UNION ALL SELECT * FROM document"))
        .containsExactly("1,0,0,0,a", "1,0,0,0,a");
  }

  @Test
  void timestampVersionIsRefused() throws Exception {
    database.execute("CREATE TABLE note (id INT PRIMARY KEY, version TIMESTAMP NULL)");
    wrapped.getInstance().getDataSource().addVersionColumn("note", "version");

    wrapped.assertRefused(
        "note", "INSERT INTO note VALUES (1, NULL)", "version column note.version");
  }

  @Test
  void savesOfEarlierReadsLoseNoAmountAndKeepNoUndoneOne() throws Exception {
    database.execute("UPDATE item SET quantity = 1000000");
    List<CompletableFuture<Integer>> writers = new ArrayList<>();
    for (int seed = 0; seed < 4; seed++) {
      Random random = new Random(seed);
      writers.add(
          CompletableFuture.supplyAsync(
              () -> IntStream.range(0, 40).map(index -> changeQuantity(random)).sum(),
              task -> new Thread(task).start()));
    }
    int committedSum = writers.stream().mapToInt(CompletableFuture::join).sum();
    wrapped.waitUntilSettled();

    assertThat(readItem()).startsWith("100," + (1_000_000 + committedSum) + ",");
  }

  /**
   * Returns the committed amount. The read precedes the transaction, so only its version counts.
   */
  private int changeQuantity(Random random) {
    int amount = random.nextInt(200) - 100;
    try (Connection reader = wrapped.getInstance().getPool().getConnection();
        GlobalTransaction transaction = wrapped.beginTransaction()) {
      String save =
          Queries.queryRows(
                  reader,
                  "SELECT quantity, version FROM item",
                  row ->
                      "UPDATE item SET quantity = %d, version = version + 1 WHERE id = 1 AND version = %d"
                          .formatted(row.getInt(1) + amount, row.getInt(2)))
              .get(0);
      reader.close();
      String sql =
          random.nextBoolean()
              ? save
              : "UPDATE item SET quantity = quantity + " + amount + " WHERE id = 1";
      List<Integer> counts = new ArrayList<>();
      wrapped.runInTransaction(
          transaction, connection -> counts.addAll(SqlWrite.createSingle(sql).execute(connection)));
      if (random.nextInt(3) == 0) {
        return 0;
      }
      transaction.commit();
      return counts.get(0) * amount;
    } catch (SQLException failure) {
      assertThat(failure.getSQLState()).as("%s", failure).isEqualTo("40001");
      return 0;
    }
  }

  private void commitStatement(String sql, String expectedItem) throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, sql);
    transaction.commit();
    wrapped.waitUntilSettled();
    assertThat(readItem()).as(sql).isEqualTo(expectedItem);
  }

  private void assertVersionAfterUndo(long expectedVersion, String... statements)
      throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, statements);
    wrapped.rollBack(transaction);
    assertThat(readItem()).isEqualTo("100,10," + expectedVersion);
  }

  private String readItem() throws SQLException {
    return database.queryRows("SELECT price, quantity, version FROM item").get(0);
  }
}
