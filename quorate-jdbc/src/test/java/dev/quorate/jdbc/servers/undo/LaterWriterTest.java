package dev.quorate.jdbc.servers.undo;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.AcquireResult;
import dev.quorate.client.CheckResult;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.ReadStatus;
import dev.quorate.jdbc.servers.ProvisionalReads;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write depends on the writers that an earlier scan may have seen, and not on later ones. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
@ProvisionalReads
final class LaterWriterTest extends UndecidedWriteTest {
  private static final String COPY = "INSERT INTO stock VALUES (4, 7, 0)";
  private static final String EARLIER_WRITE = "UPDATE stock SET quantity = 35 WHERE id = 3";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writersThatBeginAfterAScanFailNoWrite(boolean isAutoCommit) throws Exception {
    createStock();
    GlobalTransaction earlierWriter = beginOtherWriter(EARLIER_WRITE);
    try (Connection connection = scanStock(isAutoCommit)) {
      runLaterWriters();
      decideEarlierWriter(earlierWriter::commit);
      executeSql(connection, COPY);
    }
    assertThat(readQuantities()).containsExactly("11", "20", "35", "7");
  }

  @ParameterizedTest
  @EnumSource
  void writeWaitsForEarlierWriterDespiteLaterUndo(Scope scope) throws Exception {
    createStock();
    GlobalTransaction earlierWriter = beginOtherWriter(EARLIER_WRITE);
    try (Connection connection = scanStock(true)) {
      runLaterWriters();
      runAfterStaleReply(earlierWriter::commit);
      startReader(scope, unused -> executeSql(connection, COPY)).join();
    }
    assertThat(readQuantities()).containsExactly("11", "20", "35", "7");
  }

  @ParameterizedTest
  @EnumSource
  void undoOfEarlierWriterFailsTheWrite(Scope scope) throws Exception {
    createStock();
    GlobalTransaction earlierWriter = beginOtherWriter(EARLIER_WRITE);
    try (Connection connection = scanStock(true)) {
      runLaterWriters();
      runAfterStaleReply(earlierWriter::rollback);
      assertSerializationFailure(startReader(scope, unused -> executeSql(connection, COPY))::join);
    }
    wrapped.waitUntilSettled();
    assertThat(readQuantities()).containsExactly("11", "20", "30");
  }

  @Test
  void localWriteDoesNotWaitForLaterWriter() throws Exception {
    createStock();
    GlobalTransaction earlierWriter = beginOtherWriter(EARLIER_WRITE);
    try (Connection connection = scanStock(true)) {
      GlobalTransaction laterWriter = beginOtherWriter("DELETE FROM stock WHERE id = 1");
      decideEarlierWriter(earlierWriter::commit);
      executeSql(connection, COPY);
      wrapped.rollBack(laterWriter);
    }
    assertThat(readQuantities()).containsExactly("10", "20", "35", "7");
  }

  /** Returns a connection in autocommit mode whose scan has reached the coordinator. */
  private Connection scanStock(boolean isAutoCommit) throws SQLException {
    Connection connection = wrapped.getInstance().getDataSource().getConnection();
    connection.setAutoCommit(isAutoCommit);
    assertThat(queryString(connection, "SELECT SUM(quantity) FROM stock")).isEqualTo("65");
    connection.setAutoCommit(true);
    createWait().until(() -> wrapped.readStatus().waiterCount() > 0);
    return connection;
  }

  private void decideEarlierWriter(Runnable decision) {
    CompletableFuture.runAsync(decision, task -> new Thread(task).start()).join();
    createWait().until(() -> wrapped.readStatus().waiterCount() == 0);
  }

  private void runLaterWriters() {
    beginOtherWriter("UPDATE stock SET quantity = 11 WHERE id = 1").commit();
    beginOtherWriter("UPDATE stock SET quantity = 21 WHERE id = 2").rollback();
    createWait().until(() -> wrapped.readStatus().lockCount() == 1);
  }

  /** Runs {@code decision} once, before the wrapper gets its first reply with a stale read. */
  private void runAfterStaleReply(Runnable decision) {
    AtomicBoolean isDecided = new AtomicBoolean();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              Object result = invocation.call();
              boolean isStale =
                  (result instanceof CheckResult check
                          && check.readStatuses().contains(ReadStatus.STALE))
                      || (result instanceof AcquireResult acquire
                          && acquire.readStatuses().contains(ReadStatus.STALE));
              if (isStale && !isDecided.getAndSet(true)) {
                decideEarlierWriter(decision);
              }
              return result;
            });
  }

  private GlobalTransaction beginOtherWriter(String sql) {
    GlobalTransaction writer = wrapped.beginTransaction();
    wrapped.executeAsync(writer, sql).join();
    return writer;
  }
}
