package dev.quorate.jdbc.servers.prepared;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.CommitNotVisibleException;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.protocol.wire.UndoOrder;
import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A resource in prepared mode is rebound to another database of the same server. */
class PreparedRebindTest extends PreparedEngineTest {
  @Test
  void previousDatabaseTakesNoWrite() throws Exception {
    instance.close();
    instance =
        new PreparedInstance(
            database.getUrl(),
            database.getName(),
            DataSourceOptions.builder().disableStrictMode().build());
    GlobalTransaction transaction = instance.beginTransaction();
    instance.execute(transaction.getContext(), "SELECT * FROM stock");
    try (PreparedInstance previous = instance;
        Connection writer = previous.dataSource.getConnection()) {
      writer.setAutoCommit(false);
      TransactionContext.runLocal(() -> Queries.executeSql(writer, OTHER_DEBIT_SQL));
      // It must outlive the test, because the rollback can reach an idle resource later.
      instance = rebindToNewDatabase();
      for (String sql : new String[] {"DELETE FROM stock WHERE id = 0", "SELECT * FROM stock"}) {
        createWait()
            .untilAsserted(
                () -> {
                  try (Connection connection = previous.dataSource.getConnection()) {
                    assertThatThrownBy(() -> Queries.executeSql(connection, sql))
                        .hasMessageContaining("WRONG_DATABASE");
                  }
                });
      }
      assertThatThrownBy(writer::commit).hasMessageContaining("WRONG_DATABASE");
      assertThatThrownBy(() -> previous.execute(transaction.getContext(), DEBIT_SQL))
          .hasMessageContaining("WRONG_DATABASE");
      transaction.rollback();
      TestCluster.waitUntilIdle(database.getName());
      assertThat(instance.conflicts).isEmpty();
    }
    assertThat(readQuantities()).containsExactly("10", "20");
  }

  @Test
  void commitOfBranchInPreviousDatabaseIsParked() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.serveCall(transaction, DEBIT_SQL);
    instance.dataSource.close();
    try (PreparedInstance bound = rebindToNewDatabase()) {
      CompletableFuture<Void> commit = transaction.commitAsync();
      createWait().until(() -> !bound.conflicts.isEmpty());
      assertThatThrownBy(commit::join).hasCauseInstanceOf(CommitNotVisibleException.class);
      createWait()
          .until(
              () ->
                  TestCluster.resolveConflict(
                      database.getName(), transaction.getId(), UndoOrder.Mode.KEEP));
      TestCluster.waitUntilIdle(database.getName());
    } finally {
      for (String globalId : listPrepared()) {
        database.execute(chooseSql("ROLLBACK PREPARED '", "XA ROLLBACK '") + globalId + "'");
      }
    }
  }

  private PreparedInstance rebindToNewDatabase() throws Exception {
    String copyName = database.getName() + "_copy";
    engine.getServer().createDatabase(copyName);
    String url = engine.getJdbcUrl(copyName);
    Throwable refusal = catchThrowable(() -> new PreparedInstance(url, database.getName()));
    TestCluster.rebindResource(database.getName(), refusal.getMessage());
    return new PreparedInstance(url, database.getName());
  }
}
