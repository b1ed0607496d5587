package dev.quorate.jdbc.servers.capture;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.HeaderVerification;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A table of one number without a key may allocate ids, which an undo must not issue again. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class SequenceTableTest extends EngineTest {
  @Override
  public DataSourceOptions.Builder createOptions() {
    return DataSourceOptions.builder().excludeTable("item_seq");
  }

  @Test
  void updateOfExcludedTableIsNotUndone() throws SQLException {
    createStock();
    database.execute("CREATE TABLE item_seq (next_val BIGINT)", "INSERT INTO item_seq VALUES (1)");
    wrapped.assertUndone(
        List.of("stock"),
        UndecidedWriteTest.inTransaction(
            connection -> {
              executeSql(connection, "SELECT next_val FROM item_seq FOR UPDATE");
              executeSql(connection, "UPDATE item_seq SET next_val = 51 WHERE next_val = 1");
              executeSql(connection, "INSERT INTO stock (id) VALUES (50)");
            }));
    assertThat(database.queryRows("SELECT * FROM item_seq")).containsExactly("51");
    wrapped.assertRefused("item_seq", "DELETE FROM item_seq", "excluded");
  }

  /** Such an update needs no lock, so no reply verifies the header. */
  @Test
  void updateWithForgedHeaderDoesNotCommit() throws SQLException {
    database.execute("CREATE TABLE item_seq (next_val BIGINT)", "INSERT INTO item_seq VALUES (1)");
    TransactionContext forged = TransactionContext.forTransaction(1);
    HeaderVerification.attachToContext(wrapped.getInstance().getClient(), forged);

    try (TransactionContext.Scope ignored = forged.bind();
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      assertThatThrownBy(() -> executeSql(connection, "UPDATE item_seq SET next_val = 51"))
          .hasMessageContaining("signature");
    }

    assertThat(database.queryRows("SELECT * FROM item_seq")).containsExactly("1");
  }

  @Test
  void onlyUpdateOfOtherTableIsRefused() throws SQLException {
    database.execute("CREATE TABLE blocked (member_id BIGINT)", "INSERT INTO blocked VALUES (1)");
    wrapped.assertUndone(
        "blocked", "INSERT INTO blocked VALUES (2)", "DELETE FROM blocked WHERE member_id = 1");
    wrapped.assertRefused("blocked", "UPDATE blocked SET member_id = 51", "excludeTable");
  }
}
