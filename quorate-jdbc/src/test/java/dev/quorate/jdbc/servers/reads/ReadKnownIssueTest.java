package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.ProvisionalReads;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads whose values escape validation. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class ReadKnownIssueTest extends UndecidedWriteTest {
  private static final String COPY = "INSERT INTO stock VALUES (4, 7, 0)";

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  @ProvisionalReads
  void writeThatDoesNotUseAnUndoneScanSucceeds() throws Exception {
    createStock();
    GlobalTransaction writer = beginWriter("UPDATE stock SET quantity = 7 WHERE id = 1");
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      queryString(connection, "SELECT SUM(quantity) FROM stock");
      wrapped.rollBack(writer);
      var unused = catchThrowable(() -> executeSql(connection, COPY));
    }
    assertThat(readQuantities()).containsExactly("10", "20", "30", "7");
  }

  @Test
  @ProvisionalReads
  void undoneValueOfAnOpenScanIsNotSaved() throws Exception {
    createStock();
    GlobalTransaction writer = beginWriter("UPDATE stock SET quantity = 7 WHERE id = 1");
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT MIN(quantity) FROM stock")) {
      while (rows.next()) {
        rows.getInt(1);
      }
      wrapped.rollBack(writer);
      var unused = catchThrowable(() -> executeSql(connection, COPY));
    }
    assertThat(readQuantities()).containsExactly("10", "20", "30");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  @ProvisionalReads
  void writersBetweenAScanAndItsBackgroundCheckFailNoWrite() throws Exception {
    createStock();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) ->
                method.getName().equals("checkAsync")
                    ? new CompletableFuture<>()
                    : invocation.call());
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      GlobalTransaction holder = beginWriter("UPDATE stock SET depot = 0 WHERE id = 3");
      queryString(connection, "SELECT SUM(quantity) FROM stock");
      beginWriter("UPDATE stock SET quantity = 11 WHERE id = 1").commit();
      beginWriter("UPDATE stock SET quantity = 21 WHERE id = 2").rollback();
      WrappedDatabase.createWait().until(() -> readQuantities().contains("20"));
      holder.commit();
      wrapped.waitUntilSettled();
      var unused = catchThrowable(() -> executeSql(connection, COPY));
    }
    assertThat(readQuantities()).containsExactly("11", "20", "30", "7");
  }
}
