package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.LockRequest;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.protocol.LockKey;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Equal values with different text share a lock, and keep the locks of release 0.4. */
final class EqualKeyTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE DOMAIN element AS NUMERIC       | element[] | {1.0}   | {1.00}
          CREATE TYPE element AS (width NUMERIC) | element[] | {(1.0)} | {(1.00)}
          CREATE EXTENSION cube                  | cube      | (1),(2) | (2),(1)
          """)
  void writeTakesTheKeysOfBothReleases(
      String setupSql, String type, String value, String equalValue) throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.POSTGRESQL)) {
      wrapped
          .getDatabase()
          .execute(
              setupSql,
              "CREATE TABLE item (code %s PRIMARY KEY, alias %1$s UNIQUE, price INT)"
                  .formatted(type),
              "INSERT INTO item VALUES ('%s', '%1$s', 1)".formatted(value));
      Set<LockKey> keys = ConcurrentHashMap.newKeySet();
      wrapped
          .getInstance()
          .setCoordinatorInterceptor(
              (method, arguments, invocation) -> {
                if (arguments != null && arguments[0] instanceof LockRequest request) {
                  keys.addAll(request.writeKeys());
                }
                return invocation.call();
              });
      String table = wrapped.getDatabase().getName() + ".item";
      GlobalTransaction writer = wrapped.beginTransaction();

      wrapped.execute(writer, "UPDATE item SET price = 2");
      assertThat(keys).containsExactly(LockKey.inNamespace(table).addText(value).build());
      wrapped.execute(writer, "DELETE FROM item");
      assertThat(keys).contains(LockKey.inNamespace(table + "(alias)").addText(value).build());

      wrapped.rollBack(writer);
      wrapped.assertWaits(
          "DELETE FROM item", "INSERT INTO item VALUES ('%s', NULL, 1)".formatted(equalValue));
    }
  }

  @Test
  void equalNamesShareALock() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.POSTGRESQL)) {
      wrapped
          .getDatabase()
          .execute(
              "CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
              "CREATE TABLE item (id INT PRIMARY KEY, code NAME COLLATE folded UNIQUE)",
              "INSERT INTO item VALUES (1, 'ann')");

      wrapped.assertWaits("DELETE FROM item WHERE id = 1", "INSERT INTO item VALUES (2, 'Ann')");
    }
  }

  /** NOCASE compares the characters before the first NUL, and then the lengths. */
  @Test
  void textsThatDifferAfterANulShareALock() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.SQLITE)) {
      wrapped
          .getDatabase()
          .execute(
              "CREATE TABLE item (id INT PRIMARY KEY, code TEXT COLLATE NOCASE UNIQUE)",
              "CREATE TABLE tag (code TEXT COLLATE NOCASE PRIMARY KEY, price INT)",
              "INSERT INTO item VALUES (1, 'a' || char(0) || 'b')",
              "INSERT INTO tag VALUES ('a' || char(0) || 'b', 1)");

      wrapped.assertWaits(
          "DELETE FROM item WHERE id = 1", "INSERT INTO item VALUES (2, 'a' || char(0) || 'c')");
      wrapped.assertWaits("DELETE FROM tag", "INSERT INTO tag VALUES ('a' || char(0) || 'c', 1)");
    }
  }
}
