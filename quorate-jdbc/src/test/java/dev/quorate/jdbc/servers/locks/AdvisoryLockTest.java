package dev.quorate.jdbc.servers.locks;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** A replay releases the advisory locks of a transaction, so it compares all of its reads. */
@EnumSource(names = "POSTGRESQL")
final class AdvisoryLockTest extends UndecidedWriteTest {
  @Test
  void incrementsUnderAdvisoryLockAreNotLost() throws Exception {
    createStock();
    ConnectionAction increment =
        inTransaction(
            connection -> {
              executeSql(connection, "SELECT pg_advisory_xact_lock(1)");
              String quantity =
                  queryString(connection, "SELECT quantity FROM stock WHERE depot = 1");
              executeSql(
                  connection, "UPDATE stock SET quantity = " + quantity + " + 1 WHERE id = 1");
            });
    int commitCount = 0;
    while (commitCount < 30) {
      for (CompletableFuture<Void> attempt :
          Stream.generate(() -> startReader(Scope.GLOBAL, increment)).limit(4).toList()) {
        if (attempt.handle((ignored, failure) -> failure == null).join()) {
          commitCount++;
        } else {
          assertSerializationFailure(attempt::join);
        }
      }
    }
    wrapped.waitUntilSettled();
    assertThat(readQuantities()).containsExactly("" + (10 + commitCount), "20", "30");
  }
}
