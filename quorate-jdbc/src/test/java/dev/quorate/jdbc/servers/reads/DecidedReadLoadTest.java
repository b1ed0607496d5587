package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.queryStrings;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Local readers of rows that concurrent writers keep locked get no undone value and no error. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class DecidedReadLoadTest extends UndecidedWriteTest {
  private static final int WRITER_COUNT = 3;
  private static final int WRITE_COUNT = Integer.getInteger("quorate.test.writeCount", 30);
  private static final int READER_COUNT = 12;
  private static final List<String> QUERIES =
      List.of(
          "SELECT quantity FROM stock WHERE id = 1",
          "SELECT quantity FROM stock ORDER BY id",
          "SELECT quantity, id FROM stock WHERE quantity < 50");

  @Test
  void readersSeeOnlyCommittedValues() throws Exception {
    createStock();
    AtomicBoolean isWriting = new AtomicBoolean(true);
    AtomicInteger readCount = new AtomicInteger();
    List<CompletableFuture<Void>> readers = new ArrayList<>();
    for (int index = 0; index < READER_COUNT; index++) {
      String query = QUERIES.get(index % QUERIES.size());
      ConnectionAction read =
          connection -> assertThat(queryStrings(connection, query)).doesNotContain("-1");
      ConnectionAction request = index % 2 == 0 ? read : inTransaction(read);
      readers.add(
          startReader(
              Scope.LOCAL,
              unused -> {
                while (isWriting.get()) {
                  try (Connection connection =
                      wrapped.getInstance().getDataSource().getConnection()) {
                    request.runAction(connection);
                  }
                  readCount.incrementAndGet();
                }
              }));
    }
    List<CompletableFuture<Void>> writers = new ArrayList<>();
    for (int index = 0; index < WRITER_COUNT; index++) {
      Random random = new Random(index);
      writers.add(startReader(Scope.LOCAL, unused -> runWrites(random)));
    }
    try {
      writers.forEach(CompletableFuture::join);
    } finally {
      isWriting.set(false);
    }
    readers.forEach(CompletableFuture::join);
    assertThat(readCount).hasValueGreaterThan(READER_COUNT);
  }

  /** Only a transaction that rolls back writes -1. */
  private void runWrites(Random random) throws SQLException {
    for (int index = 0; index < WRITE_COUNT; index++) {
      boolean commits = random.nextInt(5) > 0;
      GlobalTransaction writer =
          beginWriter(
              "UPDATE stock SET quantity = %s WHERE id = %s"
                  .formatted(
                      commits ? random.nextInt(100) : -1, Math.max(1, random.nextInt(-3, 4))));
      if (commits) {
        writer.commit();
      } else {
        writer.rollback();
      }
    }
  }
}
