package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.internal.dialect.support.Queries.executeSql;
import static dev.quorate.jdbc.internal.dialect.support.Queries.queryString;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.dialect.support.Queries;
import dev.quorate.jdbc.internal.transaction.RequestReads;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** Measures requests that read and then write, beside 100 global transactions per second. */
final class WiderValidationMeasurement {
  @Test
  void measureModes() throws Exception {
    runLoad("unfixed"); // Warm-up.
    for (int round = 0; round < 3; round++) {
      for (String mode :
          List.of(
              "unfixed", "unfixed slow", "uncomparable", "uncomparable slow", "thread", "global")) {
        for (boolean isEnabled : List.of(false, true)) {
          System.setProperty("quorate.trial." + mode.replace(" slow", ""), "" + isEnabled);
          System.out.println("XX " + mode + " " + isEnabled + " " + runLoad(mode));
          System.clearProperty("quorate.trial." + mode.replace(" slow", ""));
        }
      }
    }
  }

  private static String runLoad(String mode) throws Exception {
    try (WrappedDatabase wrapped =
        new WrappedDatabase(
            new ScratchDatabase(Engine.POSTGRESQL),
            pool -> pool.setMaximumPoolSize(20),
            DataSourceOptions.builder().addReservableColumn("stock", "quantity", 0))) {
      wrapped
          .getDatabase()
          .execute(
              "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, price INT, note INT)",
              "INSERT INTO stock SELECT id, 1000000, 0, 0 FROM generate_series(0, 49) id",
              "CREATE TABLE visit (id INT PRIMARY KEY)");
      ExecutorService writers = Executors.newCachedThreadPool();
      ExecutorService readers = Executors.newFixedThreadPool(20);
      ExecutorService requests = mode.equals("thread") ? readers : Executors.newCachedThreadPool();
      AtomicInteger failureCount = new AtomicInteger();
      AtomicInteger retryFailureCount = new AtomicInteger();
      List<Long> latenciesMs = new CopyOnWriteArrayList<>();
      long startNanos = System.nanoTime();
      for (int nextIndex = 0; nextIndex < 400; nextIndex++) {
        int index = nextIndex;
        long arrivalNanos = startNanos + index * 10_000_000L;
        LockSupport.parkNanos(arrivalNanos - System.nanoTime());
        String write = "UPDATE stock SET price = price + 1 WHERE id = " + index % 50;
        var unusedWriter =
            writers.submit(
                () -> {
                  try (GlobalTransaction transaction =
                      wrapped.getInstance().getClient().begin(Duration.ofSeconds(10))) {
                    runAction(wrapped, connection -> executeSql(connection, write));
                    String query = "SELECT price FROM stock WHERE id = " + index % 50;
                    var unusedReader =
                        readers.submit(
                            () -> runAction(wrapped, connection -> queryString(connection, query)));
                    Thread.sleep(50);
                    if (index % 33 != 0) {
                      transaction.commit();
                    }
                  }
                  return true;
                });
        requests.execute(
            () -> {
              for (AtomicInteger count : List.of(failureCount, retryFailureCount)) {
                try (RequestReads request = RequestReads.beginRequest()) {
                  runRequest(wrapped, mode, index);
                  break;
                } catch (Exception failure) {
                  count.incrementAndGet();
                }
              }
              latenciesMs.add((System.nanoTime() - arrivalNanos) / 1_000_000);
            });
      }
      for (ExecutorService executor : List.of(writers, readers, requests)) {
        executor.shutdown();
        executor.awaitTermination(30, TimeUnit.SECONDS);
      }
      return "%d (retries %d) of %d failed, p50 %d ms"
          .formatted(
              failureCount.get(),
              retryFailureCount.get(),
              latenciesMs.size(),
              latenciesMs.stream().sorted().toList().get(latenciesMs.size() / 2));
    }
  }

  private static void runRequest(WrappedDatabase wrapped, String mode, int index) throws Exception {
    ConnectionAction insert =
        connection -> executeSql(connection, "INSERT INTO visit VALUES (" + index + ")");
    ConnectionAction lookup =
        connection -> Queries.queryStrings(connection, "SELECT id FROM visit WHERE id = " + index);
    if (mode.equals("global")) {
      try (GlobalTransaction transaction =
          wrapped.getInstance().getClient().begin(Duration.ofSeconds(10))) {
        runAction(wrapped, insert);
        runAction(wrapped, lookup);
      }
    } else if (mode.equals("thread")) {
      runAction(wrapped, lookup);
    } else {
      // No writer changes the second result, which has too many values to be compared.
      String scan =
          mode.startsWith("unfixed")
              ? "SELECT sum(price) FROM stock"
              : "SELECT a.note FROM stock a, stock b WHERE b.id < 12";
      runAction(wrapped, connection -> Queries.queryStrings(connection, scan));
    }
    Thread.sleep(mode.endsWith("slow") ? 500 : 0);
    runAction(wrapped, insert);
  }

  private static boolean runAction(WrappedDatabase wrapped, ConnectionAction action)
      throws Exception {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      action.runAction(connection);
    }
    return true;
  }
}
