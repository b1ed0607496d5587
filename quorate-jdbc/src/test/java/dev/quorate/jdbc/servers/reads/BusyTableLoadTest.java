package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.internal.product.Queries.queryStrings;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** Reports end beside writers with two branches each, and no writer fails because of them. */
@EnumSource(
    value = Engine.class,
    names = {"POSTGRESQL", "MARIADB"})
final class BusyTableLoadTest extends UndecidedWriteTest {
  private static final int WRITER_COUNT = Integer.getInteger("quorate.test.writerCount", 12);
  private static final int REPORT_COUNT = Integer.getInteger("quorate.test.reportCount", 1);

  /** The mean time between the branches of a writer. */
  private static final int DELAY_MS = Integer.getInteger("quorate.test.delayMs", 20);

  private final AtomicBoolean isWriting = new AtomicBoolean(true);
  private final AtomicInteger transferCount = new AtomicInteger();

  @Test
  void sumAndExportAreExact() throws Exception {
    database.execute("CREATE TABLE account (id INT PRIMARY KEY, balance INT)");
    for (int id = 0; id < 2 * WRITER_COUNT; id++) {
      database.execute("INSERT INTO account VALUES (" + id + ", 0)");
    }
    List<CompletableFuture<Void>> writers = new ArrayList<>();
    for (int index = 0; index < WRITER_COUNT; index++) {
      int writerIndex = index;
      writers.add(startReader(Scope.LOCAL, unused -> runTransfers(writerIndex)));
    }
    ConnectionAction sum =
        connection ->
            assertThat(queryString(connection, "SELECT SUM(balance) FROM account")).isEqualTo("0");
    ConnectionAction export =
        connection -> {
          List<String> balances = queryStrings(connection, "SELECT balance FROM account");
          assertThat(balances.stream().mapToInt(Integer::parseInt).sum()).isZero();
        };
    try {
      createWait().until(() -> transferCount.get() > WRITER_COUNT);
      for (int index = 0; index < REPORT_COUNT; index++) {
        CompletableFuture.allOf(
                startReader(Scope.LOCAL, sum),
                startReader(Scope.LOCAL, inTransaction(export)),
                startReader(Scope.GLOBAL, sum))
            .join();
      }
    } finally {
      isWriting.set(false);
    }
    writers.forEach(CompletableFuture::join);
  }

  private void runTransfers(int writerIndex) throws SQLException, InterruptedException {
    Random random = new Random(writerIndex);
    String update = "UPDATE account SET balance = balance + %s WHERE id = %s";
    while (isWriting.get()) {
      GlobalTransaction writer = beginWriter(update.formatted(-1, 2 * writerIndex));
      Thread.sleep(random.nextInt(2 * DELAY_MS));
      wrapped.execute(writer, update.formatted(1, 2 * writerIndex + 1));
      if (random.nextInt(100) < 3) {
        writer.rollback();
      } else {
        writer.commit();
      }
      transferCount.incrementAndGet();
    }
  }
}
