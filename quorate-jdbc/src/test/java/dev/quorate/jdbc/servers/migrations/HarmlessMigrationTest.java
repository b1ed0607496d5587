package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Migrations that must succeed although a writer of {@code stock} outlasts their timeout. */
@MethodSource("listEngines")
final class HarmlessMigrationTest extends EngineTest {
  private static final String TIMEOUT_MESSAGE = "could invalidate the undo";

  private GlobalTransaction writer;
  private Connection connection;

  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(engine -> engine != Engine.SQLITE);
  }

  @BeforeEach
  void beginWriterAndMigration() throws SQLException {
    createStock();
    database.execute("CREATE TABLE note (id INT PRIMARY KEY, content VARCHAR(99))");
    writer = wrapped.beginTransaction();
    wrapped.execute(writer, "UPDATE stock SET quantity = 7 WHERE id = 1");
    connection = MigrationOverlapTest.openMigrationConnection(wrapped, Duration.ZERO);
    connection.setAutoCommit(false);
  }

  @AfterEach
  void rollBackWriter() throws SQLException {
    connection.close();
    wrapped.rollBack(writer);
    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("10");
  }

  @Test
  void unsplitScriptMaySetIsolationLevel() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "Only pgJDBC runs several statements by default");
    String insertSql =
        "; INSERT INTO note VALUES ((SELECT count(*) FROM note), current_setting('transaction_isolation') || '; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE')";

    for (String setting :
        List.of(
            "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
            "/* first */ set transaction read write, isolation level repeatable\nread",
            "BEGIN ISOLATION LEVEL REPEATABLE READ",
            "SET LOCAL transaction_isolation TO 'repeatable read'")) {
      executeSql(connection, setting + insertSql);
      connection.commit();
      try (PreparedStatement statement = connection.prepareStatement(setting + insertSql)) {
        statement.execute();
      }
      connection.commit();
    }

    assertThat(database.queryRows("SELECT content FROM note"))
        .hasSize(8)
        .containsOnly("read committed; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE");
  }

  @Test
  void ordinaryScriptsDoNotWait() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "Only pgJDBC runs several statements by default");

    for (String sql :
        List.of(
            "CREATE TABLE tag (id SERIAL PRIMARY KEY, name VARCHAR(9) CHECK (length(name) > 0), created TIMESTAMP DEFAULT now()); CREATE INDEX ON tag (name); INSERT INTO tag (name) VALUES ('new')",
            "ALTER TABLE note ADD title TEXT; UPDATE note SET title = content; ALTER TABLE note ALTER title SET DEFAULT ''; DELETE FROM note",
            "DROP TABLE IF EXISTS tag; CREATE TABLE tag (LIKE note INCLUDING ALL); INSERT INTO tag SELECT * FROM note; DROP TABLE note; ALTER TABLE tag RENAME TO note; UPDATE note SET title = ''",
            "DROP TABLE IF EXISTS draft; CREATE TABLE draft AS SELECT id FROM note; DROP TABLE draft; SELECT id INTO draft FROM note; DELETE FROM draft",
            "SET LOCAL search_path TO %s, public; SET LOCAL lock_timeout = '9s'; DELETE FROM note",
            "CREATE TYPE color AS ENUM ('red'); COMMENT ON TABLE note IS 'CREATE VIEW'; GRANT SELECT ON note TO PUBLIC; DELETE FROM note",
            "SELECT pg_catalog.set_config('search_path', '', true); CREATE TABLE %s.tag (id INT); CREATE SEQUENCE %s.tag_id; ALTER TABLE ONLY %s.tag ALTER id SET DEFAULT nextval('%s.tag_id'::regclass); ALTER TABLE %s.tag ENABLE TRIGGER ALL; INSERT INTO %s.note VALUES (1); SELECT pg_catalog.setval('%s.tag_id', 1)")) {
      executeSql(connection, sql.replace("%s", database.getName()));
      connection.commit();
    }

    assertThat(database.queryRows("SELECT id FROM note")).containsExactly("1");
  }

  @Test
  void overloadOfExtensionDoesNotWait() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has extensions");
    database.execute(
        "CREATE EXTENSION IF NOT EXISTS citext SCHEMA public",
        "CREATE EXTENSION IF NOT EXISTS pgcrypto");

    assertThat(queryString(connection, "SELECT coalesce(MAX(id), 0) FROM note")).isEqualTo("0");
    executeSql(connection, "UPDATE note SET content = replace(gen_random_uuid()::text, '-', '')");
    executeSql(
        connection,
        "ALTER TABLE note ALTER content SET DEFAULT gen_salt('md5'); INSERT INTO note VALUES (1)");
    connection.commit();

    database.execute(
        "CREATE FUNCTION max(note) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT sum(quantity) FROM stock'");
    assertThatThrownBy(() -> executeSql(connection, "SELECT max(note) FROM note"))
        .hasMessageContaining(TIMEOUT_MESSAGE);
  }

  @Test
  void tableLockPrecedesAdditiveDdl() throws SQLException {
    String lockSql = chooseSql("LOCK TABLE stock", "LOCK TABLES stock WRITE");
    for (String sql :
        List.of(
            lockSql,
            "ALTER TABLE stock ADD weight INT",
            chooseSql("SELECT 1", "UNLOCK TABLES"),
            "COMMIT")) {
      executeSql(connection, sql);
    }
    connection.commit();
    executeSql(connection, "ALTER TABLE note ADD weight INT");
    executeSql(connection, chooseSql(lockSql + "; ALTER TABLE stock ADD height INT", lockSql));

    assertThatThrownBy(() -> executeSql(connection, "UPDATE stock SET weight = quantity"))
        .hasMessageContaining(TIMEOUT_MESSAGE);
    connection.commit();
    assertThat(database.queryRows("SELECT weight FROM note")).isEmpty();
  }
}
