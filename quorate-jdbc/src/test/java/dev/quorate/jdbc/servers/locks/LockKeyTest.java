package dev.quorate.jdbc.servers.locks;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.jdbc.servers.ColumnType;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Two writes wait for each other exactly if the database considers their keys equal. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
class LockKeyTest extends EngineTest {
  @Test
  void separatorsInsideValuesDoNotJoinKeys() throws Exception {
    database.execute("CREATE TABLE pair (a VARCHAR(9), b VARCHAR(9), PRIMARY KEY (a, b))");
    String insert = "INSERT INTO pair VALUES ('a_b', 'c'), ('a,b', 'c'), ('a;b', 'c')";
    wrapped.assertDoesNotWait(insert, "INSERT INTO pair VALUES ('a', 'b_c'), ('a', 'b,c')");
    wrapped.assertWaits(insert, "DELETE FROM pair WHERE a = 'a;b' AND b = 'c'");
  }

  @Test
  void binaryKeyIsComparedByContent() throws Exception {
    String key = chooseSql("x'00ff'", "'\\x00ff'", "x'00ff'");
    database.execute(
        "CREATE TABLE token (id %s PRIMARY KEY, uses INT)"
            .formatted(chooseSql("BLOB", "bytea", "BINARY(16)")),
        "INSERT INTO token VALUES (" + key + ", 0)");
    wrapped.assertWaits("DELETE FROM token", "INSERT INTO token VALUES (" + key + ", 1)");
  }

  @Test
  void everySpellingOfTableAndKeyIsOneLock() throws Exception {
    createStock();
    String spelling =
        chooseSql("main.STOCK", database.getName() + ".STOCK", database.getName() + ".`stock`");
    wrapped.assertWaits(
        "UPDATE stock SET quantity = 0 WHERE id = 1",
        "UPDATE " + spelling + " SET QUANTITY = 1 WHERE ID = '1'");
    wrapped.assertWaits("DELETE FROM stock WHERE id = 1", "INSERT INTO stock VALUES (1.0, 0, 0)");
  }

  @Test
  void longKeysDifferInLastCharacter() throws Exception {
    database.execute("CREATE TABLE page (url VARCHAR(701) PRIMARY KEY)");
    String insert = "INSERT INTO page VALUES ('" + "u".repeat(700) + "%s')";
    wrapped.assertDoesNotWait(insert.formatted("a"), insert.formatted("b"));
    wrapped.assertWaits(insert.formatted("a"), "DELETE FROM page");
  }

  @Test
  void releasedUniqueValueStaysLocked() throws Exception {
    database.execute(
        "CREATE TABLE alias (id INT PRIMARY KEY, name VARCHAR(9) UNIQUE)",
        "INSERT INTO alias VALUES (1, 'x'), (5, 'y'), (6, NULL)");
    wrapped.assertWaits("DELETE FROM alias WHERE id = 1", "INSERT INTO alias VALUES (2, 'x')");
    wrapped.assertWaits(
        "UPDATE alias SET name = 'z' WHERE id = 1", "UPDATE alias SET name = 'x' WHERE id = 5");
    wrapped.assertDoesNotWait(
        "DELETE FROM alias WHERE id = 6", "INSERT INTO alias VALUES (7, NULL)");
  }

  @Test
  void valuesThatDatabaseConsidersEqualShareLock() throws Exception {
    ColumnType.installTypes(database);
    int tableNumber = 0;
    for (EqualValues values : listEqualValues()) {
      String table = "keyed_" + tableNumber++;
      database.execute(
          "CREATE TABLE %s (id %s PRIMARY KEY)".formatted(table, values.type()),
          "INSERT INTO %s VALUES (%s)".formatted(table, values.first()));
      String insert = "INSERT INTO %s VALUES (%s)".formatted(table, values.second());
      assertThatThrownBy(() -> database.execute(insert), "%s", values)
          .matches(WrappedDatabase::isConstraintViolation);
      wrapped.assertWaits("DELETE FROM " + table, insert);
    }
  }

  @Test
  void childSpelledDifferentlyWaitsForItsParent() throws Exception {
    ColumnType.installTypes(database);
    String type = chooseSql("TEXT COLLATE NOCASE", "citext", "VARCHAR(9)");
    database.execute(
        "CREATE TABLE depot (code " + type + " PRIMARY KEY)",
        "CREATE TABLE bin (id INT PRIMARY KEY, code %s, FOREIGN KEY (code) REFERENCES depot (code))"
            .formatted(type));
    wrapped.assertWaits("INSERT INTO depot VALUES ('abc')", "INSERT INTO bin VALUES (1, 'ABC')");
  }

  @Test
  void expressionAndPrefixIndexesAreLocked() throws Exception {
    database.execute(
        "CREATE TABLE member (id INT PRIMARY KEY, email VARCHAR(40), is_active INT)",
        "CREATE UNIQUE INDEX member_email ON member "
            + (engine.isMysql()
                ? "((concat(lower(substr(email, 1, 3)), 'it''s')))"
                : chooseSql("(lower(substr(email, 1, 3))) WHERE is_active = 1", "(email(3))")),
        "INSERT INTO member VALUES (1, 'ann@example.com', 1)");
    String delete = "DELETE FROM member WHERE id = 1";
    wrapped.assertWaits(delete, "INSERT INTO member VALUES (2, 'ANNA@example.com', 1)");
    wrapped.assertDoesNotWait(delete, "INSERT INTO member VALUES (2, 'bob@example.com', 1)");
  }

  private record EqualValues(String type, String first, String second) {}

  private List<EqualValues> listEqualValues() {
    return switch (engine) {
      case SQLITE ->
          List.of(
              new EqualValues("TEXT COLLATE NOCASE", "'abc'", "'ABC'"),
              new EqualValues("TEXT COLLATE RTRIM", "'abc'", "'abc '"),
              new EqualValues("BLOB", "1", "1.0"));
      case POSTGRESQL ->
          List.of(
              new EqualValues("citext", "'abc'", "'ABC'"),
              new EqualValues("text COLLATE ignore_case", "'é'", "'É'"),
              new EqualValues("bpchar", "'abc'", "'abc '"),
              new EqualValues("numeric", "1.5", "1.50"),
              new EqualValues("numeric[]", "'{1.5}'", "'{1.50}'"),
              new EqualValues("float8", "0", "'-0'"),
              new EqualValues("interval", "'1 day'", "'24 hours'"),
              new EqualValues("jsonb", "'[1.0]'", "'[1]'"),
              new EqualValues("timestamptz", "'2024-01-01 00:00+00'", "'2024-01-01 09:00+09'"));
      default ->
          List.of(
              new EqualValues("VARCHAR(9)", "'abc'", "'ÁBC'"),
              new EqualValues("VARCHAR(9) COLLATE utf8mb4_general_ci", "'abc'", "'ABC '"),
              new EqualValues(
                  "VARCHAR(9) COLLATE utf8mb4_unicode_ci", "'straße'", "'STRASSE\u00a0'"),
              new EqualValues("VARCHAR(9) COLLATE utf8mb4_bin", "'abc'", "'abc '"),
              new EqualValues("VARCHAR(9) COLLATE latin1_german2_ci", "'ä'", "'AE'"),
              new EqualValues("DECIMAL(5, 1)", "1.5", "1.54"),
              new EqualValues("ENUM('a', 'b')", "'b'", "2"));
    };
  }
}
