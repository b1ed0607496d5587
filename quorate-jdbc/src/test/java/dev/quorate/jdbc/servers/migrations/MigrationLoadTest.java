package dev.quorate.jdbc.servers.migrations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.undo.MigrationGuard;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/**
 * Online migrations under open-loop checkouts, of which a fifth roll back. {@code
 * scripts/check-migrations} runs it on a large table, and shows the latencies.
 */
final class MigrationLoadTest {
  private static final int ROW_COUNT = Integer.getInteger("migration.rowCount", 30_000);
  private static final int CHECKOUTS_PER_S = Integer.getInteger("migration.checkoutsPerS", 20);
  private static final int WARM_UP_MS = Integer.getInteger("migration.warmUpMs", 0);
  private static final int BATCH_SIZE = 1_000;
  private static final Duration TIMEOUT = TestCluster.TIMEOUT;

  private final AtomicInteger lastId = new AtomicInteger(ROW_COUNT);
  private final Set<String> committedRows = ConcurrentHashMap.newKeySet();

  @Test
  void noCheckoutFailsAndUndosAreExact() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
    database.execute(
        "CREATE TABLE purchase (id INT PRIMARY KEY, reference TEXT NOT NULL, state TEXT, note TEXT)",
        "INSERT INTO purchase SELECT n, md5(n::text), 'archived' FROM generate_series(1, %d) n"
            .formatted(ROW_COUNT),
        "ALTER TABLE purchase ADD CONSTRAINT has_reference CHECK (md5(reference) <> '') NOT VALID");
    try (WrappedDatabase wrapped =
        new WrappedDatabase(
            database,
            pool -> pool.setMaximumPoolSize(16),
            DataSourceOptions.builder().setLockWaitTimeout(TIMEOUT))) {
      runUnderLoad(wrapped, "warm-up", () -> LockSupport.parkNanos(WARM_UP_MS * 1_000_000L));
      for (String sql :
          List.of(
              "CREATE UNIQUE INDEX CONCURRENTLY by_reference ON purchase (reference)",
              "ALTER TABLE purchase VALIDATE CONSTRAINT has_reference")) {
        runUnderLoad(wrapped, sql, () -> OnlineMigrationTest.runMigration(wrapped, sql, TIMEOUT));
      }
      int archivedCount = ROW_COUNT / 15;
      runUnderLoad(
          wrapped,
          "backfill of " + archivedCount + " rows",
          () -> backfillRows(wrapped, archivedCount));

      wrapped.waitUntilSettled();
      assertThat(wrapped.getInstance().getConflicts()).isEmpty();
      assertThat(database.queryRows("SELECT id, state FROM purchase WHERE id > " + ROW_COUNT))
          .containsExactlyInAnyOrderElementsOf(committedRows);
      assertThat(database.queryRows("SELECT count(note) FROM purchase"))
          .containsExactly(Integer.toString(archivedCount));
    }
  }

  /** The procedure of docs/guides/migrations.md. */
  private static void backfillRows(WrappedDatabase wrapped, int rowCount) throws SQLException {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection();
        PreparedStatement update =
            connection.prepareStatement(
                "UPDATE purchase SET note = upper(reference) WHERE id = ? AND note IS NULL")) {
      for (int startId = 0; startId < rowCount; ) {
        String sql =
            "SELECT id FROM purchase WHERE id > %d AND id <= %d ORDER BY id LIMIT %d"
                .formatted(startId, rowCount, BATCH_SIZE);
        List<Integer> ids = Queries.queryRows(connection, sql, row -> row.getInt(1));
        connection.setAutoCommit(false);
        for (int id : ids) {
          update.setInt(1, id);
          update.addBatch();
          startId = id;
        }
        update.executeBatch();
        connection.commit();
        connection.setAutoCommit(true);
      }
    }
  }

  private void runUnderLoad(
      WrappedDatabase wrapped, String name, MigrationGuard.GuardedStatement migration)
      throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    List<Future<Long>> latenciesMs = new ArrayList<>();
    long startNanos = System.nanoTime();
    Future<Long> durationMs =
        threads.submit(
            () -> {
              migration.runStatement();
              return (System.nanoTime() - startNanos) / 1_000_000;
            });
    do {
      long arrivalNanos = startNanos + latenciesMs.size() * 1_000_000_000L / CHECKOUTS_PER_S;
      LockSupport.parkNanos(arrivalNanos - System.nanoTime());
      latenciesMs.add(threads.submit(() -> runCheckout(wrapped, arrivalNanos)));
    } while (!durationMs.isDone());
    threads.shutdown();
    long maxLatencyMs = 0;
    for (Future<Long> latencyMs : latenciesMs) {
      maxLatencyMs = Math.max(maxLatencyMs, latencyMs.get());
    }
    System.out.printf(
        "Migration: %s took %d ms; the slowest of %d checkouts took %d ms%n",
        name, durationMs.get(), latenciesMs.size(), maxLatencyMs);
  }

  private long runCheckout(WrappedDatabase wrapped, long arrivalNanos) throws SQLException {
    int id = lastId.incrementAndGet();
    try (GlobalTransaction transaction = wrapped.getInstance().getClient().begin(TIMEOUT);
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      for (String sql :
          List.of(
              "INSERT INTO purchase VALUES (?, gen_random_uuid(), 'created')",
              "UPDATE purchase SET state = 'paid' WHERE id = ?")) {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
          statement.setInt(1, id);
          statement.executeUpdate();
        }
      }
      if (id % 5 == 0) {
        transaction.rollback();
      } else {
        transaction.commit();
        committedRows.add(id + ",paid");
      }
    }
    return (System.nanoTime() - arrivalNanos) / 1_000_000;
  }
}
