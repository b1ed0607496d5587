package dev.quorate.jdbc.servers.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.protocol.TransactionHeader;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The server ends an idle branch after its global deadline, and no other transaction. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
class IdleTimeoutTest extends EngineTest {
  private static final String UPDATE_SQL = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1";

  @ParameterizedTest
  @ValueSource(strings = {UPDATE_SQL, "SELECT quantity FROM stock WHERE id = 1 FOR UPDATE"})
  void idleBranchLosesItsRowLocksAfterGlobalDeadline(String sql) throws Exception {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, UPDATE_SQL);
    try (TransactionContext.Scope ignored =
            TransactionContext.fromHeader(
                    new TransactionHeader(
                        transaction.getId(),
                        transaction.getContext().getSignature(),
                        Duration.ofSeconds(2)))
                .bind();
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      Queries.executeSql(connection, sql);
      wrapped.rollBack(transaction);
      assertThatThrownBy(connection::commit).isInstanceOf(SQLException.class);
    }
    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("10");
  }

  @Test
  void timeoutEndsWithItsBranch() throws Exception {
    createStock();
    String settingSql =
        chooseSql("SHOW idle_in_transaction_session_timeout", "SELECT @@wait_timeout");
    String expectedSetting = database.queryRows(settingSql).get(0);
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      for (boolean commits : List.of(true, false)) {
        GlobalTransaction transaction = wrapped.beginTransaction();
        try (TransactionContext.Scope ignored = transaction.getContext().bind()) {
          Queries.executeSql(connection, UPDATE_SQL);
          assertThat(Queries.queryString(connection, settingSql)).isNotEqualTo(expectedSetting);
          if (commits) {
            connection.commit();
          } else {
            connection.rollback();
          }
        }
        wrapped.rollBack(transaction);
        Queries.executeSql(connection, UPDATE_SQL);
        assertThat(Queries.queryString(connection, settingSql)).isEqualTo(expectedSetting);
        connection.commit();
      }
    }
  }
}
