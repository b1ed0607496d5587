package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.internal.dialect.support.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Open-loop readers beside global transactions of 50 ms, of which every 33rd rolls back. */
final class DecidedReadsMeasurement {
  private static final int DURATION_SECONDS = 4;

  private record Scenario(
      String name, int writeRate, IntFunction<String> write, int readRate, String query) {}

  @Test
  void measureScenarios() throws Exception {
    IntFunction<String> spread = index -> "UPDATE item SET price = " + index + " WHERE id = " + (1 + index % 999);
    String point = "SELECT price FROM item WHERE id = 1000";
    List<Scenario> scenarios =
        List.of(
            new Scenario("other row", 200, spread, 200, point),
            new Scenario("hot row", 12, index -> "UPDATE item SET price = " + index + " WHERE id = 1000", 200, point),
            new Scenario("busy hot row", 12, index -> "UPDATE item SET price = " + index + " WHERE id = 1000", 1_000, point),
            new Scenario("flash sale", 400, index -> "UPDATE stock SET quantity = quantity - 1 WHERE id = 1", 200, "SELECT quantity FROM stock WHERE id = 1"),
            new Scenario("indexed list", 200, spread, 200, "SELECT SUM(price) FROM item WHERE category = 1"),
            new Scenario("1 s report", 200, spread, 1, "SELECT SUM(price), (SELECT pg_sleep(1)) FROM item"));
    for (int round = 0; round < Integer.getInteger("rounds", 1); round++) {
      for (Scenario scenario : scenarios) {
        for (String mode : List.of("off", "all", "keyed")) {
          System.setProperty("quorate.decidedReads", mode);
          runScenario(scenario, mode);
        }
      }
    }
  }

  private static void runScenario(Scenario scenario, String mode) throws Exception {
    try (WrappedDatabase wrapped =
        new WrappedDatabase(
            new ScratchDatabase(Engine.POSTGRESQL),
            pool -> pool.setMaximumPoolSize(20),
            DataSourceOptions.builder().addReservableColumn("stock", "quantity", 0))) {
      wrapped.getDatabase().execute(
              "CREATE TABLE item (id INT PRIMARY KEY, price INT, category INT)",
              "CREATE INDEX ON item (category)",
              "INSERT INTO item SELECT id, 0, 1 FROM generate_series(1, 1000) id",
              "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
              "INSERT INTO stock VALUES (1, 1000000)");
      ExecutorService executor = Executors.newCachedThreadPool();
      List<Long> readMicros = Collections.synchronizedList(new ArrayList<>());
      List<Long> writeMicros = Collections.synchronizedList(new ArrayList<>());
      AtomicInteger failedReadCount = new AtomicInteger();
      AtomicInteger failedWriteCount = new AtomicInteger();
      Random random = new Random(1);
      long startNanos = System.nanoTime();
      for (int timeMs = 0; timeMs < 1_000 * DURATION_SECONDS; timeMs++) {
        long arrivalNanos = startNanos + 1_000_000L * timeMs;
        TimeUnit.NANOSECONDS.sleep(arrivalNanos - System.nanoTime());
        int index = timeMs * scenario.writeRate / 1_000;
        if (index != (timeMs + 1) * scenario.writeRate / 1_000) {
          executor.execute(
              () -> {
                try (GlobalTransaction transaction = wrapped.beginTransaction()) {
                  wrapped.execute(transaction, scenario.write.apply(index + 1));
                  Thread.sleep(50);
                  if (index % 33 == 32) {
                    transaction.rollback();
                  } else {
                    transaction.commit();
                  }
                  writeMicros.add((System.nanoTime() - arrivalNanos) / 1_000);
                } catch (SQLException | InterruptedException | RuntimeException failure) {
                  failedWriteCount.incrementAndGet();
                }
              });
        }
        if (random.nextInt(1_000) < scenario.readRate || timeMs == 0) {
          executor.execute(
              () -> {
                try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
                  queryString(connection, scenario.query);
                  readMicros.add((System.nanoTime() - arrivalNanos) / 1_000);
                } catch (SQLException failure) {
                  failedReadCount.incrementAndGet();
                }
              });
        }
      }
      executor.shutdown();
      assertThat(executor.awaitTermination(2, TimeUnit.MINUTES)).isTrue();
      wrapped.waitUntilSettled();
      System.out.printf(Locale.ROOT, "RESULT %-13s %-6s reads %s; writes %s%n", scenario.name, mode,
          formatLatencies(readMicros, failedReadCount), formatLatencies(writeMicros, failedWriteCount));
    }
  }

  private static String formatLatencies(List<Long> micros, AtomicInteger failureCount) {
    List<Long> sorted = micros.stream().sorted().toList();
    return sorted.isEmpty()
        ? failureCount + " failed"
        : String.format(Locale.ROOT, "%d ok, %s failed, p50 %.1f ms, p99 %.1f ms", sorted.size(), failureCount,
            sorted.get(sorted.size() / 2) / 1e3, sorted.get(sorted.size() * 99 / 100) / 1e3);
  }
}
