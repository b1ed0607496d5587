package dev.quorate.jdbc.servers.counters;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A debit waits for the row's undecided credits, and for other debits only if it lacks the amount.
 */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class PendingCreditTest extends UndecidedWriteTest {
  private static final String CREDIT = "UPDATE wallet SET cents = cents + 5 WHERE id = 1";
  private static final String DEBIT = "UPDATE wallet SET cents = cents - 5 WHERE ";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return DataSourceOptions.builder().addReservableColumn("wallet", "cents", 0);
  }

  @Test
  void failedDebitFollowsOutcomeOfCredit() throws Exception {
    database.execute(
        "CREATE TABLE wallet (id INTEGER PRIMARY KEY, owner INT NOT NULL UNIQUE, cents INT NOT NULL)",
        "INSERT INTO wallet VALUES (1, 9, 0)");
    for (String predicate :
        List.of("id = 1", "id = 1 AND cents >= 5", "owner = 9 AND cents >= 5")) {
      GlobalTransaction credit = beginWriter(CREDIT);
      CompletableFuture<Void> debit = startWaiter(Scope.GLOBAL, createDebit(predicate, 1));
      credit.commit();
      debit.join();
    }
    runAfterUndo(CREDIT, Scope.GLOBAL, createDebit("id = 1 AND cents >= 5", 0));

    database.execute(CREDIT);
    GlobalTransaction other = beginWriter(DEBIT + "id = 1");
    CompletableFuture<Void> failedDebit =
        startWaiter(Scope.GLOBAL, createDebit("id = 1 AND cents >= 5", 0));
    other.commit();
    failedDebit.join();
    assertThat(database.queryRows("SELECT cents FROM wallet")).containsExactly("0");
  }

  private static WrappedDatabase.ConnectionAction createDebit(String predicate, int expectedCount) {
    return connection ->
        assertThat(executeUpdate(connection, DEBIT + predicate)).isEqualTo(expectedCount);
  }
}
