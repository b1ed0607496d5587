package dev.quorate.jdbc.servers;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A marker branch counts only if its callee writes. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class FollowUpKnownIssueTest extends UndecidedWriteTest {
  @Test
  void repeatedCallThatWritesOnceCommits() throws Exception {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    String header = transaction.getContext().getHeaderValue();
    for (int execution = 0; execution < 2; execution++) {
      executeInCallee(header, "UPDATE stock SET quantity = 7 WHERE id = 1 AND quantity = 10");
    }
    try {
      assertThatCode(transaction::commit).doesNotThrowAnyException();
    } finally {
      wrapped.waitUntilSettled();
    }
  }

  /** Runs {@code sql} in a callee of the recipient of {@code header}. */
  private void executeInCallee(String header, String sql) throws SQLException {
    try (TransactionContext.Scope ignored =
            TransactionContext.join(TransactionContext.fromHeader(header).getHeaderValue());
        Connection connection = openConnection()) {
      executeUpdate(connection, sql);
    }
  }

  private Connection openConnection() throws SQLException {
    return wrapped.getInstance().getDataSource().getConnection();
  }
}
