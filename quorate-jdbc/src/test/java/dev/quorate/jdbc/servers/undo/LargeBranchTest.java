package dev.quorate.jdbc.servers.undo;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.SqlWrite;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The cost of a branch is linear in its rows. The test asserts on allocated bytes, which do not
 * depend on the machine's load, and prints the times.
 */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
class LargeBranchTest extends EngineTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @Test
  void costGrowsLinearlyUpToTenThousandRows() throws Exception {
    database.execute(
        "CREATE TABLE stock (depot INT, id INT, quantity INT, PRIMARY KEY (depot, id))",
        "CREATE TABLE item (id INT PRIMARY KEY, quantity INT)");
    Map<Integer, Long> bytesPerRow = new HashMap<>();
    // The warm-up has its own row count, so that both compared runs analyze their INSERT.
    for (int rowCount : List.of(999, 1, 10, 100, 1_000, 10_000)) {
      bytesPerRow.put(rowCount, runBranchAndUndo(rowCount) / rowCount);
    }
    assertThat(bytesPerRow.get(10_000)).isLessThan(2 * bytesPerRow.get(1_000));
  }

  /** Returns the bytes that phase one allocated. */
  private long runBranchAndUndo(int rowCount) throws Exception {
    String rows =
        IntStream.range(0, rowCount)
            .mapToObj(id -> "(" + id % 7 + ", " + id + ", 5)")
            .collect(Collectors.joining(", "));
    List<List<Integer>> ids = IntStream.range(0, rowCount).mapToObj(List::of).toList();
    List<SqlWrite> writes =
        List.of(
            SqlWrite.createSingle("INSERT INTO stock VALUES " + rows),
            SqlWrite.createSingle("UPDATE stock SET quantity = quantity * 2 WHERE quantity = 5"),
            SqlWrite.createSingle("DELETE FROM stock WHERE quantity = 10"),
            new SqlWrite("INSERT INTO item VALUES (?, 1)", ids, false));
    GlobalTransaction transaction = wrapped.beginTransaction();
    StringJoiner timesMs = new StringJoiner(", ");
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    for (SqlWrite write : writes) {
      long startNs = System.nanoTime();
      wrapped.runInTransaction(
          transaction,
          connection -> {
            connection.setAutoCommit(false);
            assertThat(write.execute(connection).stream().mapToInt(count -> count).sum())
                .isEqualTo(rowCount);
            connection.commit();
          });
      timesMs.add(formatElapsedMs(startNs));
    }
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;

    long startNs = System.nanoTime();
    wrapped.rollBack(transaction);
    System.out.printf(
        "%s, %d rows: insert, update, delete, batch, undo of all take %s ms; %d bytes per row%n",
        engine, rowCount, timesMs.add(formatElapsedMs(startNs)), allocatedBytes / rowCount);
    assertThat(database.queryRows("SELECT id FROM stock UNION SELECT id FROM item")).isEmpty();
    return allocatedBytes;
  }

  private static String formatElapsedMs(long startNs) {
    return Long.toString(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
  }
}
