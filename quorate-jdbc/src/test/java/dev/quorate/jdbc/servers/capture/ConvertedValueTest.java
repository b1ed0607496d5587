package dev.quorate.jdbc.servers.capture;

import static dev.quorate.jdbc.servers.reads.UndecidedWriteTest.catchSqlFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** A value that its column cannot store conflicts with the row that has its converted form. */
@EnumSource(
    value = Engine.class,
    names = {"MARIADB", "MYSQL"})
final class ConvertedValueTest extends UndecidedWriteTest {
  @Test
  void skippedInsertWaitsForUndoOfConflictingRow() throws SQLException {
    database.execute("CREATE TABLE coupon (id INT PRIMARY KEY, code VARCHAR(3) UNIQUE)");
    for (Scope scope : Scope.values()) {
      GlobalTransaction writer = beginWriter("INSERT INTO coupon VALUES (1, 'abc')");
      CompletableFuture<Void> insert =
          startWaiter(
              scope,
              connection ->
                  executeUpdate(connection, "INSERT IGNORE INTO coupon VALUES (2, 'abcdef')"));
      writer.rollback();
      boolean isRefused = engine == Engine.MYSQL && scope == Scope.GLOBAL;
      if (isRefused) {
        // Without RETURNING, the row with the truncated key cannot be captured.
        assertThat(catchSqlFailure(insert::join).getMessage()).contains("whose key the database");
      } else {
        insert.join();
      }
      wrapped.waitUntilSettled();
      assertThat(database.queryRows("SELECT id FROM coupon WHERE code = 'abc'"))
          .isEqualTo(isRefused ? List.of() : List.of("2"));
      database.execute("DELETE FROM coupon");
    }
  }

  @Test
  void everyConversionWaitsForConflictingRow() throws SQLException {
    List<List<String>> typesAndValues =
        List.of(
            List.of("INT NOT NULL", "NULL", "0"),
            List.of("TINYINT", "1000", "127"),
            List.of("VARCHAR(3) NOT NULL", "NULL", "''"),
            List.of("DATE", "'2021-02-30'", "'0000-00-00'"),
            List.of("VARCHAR(3) COLLATE latin1_bin", "'\u4e2d'", "'?'"));
    for (List<String> typeAndValue : typesAndValues) {
      String table = "coupon_" + typesAndValues.indexOf(typeAndValue);
      String insert = "INSERT IGNORE INTO " + table + " VALUES (%d, %d, %s)";
      database.execute(
          "CREATE TABLE %s (id INT PRIMARY KEY, shop INT, code %s, UNIQUE (code, shop))"
              .formatted(table, typeAndValue.get(0)));
      database.execute(insert.formatted(1, 9, typeAndValue.get(2)));
      GlobalTransaction writer = beginWriter("UPDATE " + table + " SET shop = 0 WHERE id = 1");
      CompletableFuture<Void> skipped =
          startWaiter(
              Scope.GLOBAL,
              connection ->
                  assertThat(executeUpdate(connection, insert.formatted(2, 0, typeAndValue.get(1))))
                      .isZero());
      writer.commit();
      skipped.join();
    }
  }
}
