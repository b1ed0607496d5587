package dev.quorate.jdbc.servers.migrations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * After unguarded DDL, an undo restores no value into another column and is not retried forever.
 */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class RecordedDefinitionTest extends EngineTest {
  @Test
  void newColumnWithTheFormerNameIsAConflict() throws SQLException {
    createStock();

    rollBackAfterDdl(
        "DELETE FROM stock WHERE id = 1",
        "ALTER TABLE stock RENAME COLUMN quantity TO former_quantity",
        "ALTER TABLE stock ADD COLUMN quantity INT");

    assertThat(wrapped.waitForConflict()).contains("may have replaced the recorded column");
    assertThat(database.queryRows("SELECT id FROM stock WHERE id = 1")).isEmpty();
  }

  @Test
  void columnInsertedBeforeARecordedOneIsCompatible() throws SQLException {
    assumeTrue(engine.isMysqlFamily(), "Only MariaDB and MySQL have AFTER and FIRST");
    createStock();
    String rowsSql = "SELECT id, quantity, depot FROM stock ORDER BY id";
    List<String> expectedRows = database.queryRows(rowsSql);

    rollBackAfterDdl(
        "UPDATE stock SET depot = 77 WHERE id = 1", "ALTER TABLE stock ADD note TEXT AFTER id");
    wrapped.waitUntilSettled();
    rollBackAfterDdl(
        "DELETE FROM stock WHERE id = 2",
        "ALTER TABLE stock ADD weight INT AFTER id, ADD sold_on DATE FIRST");
    wrapped.waitUntilSettled();

    assertThat(database.queryRows(rowsSql)).isEqualTo(expectedRows);
  }

  /** The catalog equals that after a rename of {@code quantity} and a new column of that name. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void columnOfTheSameTypeDirectlyBeforeARecordedOneIsCompatible() throws SQLException {
    assumeTrue(engine == Engine.MARIADB, "One server with AFTER suffices");
    createStock();

    rollBackAfterDdl("DELETE FROM stock WHERE id = 1", "ALTER TABLE stock ADD weight INT AFTER id");

    assertThatCode(wrapped::waitUntilSettled).doesNotThrowAnyException();
  }

  /** The catalog equals that after an online schema change, whose copy must get the undo. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void undoDoesNotWriteANewTableWithTheSameColumns() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "One server suffices");
    createStock();

    rollBackAfterDdl(
        "DELETE FROM stock WHERE id = 1",
        "ALTER TABLE stock RENAME TO former_stock",
        "CREATE TABLE stock (LIKE former_stock INCLUDING ALL)");
    wrapped.waitUntilSettled();

    assertThat(database.queryRows("SELECT id FROM stock")).isEmpty();
  }

  @Test
  void droppedAndAddedColumnIsAConflict() throws SQLException {
    database.execute(
        "CREATE TABLE product (id INT PRIMARY KEY, price INT, name TEXT)",
        "INSERT INTO product VALUES (1, 5, 'lamp')");

    rollBackAfterDdl(
        "DELETE FROM product WHERE id = 1",
        "ALTER TABLE product DROP COLUMN price",
        "ALTER TABLE product ADD COLUMN price INT");

    assertThat(wrapped.waitForConflict()).contains("may have replaced the recorded column");
  }

  /** On SQLite, the record of a table without other columns omits their identities. */
  @ParameterizedTest
  @ValueSource(strings = {"", ", name TEXT"})
  void replacedColumnOfAnUpdateIsAConflict(String otherColumns) throws SQLException {
    database.execute(
        "CREATE TABLE product (id INTEGER PRIMARY KEY, price INT" + otherColumns + ")",
        "INSERT INTO product (id, price) VALUES (1, 5)");

    rollBackAfterDdl(
        "UPDATE product SET price = 6 WHERE id = 1",
        "ALTER TABLE product RENAME COLUMN price TO former_price",
        "ALTER TABLE product ADD COLUMN price INT DEFAULT 6");

    assertThat(wrapped.waitForConflict()).contains("may have replaced the recorded column");
  }

  @Test
  void renamedAndAddedLastColumnIsAConflict() throws SQLException {
    createStock();

    rollBackAfterDdl(
        "DELETE FROM stock WHERE id = 1",
        "ALTER TABLE stock RENAME COLUMN depot TO former_depot",
        "ALTER TABLE stock ADD COLUMN depot INT");

    assertThat(wrapped.waitForConflict()).contains("may have replaced the recorded column");
  }

  @Test
  void newEnumValueIsCompatibleAndARenamedOneIsAConflict() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL renames enum values");
    database.execute(
        "CREATE TYPE state AS ENUM ('open', 'closed')",
        "CREATE TABLE ticket (id INT PRIMARY KEY, state state)",
        "INSERT INTO ticket VALUES (1, 'closed')");
    String deleteSql = "DELETE FROM ticket WHERE id = 1";

    rollBackAfterDdl(deleteSql, "ALTER TYPE state ADD VALUE 'new' BEFORE 'open'");
    wrapped.waitUntilSettled();
    database.execute("ALTER TYPE state RENAME VALUE 'open' TO 'active'");
    wrapped.assertUndone("ticket", deleteSql);
    rollBackAfterDdl(
        deleteSql,
        "ALTER TYPE state RENAME VALUE 'closed' TO 'resolved'",
        "ALTER TYPE state ADD VALUE 'closed'");

    assertThat(wrapped.waitForConflict()).contains("An enum value of state");
  }

  /** The restore of a dump creates the values in their sort order. */
  @Test
  void recreatedEnumIsCompatibleAndSwappedLabelsAreAConflict() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has enum types");
    database.execute(
        "CREATE TYPE state AS ENUM ('open', 'closed')",
        "ALTER TYPE state ADD VALUE 'new' BEFORE 'open'",
        "CREATE TABLE ticket (id INT PRIMARY KEY, state state)",
        "INSERT INTO ticket VALUES (1, 'closed')");
    String deleteSql = "DELETE FROM ticket WHERE id = 1";

    rollBackAfterDdl(
        deleteSql,
        "ALTER TABLE ticket ALTER state TYPE text",
        "DROP TYPE state",
        "CREATE TYPE state AS ENUM ('new', 'open', 'closed')",
        "ALTER TABLE ticket ALTER state TYPE state USING state::state");
    wrapped.waitUntilSettled();
    assertThat(database.queryRows("SELECT state FROM ticket")).containsExactly("closed");
    rollBackAfterDdl(
        deleteSql,
        "ALTER TYPE state RENAME VALUE 'open' TO 'former'",
        "ALTER TYPE state RENAME VALUE 'closed' TO 'open'",
        "ALTER TYPE state RENAME VALUE 'former' TO 'closed'");

    assertThat(wrapped.waitForConflict()).contains("An enum value of state");
  }

  @Test
  void valueThatANewIndexRejectsIsAConflict() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL || engine == Engine.SQLITE);
    database.execute(
        "CREATE TABLE product (id INT PRIMARY KEY, detail TEXT)",
        chooseSql(
            "INSERT INTO product VALUES (1, 'no JSON')",
            "INSERT INTO product SELECT 1, string_agg(md5(CAST(n AS text)), '') FROM generate_series(1, 200) n",
            ""));

    rollBackAfterDdl(
        "UPDATE product SET detail = NULL WHERE id = 1",
        "CREATE INDEX by_detail ON product (%s)"
            .formatted(chooseSql("json_extract(detail, '$.size')", "detail", "")));

    assertThat(wrapped.waitForConflict()).isNotEmpty();
  }

  @Test
  void replacedCheckIsNoticedByTheNextWrite() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has NOT VALID");
    createStock();
    database.execute("ALTER TABLE stock ADD CONSTRAINT in_range CHECK (quantity >= 0)");
    String updateSql = "UPDATE stock SET quantity = 1 WHERE id = 1";
    wrapped.assertUndone("stock", updateSql);

    database.execute(
        "ALTER TABLE stock DROP CONSTRAINT in_range, ADD CONSTRAINT in_range CHECK (quantity < 5) NOT VALID");

    wrapped.assertRefused("stock", updateSql, "stock");
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "partitioned"})
  void unloggedTableIsNoticedByTheNextWrite(String table) throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has unlogged tables");
    database.execute(
        "CREATE TABLE plain (id INT PRIMARY KEY)",
        "CREATE TABLE partitioned (id INT PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE part PARTITION OF partitioned DEFAULT");
    String insertSql = "INSERT INTO " + table + " VALUES (1)";
    wrapped.assertUndone(table, insertSql);

    database.execute("ALTER TABLE plain SET UNLOGGED", "ALTER TABLE part SET UNLOGGED");

    wrapped.assertRefused(table, insertSql, "unlogged");
  }

  private void rollBackAfterDdl(String writeSql, String... ddlStatements) throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, writeSql);
    database.execute(ddlStatements);
    transaction.rollback();
  }
}
