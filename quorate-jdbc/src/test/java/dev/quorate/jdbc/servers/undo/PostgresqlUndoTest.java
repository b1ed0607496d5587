package dev.quorate.jdbc.servers.undo;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.io.ByteArrayInputStream;
import java.sql.Blob;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** PostgreSQL's large objects and deferrable unique keys. */
@EnumSource(value = Engine.class, names = "POSTGRESQL")
final class PostgresqlUndoTest extends EngineTest {
  @Test
  void swapAcrossStatementsIsUndoneButDeferrableRowKeyIsRefused() throws Exception {
    createStock();
    database.execute(
        "ALTER TABLE stock ADD UNIQUE (quantity) DEFERRABLE",
        "CREATE TABLE seat (id INT PRIMARY KEY DEFERRABLE)");

    wrapped.assertUndone(
        List.of("stock"),
        connection -> {
          connection.setAutoCommit(false);
          executeSql(connection, "SET CONSTRAINTS ALL DEFERRED");
          executeSql(connection, "UPDATE stock SET quantity = 20 WHERE id = 1");
          executeSql(connection, "UPDATE stock SET quantity = 10 WHERE id = 2");
          connection.commit();
        });
    wrapped.assertRefused("seat", "INSERT INTO seat VALUES (1)", "its key is deferrable");
  }

  @Test
  void undoDeletesOnlyLargeObjectsThatBranchCreated() throws Exception {
    database.execute("CREATE TABLE document (id INT PRIMARY KEY, content OID)");
    String sharedOid = queryString(database.getConnection(), "SELECT lo_from_bytea(0, 'shared')");
    database.execute("INSERT INTO document VALUES (1, " + sharedOid + ")");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          for (String sql :
              List.of(
                  "INSERT INTO document VALUES (2, ?)",
                  "UPDATE document SET content = ? WHERE id = 1")) {
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
              statement.setBlob(1, new ByteArrayInputStream(new byte[] {1, 2}));
              statement.executeUpdate();
            }
            connection.setSavepoint();
          }
          executeSql(connection, "INSERT INTO document VALUES (3, " + sharedOid + ")");
          connection.commit();
        });
    String objectQuery =
        "SELECT oid FROM pg_largeobject_metadata WHERE oid IN ("
            + String.join(",", database.queryRows("SELECT content FROM document"))
            + ")";
    assertThat(database.queryRows(objectQuery)).hasSize(3);
    wrapped.rollBack(transaction);

    assertThat(database.queryRows(objectQuery)).containsExactly(sharedOid);
    assertThat(database.queryRows("SELECT * FROM document")).containsExactly("1," + sharedOid);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE payment (id INT, year INT, FOREIGN KEY (id, year) REFERENCES purchase_1 ON DELETE CASCADE)",
        "ALTER TABLE purchase_1 ADD FOREIGN KEY (stock_id) REFERENCES stock",
        "ALTER TABLE purchase_1 ADD EXCLUDE (stock_id WITH =)"
      })
  void constraintOfOnePartitionIsRefused(String ddl) throws SQLException {
    createStock();
    database.execute(
        "CREATE TABLE purchase (id INT, year INT, stock_id INT, depot_id INT REFERENCES stock, PRIMARY KEY (id, year)) PARTITION BY LIST (year)",
        "CREATE TABLE purchase_1 PARTITION OF purchase FOR VALUES IN (1)",
        "CREATE TABLE line (id INT, year INT, FOREIGN KEY (id, year) REFERENCES purchase)");
    String insert = "INSERT INTO purchase VALUES (1, 1, 1)";
    wrapped.assertUndone("purchase", insert);
    database.execute(ddl);
    wrapped.assertRefused("purchase", insert, "one of its partitions");
  }

  @Test
  void invalidUniqueIndexDoesNotIdentifyRows() throws SQLException {
    database.execute(
        "CREATE TABLE entry (code INT NOT NULL, amount INT)",
        "INSERT INTO entry VALUES (1, 10), (1, 11), (2, 20)");
    assertThatThrownBy(
            () ->
                database.execute(
                    "SET lock_timeout = 500", "CREATE UNIQUE INDEX CONCURRENTLY ON entry (code)"))
        .isInstanceOf(SQLException.class);
    database.execute("RESET lock_timeout");
    wrapped.assertUndone("entry", "INSERT INTO entry VALUES (2, 21)");
    wrapped.assertUndone("entry", "UPDATE entry SET amount = 12 WHERE amount = 11");
  }

  @Test
  void undoCommitsSynchronouslyDespiteSessionSetting() throws Exception {
    try (WrappedDatabase pooled =
        new WrappedDatabase(
            new ScratchDatabase(engine),
            pool -> pool.setMaximumPoolSize(1),
            DataSourceOptions.builder()
                .borrowPhaseTwoConnectionPerBatch()
                .declareTriggersSafe("stock"))) {
      pooled
          .getDatabase()
          .execute(
              "CREATE TABLE stock (id INT PRIMARY KEY)",
              "CREATE TABLE observation (setting TEXT)",
              "CREATE FUNCTION record_setting() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO observation VALUES (current_setting('synchronous_commit')); RETURN NULL; END$$",
              "CREATE TRIGGER observer AFTER DELETE ON stock EXECUTE FUNCTION record_setting()");
      try (Connection connection = pooled.getInstance().getPool().getConnection()) {
        Queries.executeSql(connection, "SET synchronous_commit = off");
      }
      pooled.assertUndone("stock", "INSERT INTO stock VALUES (1)");
      assertThat(pooled.getDatabase().queryRows("SELECT * FROM observation")).containsExactly("on");
    }
  }

  @Test
  void uniqueValueOfOnePartitionStaysLocked() throws SQLException {
    database.execute(
        "CREATE TABLE purchase (id INT, year INT, invoice INT, PRIMARY KEY (id, year)) PARTITION BY LIST (year)",
        "CREATE TABLE purchase_1 PARTITION OF purchase FOR VALUES IN (1)",
        "INSERT INTO purchase VALUES (1, 1, 700)");
    String delete = "DELETE FROM purchase WHERE id = 1 AND year = 1";
    wrapped.assertUndone("purchase", delete);
    database.execute("CREATE UNIQUE INDEX ON purchase_1 (invoice)");
    wrapped.assertWaits(delete, "INSERT INTO purchase VALUES (2, 1, 700)");
  }

  @Test
  void tsqueryThatDiffersFromItsTextIsRefused() throws SQLException {
    database.execute(
        "CREATE TABLE search (id INT PRIMARY KEY, query TSQUERY)",
        "INSERT INTO search VALUES (1, 'a & b & c'), (2, 'a & (b & c)')");
    wrapped.assertUndone("search", "DELETE FROM search WHERE id = 1");
    wrapped.assertRefused("search", "DELETE FROM search WHERE id = 2", "no undo could restore it");
  }

  @Test
  void writeThroughBlobIsRefused() throws SQLException {
    database.execute(
        "CREATE TABLE document (id INT PRIMARY KEY, content OID)",
        "INSERT INTO document VALUES (1, lo_from_bytea(0, 'initial'))");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          Blob blob =
              Queries.queryRows(
                      connection,
                      "SELECT content FROM document WHERE id = 1 FOR UPDATE",
                      row -> row.getBlob(1))
                  .get(0);
          assertThat(blob.length()).isEqualTo(7);
          assertThatThrownBy(() -> blob.setBytes(1, new byte[] {1}))
              .isInstanceOf(SQLFeatureNotSupportedException.class);
          assertThatThrownBy(() -> blob.setBinaryStream(1))
              .isInstanceOf(SQLFeatureNotSupportedException.class);
          assertThatThrownBy(() -> blob.truncate(1))
              .isInstanceOf(SQLFeatureNotSupportedException.class);
          connection.commit();
        });
    wrapped.rollBack(transaction);
    assertThat(database.queryRows("SELECT encode(lo_get(content), 'escape') FROM document"))
        .containsExactly("initial");
  }

  @Test
  void replacedFunctionThatChangesLargeObjectIsRefused() throws SQLException {
    createStock();
    String oid = queryString(database.getConnection(), "SELECT lo_from_bytea(0, 'initial')");
    String function =
        "CREATE OR REPLACE FUNCTION get_price() RETURNS INT LANGUAGE plpgsql AS $$BEGIN %s RETURN 5; END$$";
    String insert = "INSERT INTO stock VALUES (4, get_price())";
    database.execute(function.formatted(""));
    wrapped.assertUndone("stock", insert);
    database.execute(function.formatted("PERFORM lo_put(" + oid + ", 0, 'changed');"));
    wrapped.assertRefused("pg_largeobject", insert, "get_price, which may write");
  }

  @Test
  void volatileFunctionOfExtensionAndQueryInArgumentAreRefused() throws SQLException {
    createStock();
    database.execute("CREATE EXTENSION dblink", "CREATE EXTENSION pgcrypto");
    wrapped.assertRefused(
        "stock", "SELECT * FROM dblink('DELETE FROM stock RETURNING id') AS t (id INT)", "dblink");
    wrapped.assertRefused(
        "stock",
        "SELECT query_to_xml('SELECT lo_' || 'unlink(1)', false, true, '')",
        "query_to_xml");
    wrapped.assertUndone("stock", "INSERT INTO stock VALUES (4, length(gen_random_bytes(4)))");
  }

  @Test
  void updateOfIdentityThatNoUndoMayAssignIsRefused() throws SQLException {
    database.execute(
        "CREATE TABLE product (id INT PRIMARY KEY, a INT GENERATED ALWAYS AS IDENTITY, b INT GENERATED BY DEFAULT AS IDENTITY)",
        "INSERT INTO product VALUES (1)");
    wrapped.assertUndone("product", "UPDATE product SET b = DEFAULT WHERE id = 1");
    wrapped.assertRefused(
        "product", "UPDATE product SET a = DEFAULT WHERE id = 1", "could not undo exactly");
  }

  @Test
  void deleteUnderCheckThatExpiresIsRefused() throws SQLException {
    database.execute(
        "CREATE TABLE hold (id INT PRIMARY KEY, day DATE CHECK (day <= CURRENT_DATE), expires_at TIMESTAMPTZ CHECK (expires_at > now()))",
        "INSERT INTO hold VALUES (1, '2020-01-01', NULL), (2, '2020-01-01', now() + interval '1 minute')");
    wrapped.assertUndone("hold", "DELETE FROM hold WHERE id = 1");
    wrapped.assertRefused("hold", "DELETE FROM hold WHERE id = 2", "no undo could restore it");
  }
}
