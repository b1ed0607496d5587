package dev.quorate.jdbc.servers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** A value that exceeds the length of its column conflicts with the row that has its prefix. */
@EnumSource(
    value = Engine.class,
    names = {"MARIADB", "MYSQL"})
final class TruncatedValueTest extends UndecidedWriteTest {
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
      if (engine == Engine.MYSQL) {
        // Without RETURNING, the row with the truncated key cannot be captured.
        assertThat(catchSqlFailure(insert::join).getMessage()).contains("whose key the database");
      } else {
        insert.join();
      }
      wrapped.waitUntilSettled();
      assertThat(database.queryRows("SELECT id FROM coupon WHERE code = 'abc'"))
          .isEqualTo(engine == Engine.MYSQL ? List.of() : List.of("2"));
      database.execute("DELETE FROM coupon");
    }
  }
}
