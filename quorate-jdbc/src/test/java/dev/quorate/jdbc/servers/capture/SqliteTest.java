package dev.quorate.jdbc.servers.capture;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What only SQLite has: storage classes, conflict clauses and its own parameter syntax. */
final class SqliteTest {
  private WrappedDatabase wrapped;
  private ScratchDatabase database;

  @BeforeEach
  void createDatabase() throws Exception {
    wrapped = new WrappedDatabase(Engine.SQLITE);
    database = wrapped.getDatabase();
  }

  @AfterEach
  void dropDatabase() throws Exception {
    wrapped.close();
  }

  /** SQLite stores the first value of a repeated column, but the last one of the row id. */
  @Test
  void insertMayNameAColumnTwice() throws Exception {
    database.execute("CREATE TABLE note (id INTEGER PRIMARY KEY, size INT)");
    wrapped.assertUndone(
        "note",
        "INSERT INTO note (id, size, size) VALUES (1, 2, 3)",
        "INSERT INTO note (id, id, size) VALUES (4, 5, 6)");
  }

  /** The wrapper computes such a row from the parameters, unless SQLite may convert one. */
  @ParameterizedTest
  @ValueSource(
      strings = {"", "INT", "TEXT", "REAL", "BLOB", "NUMERIC", "TEXT COLLATE NOCASE UNIQUE"})
  void insertedValueOfEachClassIsUndone(String columnType) throws Exception {
    database.execute("CREATE TABLE note (id INTEGER PRIMARY KEY, body " + columnType + ")");
    List<@Nullable Object> values =
        Arrays.asList(
            null,
            7,
            Long.MIN_VALUE,
            1.0,
            true,
            "",
            "12",
            " 1e3",
            "a\0b",
            "\uFEFFa",
            "\uD800",
            new byte[0],
            new byte[] {0, -1});
    wrapped.assertUndone(
        List.of("note"),
        connection -> {
          try (PreparedStatement insert =
              connection.prepareStatement("INSERT INTO note VALUES (?, ?)")) {
            for (int index = 0; index < values.size(); index++) {
              insert.setInt(1, index);
              insert.setObject(2, values.get(index));
              insert.executeUpdate();
            }
          }
        });
  }

  @Test
  void tableMayBeNamedByAString() throws Exception {
    database.execute(
        "CREATE TABLE 'note' (id INTEGER PRIMARY KEY, 'body' TEXT DEFAULT 'a')",
        "INSERT INTO note VALUES (1, 'b'), (2, 'c')");
    wrapped.assertUndone(
        "note",
        "INSERT INTO 'note' VALUES (3, 'd')",
        "UPDATE 'note' SET body = 'e' WHERE 'note'.'id' = 1",
        "DELETE FROM 'note' WHERE body = 'c'");
  }

  @Test
  void everyStorageClassIsRestoredInEveryAffinity() throws Exception {
    database.execute(
        "CREATE TABLE cell (id INTEGER PRIMARY KEY, a INT, b REAL, c TEXT, d NUMERIC, e)");
    for (String value :
        List.of(
            "NULL",
            "1",
            "1.0",
            "-0.0",
            "9e999",
            "0.1",
            "'1'",
            "''",
            "x''",
            "x'00ff'",
            "'a' || char(0) || 'b'",
            "char(65533)",
            "-9223372036854775808")) {
      database.execute("INSERT INTO cell VALUES (NULL" + (", " + value).repeat(5) + ")");
    }
    wrapped.assertUndone("cell", "DELETE FROM cell");
    wrapped.assertUndone("cell", "UPDATE cell SET a = '7', b = 7, c = 7, d = 7.0, e = '7'");
    wrapped.assertUndone(
        "cell",
        "UPDATE cell SET a = a - 1",
        "INSERT INTO cell SELECT NULL, a, b, c, d, e FROM cell");
  }

  @Test
  void keysAreLockedAfterAffinityAndCollation() throws Exception {
    database.execute(
        "CREATE TABLE number (id NUMERIC PRIMARY KEY)",
        "CREATE TABLE code (id TEXT COLLATE RTRIM PRIMARY KEY) WITHOUT ROWID");
    wrapped.assertWaits(
        "INSERT INTO number VALUES (1)", "INSERT INTO number VALUES (1) ON CONFLICT DO NOTHING");
    wrapped.assertWaits("INSERT INTO number VALUES (1.0)", "DELETE FROM number WHERE id = '1'");
    wrapped.assertWaits("INSERT INTO code VALUES ('a')", "INSERT INTO code VALUES ('a  ')");
    wrapped.assertDoesNotWait("INSERT INTO code VALUES ('a')", "INSERT INTO code VALUES ('A')");
  }

  @Test
  void replaceRestoresDisplacedRowsAndTheirChildren() throws Exception {
    database.execute(
        "CREATE TABLE member (id INTEGER PRIMARY KEY, name TEXT UNIQUE)",
        "CREATE TABLE card (id INTEGER PRIMARY KEY, member_id REFERENCES MEMBER ON DELETE CASCADE)",
        "INSERT INTO member VALUES (1, 'ada'), (2, 'bob')",
        "INSERT INTO card VALUES (1, 1), (2, '2')");

    wrapped.assertUndone(
        List.of("member", "card"),
        connection ->
            executeSql(
                connection, "INSERT OR REPLACE INTO member VALUES (1, 'bob'), (NULL, 'bob')"));
  }

  @Test
  void cascadeFindsChildrenByCollationOfParent() throws Exception {
    database.execute(
        "CREATE TABLE member (name TEXT COLLATE NOCASE PRIMARY KEY)",
        "CREATE TABLE card (id INTEGER PRIMARY KEY, name TEXT REFERENCES member ON DELETE CASCADE)",
        "INSERT INTO member VALUES ('ada'), ('bob')",
        "INSERT INTO card VALUES (1, 'ADA'), (2, 'Bob')");

    wrapped.assertUndone(
        List.of("member", "card"), connection -> executeSql(connection, "DELETE FROM member"));
  }

  @Test
  void numberedAndNamedParametersKeepTheirIndexes() throws Exception {
    database.execute(
        "CREATE TABLE pair (a INT, b INT, c INT, PRIMARY KEY (a, b))",
        "INSERT INTO pair VALUES (1, 2, 3), (2, 2, 3)");
    wrapped.assertUndone(
        List.of("pair"),
        connection -> {
          try (PreparedStatement update =
              connection.prepareStatement(
                  "UPDATE pair SET c = ?2 + :step * :step WHERE b = ?1 AND a IN (?1, 1, 9)")) {
            update.setInt(1, 2);
            update.setInt(2, 100);
            update.setInt(3, 3);
            assertThat(update.executeUpdate()).isEqualTo(2);
          }
          assertThat(queryString(connection, "SELECT sum(c) FROM pair")).isEqualTo("218");
        });
  }

  @Test
  void triggerDeclaredSafeDoesNotCauseConflict() throws Exception {
    database.execute(
        "CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INT, revision INT)",
        "INSERT INTO stock VALUES (1, 10, 0)",
        "CREATE TRIGGER revise AFTER UPDATE OF quantity ON stock"
            + " BEGIN UPDATE stock SET revision = revision + 1 WHERE id = new.id; END");
    wrapped.getInstance().close();
    DataSourceOptions options = DataSourceOptions.builder().declareTriggersSafe("stock").build();
    try (ServiceInstance instance = new ServiceInstance(database, pool -> {}, options)) {
      try (GlobalTransaction ignored = instance.getClient().begin(TestCluster.TIMEOUT);
          Connection connection = instance.getDataSource().getConnection()) {
        executeSql(connection, "UPDATE stock SET quantity = 9");
        executeSql(connection, "UPDATE stock SET quantity = 8");
      }
      wrapped.waitUntilSettled();
    }
    assertThat(database.queryRows("SELECT quantity FROM stock")).containsExactly("10");
  }

  @Test
  void writesThatCannotBeUndoneAreRefused() throws Exception {
    database.execute(
        "CREATE TABLE note (id TEXT PRIMARY KEY, body TEXT)",
        "INSERT INTO note VALUES ('broken', CAST(x'ff' AS TEXT)), (NULL, '')",
        "CREATE TABLE tag (id INTEGER PRIMARY KEY, name UNIQUE ON CONFLICT REPLACE)");

    wrapped.assertRefused("note", "DELETE FROM note WHERE id = 'broken'", "not valid UTF-8");
    wrapped.assertRefused("note", "DELETE FROM note WHERE body = ''", "NULL in its key");
    wrapped.assertRefused("note", "INSERT INTO note (body) VALUES ('')", "NULL in its key");
    wrapped.assertRefused("note", "UPDATE OR REPLACE note SET body = ''", "UPDATE OR REPLACE");
    wrapped.assertRefused("note", "INSERT OR FAIL INTO note VALUES ('a', '')", "INSERT OR FAIL");
    wrapped.assertRefused("tag", "INSERT INTO tag VALUES (1, 'a')", "ON CONFLICT clause");
    wrapped.assertRefused("tag", "UPDATE note SET rowid = 5", "rowid");
  }

  @Test
  void normalSynchronousModeNeedsExplicitOptOut() {
    assertThatThrownBy(
            () ->
                new ServiceInstance(
                    database,
                    pool -> pool.setJdbcUrl(pool.getJdbcUrl() + "&synchronous=NORMAL"),
                    DataSourceOptions.DEFAULTS))
        .hasMessageContaining("synchronous is below FULL")
        .hasMessageContaining("skipDurabilityCheck");
  }

  @Test
  void uncapturedWriteWithReturningCommits() throws SQLException {
    database.execute(
        "CREATE TABLE purchase (id INTEGER PRIMARY KEY, amount INT)",
        "CREATE TABLE audit (id INT)",
        "CREATE TRIGGER audit_purchase AFTER INSERT ON purchase BEGIN INSERT INTO audit VALUES (NEW.id); END");
    for (int id = 1; id <= 2; id++) {
      try (Connection connection = wrapped.getInstance().getDataSource().getConnection();
          Statement statement = connection.createStatement()) {
        connection.setAutoCommit(id == 1);
        try (ResultSet rows =
            statement.executeQuery("INSERT INTO purchase (amount) VALUES (5) RETURNING id")) {
          assertThat(rows.next()).isTrue();
          assertThat(rows.getInt("id")).isEqualTo(id);
        }
        connection.setAutoCommit(true);
      }
    }
    assertThat(database.queryRows("SELECT id FROM audit ORDER BY id")).containsExactly("1", "2");
  }
}
