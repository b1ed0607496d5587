package dev.quorate.jdbc.servers.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeated request commits only with the receipt of the execution that wrote. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class RepeatedRequestTest extends UndecidedWriteTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repeatedCallThatWritesOnceNeedsTheWritersReceipt(boolean hasWritersReceipt)
      throws Exception {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (OutgoingCall call = transaction.getContext().beginCall()) {
      String sql = "UPDATE stock SET quantity = 7 WHERE id = 1 AND quantity = 10";
      String firstReceipt = executeInCallee(call.getHeaderValue(), sql);
      String secondReceipt = executeInCallee(call.getHeaderValue(), sql);
      call.recordReceipt(hasWritersReceipt ? firstReceipt : secondReceipt);
    }

    if (hasWritersReceipt) {
      transaction.commit();
    } else {
      assertThatCode(transaction::commit).hasMessageContaining("RECEIPT_MISMATCH");
    }

    wrapped.waitUntilSettled();
    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1"))
        .containsExactly(hasWritersReceipt ? "7" : "10");
  }

  /**
   * Runs {@code sql} in a callee of the recipient of {@code header}, and returns the recipient's
   * receipt.
   */
  private String executeInCallee(String header, String sql) throws SQLException {
    TransactionContext relay = TransactionContext.fromHeader(header);
    try (OutgoingCall call = relay.beginCall();
        TransactionContext.Scope scope = TransactionContext.join(call.getHeaderValue());
        Connection connection = openConnection()) {
      executeUpdate(connection, sql);
      call.recordReceipt(scope.createReceipt());
    }
    return relay.createReceipt();
  }

  private Connection openConnection() throws SQLException {
    return wrapped.getInstance().getDataSource().getConnection();
  }
}
