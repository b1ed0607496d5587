package dev.quorate.jdbc.servers.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write is refused if the server would reject its undo. */
final class RejectedUndoTest {
  /** The server would not accept row 1 again after {@code laterSql}, and would accept row 2. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          POSTGRESQL | CREATE DOMAIN code AS TEXT; CREATE TABLE item (id INT PRIMARY KEY, "a VALUE" code) | (1, 'VALUE'), (2, 'b') | ALTER DOMAIN code ADD CHECK (VALUE <> 'VALUE') NOT VALID
          POSTGRESQL | CREATE TYPE size AS ENUM ('s', 'm'); CREATE DOMAIN base AS size; CREATE DOMAIN code AS base; CREATE TABLE item (id INT PRIMARY KEY, v code) | (1, 's'), (2, 'm') | ALTER DOMAIN base ADD CHECK (VALUE <> 's') NOT VALID
          POSTGRESQL | CREATE DOMAIN code AS INT; CREATE TYPE pair AS (codes code[], n INT); CREATE TABLE item (id INT PRIMARY KEY, v pair[]) | (1, ARRAY[('{1, -1}', 0)::pair]), (2, ARRAY[('{1}', 0)::pair]) | ALTER DOMAIN code ADD CHECK (VALUE > 0) NOT VALID
          POSTGRESQL | CREATE DOMAIN expiry AS TIMESTAMPTZ CHECK (VALUE > now()); CREATE TABLE item (id INT, v expiry) | (1, now() + '1 us'), (2, now() + '1 hour') | SELECT 1
          POSTGRESQL | CREATE DOMAIN code AS TEXT; CREATE TABLE item (id INT PRIMARY KEY, v code) | (1, '{'), (2, '{}') | ALTER DOMAIN code ADD CHECK (VALUE::jsonb IS NOT NULL) NOT VALID
          POSTGRESQL | CREATE DOMAIN code AS INT; CREATE TYPE span AS RANGE (subtype = code); CREATE TABLE item (id INT PRIMARY KEY, v span) | (1, '[-1,2]'), (2, '[1,2]') | ALTER DOMAIN code ADD CHECK (VALUE > 0) NOT VALID
          POSTGRESQL | CREATE FUNCTION is_allowed(n INT) RETURNS BOOLEAN IMMUTABLE RETURN true; CREATE TABLE item (id INT PRIMARY KEY CHECK (is_allowed(id))) | (1), (2) | CREATE OR REPLACE FUNCTION is_allowed(n INT) RETURNS BOOLEAN IMMUTABLE RETURN n > 1
          POSTGRESQL | CREATE TABLE item (id INT PRIMARY KEY, v INT) PARTITION BY LIST (id); CREATE TABLE first PARTITION OF item FOR VALUES IN (1); CREATE TABLE other PARTITION OF item DEFAULT | (1, -1), (2, -1) | ALTER TABLE first ADD CHECK (v > 0) NOT VALID
          POSTGRESQL | CREATE TABLE ban (id INT); CREATE FUNCTION is_allowed(n INT) RETURNS BOOLEAN STABLE RETURN n NOT IN (TABLE ban); CREATE TABLE item (id INT PRIMARY KEY, v INT CHECK (is_allowed(v))) | (1, 1), (2, 2) | INSERT INTO ban VALUES (1)
          POSTGRESQL | CREATE TABLE item (id INT PRIMARY KEY, v INT) | (1, NULL), (2, 2) | ALTER TABLE item ADD NOT NULL v NOT VALID
          SQLITE | CREATE TABLE item (id INTEGER PRIMARY KEY, v TEXT CHECK (v > current_timestamp)) | (1, datetime('now', '+1 hour')), (2, '2999-01-01') | SELECT 1
          SQLITE | CREATE TABLE item (id INT, v TEXT CHECK (item.v>=CURRENT_DATE AND length(v) * .5 > 1.5)) | (1, date('now', '+1 day')), (2, '2999-01-01') | SELECT 1
          MARIADB | CREATE TABLE item (id INT PRIMARY KEY) | (1), (2) | ALTER TABLE item ADD v POINT NOT NULL; UPDATE item SET v = POINT(1, 1) WHERE id = 2
          """)
  void deleteOfUnrestorableRowIsRefused(
      Engine engine, String definitionSql, String rowsSql, String laterSql) throws Exception {
    // Without the declarations, a check that is not immutable would refuse both rows.
    try (WrappedDatabase wrapped =
            new WrappedDatabase(
                new ScratchDatabase(engine),
                pool -> {},
                DataSourceOptions.builder()
                    .declareCheckSafe("expiry_check")
                    .declareCheckSafe("item_v_check"));
        Connection local = wrapped.getInstance().getDataSource().getConnection()) {
      ScratchDatabase database = wrapped.getDatabase();
      assumeTrue(
          !laterSql.contains("ADD NOT NULL")
              || database.getConnection().getMetaData().getDatabaseMajorVersion() >= 18,
          "The syntax needs PostgreSQL 18");
      database.execute(definitionSql.split(";", -1));
      database.execute("INSERT INTO item VALUES " + rowsSql);
      Queries.executeSql(local, "DELETE FROM item WHERE id = 9"); // Caches the definition.
      database.execute(laterSql.split(";", -1));

      wrapped.assertRefused("item", "DELETE FROM item WHERE id = 1", "undo");
      wrapped.assertUndone("item", "DELETE FROM item WHERE id = 2");
      wrapped.assertUndone("item", "UPDATE item AS i SET id = 3 WHERE id = 2");

      Queries.executeSql(local, "DELETE FROM item WHERE id = 1");
      assertThat(database.queryRows("SELECT id FROM item")).containsExactly("2");
    }
  }

  @Test
  void violatedDomainPermitsUpdateOfAnotherColumn() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.POSTGRESQL)) {
      wrapped
          .getDatabase()
          .execute(
              "CREATE DOMAIN code AS INT",
              "CREATE TABLE item (id INT PRIMARY KEY, v code, note TEXT)",
              "INSERT INTO item VALUES (1, -1)",
              "ALTER DOMAIN code ADD CHECK (VALUE > 0) NOT VALID");

      wrapped.assertUndone("item", "UPDATE item SET note = 'paid'");
      wrapped.assertRefused("item", "UPDATE item SET v = 1", "undo");
    }
  }

  @Test
  void trialCoversOnlyTheTablesOnWhichTheUndoDepends() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.MARIADB);
    database.execute(
        "CREATE TABLE region (id INT PRIMARY KEY)",
        "CREATE TABLE depot (id INT PRIMARY KEY, location POINT NOT NULL, photo BLOB, FOREIGN KEY (id) REFERENCES region (id))",
        "CREATE TABLE history (n INT)",
        "INSERT INTO region VALUES (1)",
        "INSERT INTO depot VALUES (1, POINT(1, 1), '')");
    try (WrappedDatabase wrapped =
            new WrappedDatabase(
                database,
                pool -> pool.setConnectionInitSql("SET innodb_lock_wait_timeout = 1"),
                DataSourceOptions.builder());
        Connection other = DriverManager.getConnection(database.getUrl())) {
      other.setAutoCommit(false);
      Queries.executeSql(other, "INSERT INTO history VALUES (1)");
      GlobalTransaction transaction = wrapped.beginTransaction();

      wrapped.runInTransaction(
          transaction,
          connection -> {
            connection.setAutoCommit(false);
            for (String sql :
                List.of(
                    "DELETE FROM depot", "DELETE FROM region", "INSERT INTO history VALUES (2)")) {
              Queries.executeSql(connection, sql);
            }
            connection.commit();
          });

      other.rollback();
      wrapped.rollBack(transaction);
      assertThat(database.queryRows("SELECT id FROM depot")).containsExactly("1");
    }
  }

  @Test
  void trialRestoresTheRowsThatACheckReads() throws Exception {
    try (WrappedDatabase wrapped =
        new WrappedDatabase(
            new ScratchDatabase(Engine.POSTGRESQL),
            pool -> {},
            DataSourceOptions.builder().declareCheckSafe("loan_id_check"))) {
      wrapped
          .getDatabase()
          .execute(
              "CREATE TABLE customer (id INT PRIMARY KEY)",
              "CREATE FUNCTION is_customer(n INT) RETURNS BOOLEAN STABLE RETURN n IN (TABLE customer)",
              "CREATE TABLE loan (id INT PRIMARY KEY CHECK (is_customer(id)))",
              "INSERT INTO customer VALUES (1)",
              "INSERT INTO loan VALUES (1)");

      wrapped.assertUndone(
          List.of("customer", "loan"),
          connection -> {
            connection.setAutoCommit(false);
            Queries.executeSql(connection, "DELETE FROM loan");
            Queries.executeSql(connection, "DELETE FROM customer");
            connection.commit();
          });
    }
  }

  @Test
  void updateOfARowThatItsBranchInsertedNeedsNoTrial() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.MARIADB)) {
      wrapped
          .getDatabase()
          .execute("CREATE TABLE depot (id INT PRIMARY KEY, location POINT NOT NULL, n BLOB)");
      String deleteCountSql =
          "SELECT variable_value FROM information_schema.session_status WHERE variable_name = 'Handler_delete'";

      wrapped.assertUndone(
          List.of("depot"),
          connection -> {
            connection.setAutoCommit(false);
            Queries.executeSql(connection, "INSERT INTO depot VALUES (1, POINT(1, 1), '')");
            Queries.executeSql(connection, "UPDATE depot SET n = 1 WHERE id = 1");
            String deleteCount = Queries.queryString(connection, deleteCountSql);
            connection.commit();
            assertThat(Queries.queryString(connection, deleteCountSql)).isEqualTo(deleteCount);
            connection.commit();
          });
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"PRIMARY KEY", ""})
  @DisabledIfSystemProperty(named = "quorate.test.mysql", matches = "false")
  void rowWithInvalidVirtualValueIsRestored(String key) throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.MYSQL)) {
      wrapped
          .getDatabase()
          .execute(
              "CREATE TABLE item (id INT " + key + ", v TEXT)",
              "INSERT INTO item VALUES (1, 'abcdef'), (2, '999'), (3, '1'), (4, 'x'), (5, '0')",
              "ALTER TABLE item ADD short VARCHAR(3) AS (v) VIRTUAL, ADD tiny TINYINT AS (v) VIRTUAL");
      wrapped.assertUndone("item", "DELETE FROM item WHERE id = 1");
      wrapped.assertUndone("item", "DELETE FROM item");
      wrapped.assertUndone("item", "UPDATE IGNORE item SET v = '2'");
    }
  }

  @Test
  @DisabledIfSystemProperty(named = "quorate.test.mysql", matches = "false")
  void virtualColumnPermitsNoTruncationOfAStoredValue() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.MYSQL)) {
      ScratchDatabase database = wrapped.getDatabase();
      database.execute(
          "CREATE TABLE item (v VARCHAR(9), size INT AS (length(v)) VIRTUAL)",
          "INSERT INTO item (v) VALUES ('abcdef')");
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, "DELETE FROM item");
      database.execute("ALTER TABLE item MODIFY v VARCHAR(3)");

      transaction.rollback();

      assertThat(wrapped.waitForConflict()).contains("1406");
      assertThat(database.dumpTable("item")).isEmpty();
    }
  }

  @Test
  void deleteOfUnrestorableRowIsRefusedDespiteSafeTrigger() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
    database.execute(
        "CREATE DOMAIN amount AS INT",
        "CREATE TABLE item (id INT PRIMARY KEY, v amount)",
        "CREATE TABLE audit (id INT)",
        "INSERT INTO item VALUES (1, -1)",
        "ALTER DOMAIN amount ADD CHECK (VALUE > 0) NOT VALID",
        "CREATE FUNCTION insert_audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit VALUES (1); RETURN NULL; END$$",
        "CREATE TRIGGER insert_audit AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION insert_audit()");
    try (WrappedDatabase wrapped =
        new WrappedDatabase(
            database, pool -> {}, DataSourceOptions.builder().declareTriggersSafe("item"))) {
      wrapped.assertRefused("item", "DELETE FROM item WHERE id = 1", "undo");
    }
  }

  @Test
  void trialIgnoresTheInputFormatsOfItsSession() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
    database.execute(
        "CREATE FUNCTION is_positive(n INT) RETURNS BOOLEAN IMMUTABLE RETURN n > 0",
        "CREATE TABLE item (id INT PRIMARY KEY CHECK (is_positive(id)), body XML)",
        "INSERT INTO item VALUES (1, 'no document')");
    try (WrappedDatabase wrapped =
        new WrappedDatabase(
            database,
            pool -> pool.setConnectionInitSql("SET xmloption = document"),
            DataSourceOptions.builder())) {
      wrapped.assertUndone("item", "DELETE FROM item");
    }
  }

  @Test
  void trialFiresNoDeferredTriggerOfAnotherTable() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
    database.execute(
        "CREATE FUNCTION is_positive(n INT) RETURNS BOOLEAN IMMUTABLE RETURN n > 0",
        "CREATE TABLE item (id INT PRIMARY KEY CHECK (is_positive(id)))",
        "INSERT INTO item VALUES (1)",
        "CREATE TABLE note (id INT PRIMARY KEY)",
        "CREATE SEQUENCE call_count",
        "CREATE FUNCTION count_call() RETURNS TRIGGER LANGUAGE plpgsql AS $$BEGIN PERFORM nextval('call_count'); RETURN NULL; END$$",
        "CREATE CONSTRAINT TRIGGER counter AFTER INSERT ON note INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION count_call()");
    try (WrappedDatabase wrapped =
        new WrappedDatabase(
            database, pool -> {}, DataSourceOptions.builder().declareTriggersSafe("note"))) {
      wrapped.assertUndone(
          List.of("item", "note"),
          connection -> {
            connection.setAutoCommit(false);
            Queries.executeSql(connection, "DELETE FROM item");
            Queries.executeSql(connection, "INSERT INTO note VALUES (1)");
            connection.commit();
          });

      assertThat(database.queryRows("SELECT last_value FROM call_count")).containsExactly("1");
    }
  }

  @Test
  void deleteOfRowWhoseDomainWillExpireIsRefused() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.POSTGRESQL)) {
      wrapped
          .getDatabase()
          .execute(
              "CREATE DOMAIN expiry AS TIMESTAMPTZ CHECK (VALUE > now())",
              "CREATE TABLE item (id INT, v expiry)",
              "INSERT INTO item VALUES (1, now() + '1 hour')");

      wrapped.assertRefused("item", "DELETE FROM item WHERE id = 1", "undo");
    }
  }

  @Test
  void batchNoticesAChangedReplicaIdentityAtOnce() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.POSTGRESQL)) {
      ScratchDatabase database = wrapped.getDatabase();
      database.execute(
          "CREATE TABLE item (id INT PRIMARY KEY)",
          "CREATE PUBLICATION " + database.getName() + " FOR TABLE item");
      try {
        wrapped.assertUndone(List.of("item"), RejectedUndoTest::insertBatch);
        database.execute("ALTER TABLE item REPLICA IDENTITY NOTHING");

        assertThatThrownBy(
                () ->
                    wrapped.runInTransaction(
                        wrapped.beginTransaction(), RejectedUndoTest::insertBatch))
            .hasMessageContaining("REPLICA IDENTITY");
        assertThat(database.dumpTable("item")).isEmpty();
      } finally {
        database.execute("DROP PUBLICATION " + database.getName());
      }
    }
  }

  private static void insertBatch(Connection connection) throws SQLException {
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO item VALUES (?)")) {
      for (int id = 1; id <= 4; id++) {
        insert.setInt(1, id);
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
  void deleteOfExplicitDocumentIdIsRefused(Engine engine) throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(engine)) {
      wrapped
          .getDatabase()
          .execute(
              "CREATE TABLE review (FTS_DOC_ID BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY, body TEXT, stars INT, FULLTEXT (body))",
              "INSERT INTO review (body) VALUES ('first'), ('second')");

      wrapped.assertRefused("review", "DELETE FROM review WHERE body = 'first'", "undo");
      wrapped.runInTransaction(
          wrapped.beginTransaction(),
          connection -> {
            connection.setAutoCommit(false);
            Queries.executeSql(connection, "INSERT INTO review VALUES (10, 'third', 1)");
            assertThatThrownBy(
                    () ->
                        Queries.executeSql(
                            connection,
                            "UPDATE review SET FTS_DOC_ID = 11, body = 'new' WHERE FTS_DOC_ID = 10"))
                .hasMessageContaining("removes an FTS_DOC_ID");
            connection.rollback();
          });
      wrapped.assertUndone("review", "UPDATE review SET stars = 5");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true | (id INT, v INT) | item
          true | (id INT NOT NULL UNIQUE, v INT) | item
          true | (id INT PRIMARY KEY, v INT); ALTER TABLE item REPLICA IDENTITY NOTHING | item
          true | (id INT, v INT, PRIMARY KEY (id) INCLUDE (v)) | item WHERE (v > 0)
          true | (id INT PRIMARY KEY, v INT) | item (v)
          true | (id INT, v INT); ALTER TABLE item REPLICA IDENTITY FULL | item (v)
          true | (id INT, v INT) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF item DEFAULT | leaf
          true | (id INT, v INT) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF item DEFAULT | item WITH (publish_via_partition_root)
          false | (id INT PRIMARY KEY, v INT) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF item DEFAULT | item
          false | (id INT PRIMARY KEY, v INT) | item
          false | (id INT PRIMARY KEY, v INT) | item (id) WHERE (id > 0)
          false | (id INT, v INT) | item WITH (publish = 'insert')
          false | (id INT, v INT); CREATE TABLE other (id INT) | other
          false | (id INT, v INT); ALTER TABLE item REPLICA IDENTITY FULL | item WHERE (v > 0)
          false | (id INT NOT NULL UNIQUE, v INT); ALTER TABLE item REPLICA IDENTITY USING INDEX item_id_key | item
          """)
  void insertIsRefusedIfAPublicationForbidsItsDelete(
      boolean isRefused, String definitionSql, String publicationSql) throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.POSTGRESQL)) {
      ScratchDatabase database = wrapped.getDatabase();
      database.execute(("CREATE TABLE item " + definitionSql).split(";", -1));
      wrapped.assertUndone("item", "INSERT INTO item VALUES (1, 1)"); // Caches the definition.
      database.execute("CREATE PUBLICATION " + database.getName() + " FOR TABLE " + publicationSql);
      try {
        if (isRefused) {
          wrapped.assertRefused("item", "INSERT INTO item VALUES (1, 1)", "REPLICA IDENTITY");
        } else {
          wrapped.assertUndone("item", "INSERT INTO item VALUES (1, 1)");
        }
      } finally {
        database.execute("DROP PUBLICATION " + database.getName());
      }
    }
  }
}
