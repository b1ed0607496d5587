package dev.quorate.testkit.jdbc;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.tcc.TccAction;
import dev.quorate.client.tcc.TccOptions;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.jdbc.tcc.JdbcTccStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** Times undos and try-confirm-cancel, which have no counterpart on the bare driver. */
final class PhaseTwoTimings {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String AUDIT_QUERY = "SELECT count(*), sum(cents), sum(id) FROM account";

  /** Runs an operation once, checks its result, and returns its nanoseconds. */
  @FunctionalInterface
  private interface TimedOperation {
    long runOperation() throws SQLException, InterruptedException;
  }

  private static final class CountingAction implements TccAction<String, String> {
    final Semaphore confirms = new Semaphore(0);
    final Semaphore cancels = new Semaphore(0);

    @Override
    public String getName() {
      return "count";
    }

    @Override
    public String executeTry(String idempotencyKey, String request) {
      return idempotencyKey;
    }

    @Override
    public void confirm(String idempotencyKey, String request, String result) {
      confirms.release();
    }

    @Override
    public void cancel(String idempotencyKey, String request, @Nullable String result) {
      cancels.release();
    }
  }

  private final QuorateClient client;
  private final Pattern workloadPattern;
  private final int repeatCount;

  PhaseTwoTimings(QuorateClient client, Pattern workloadPattern, int repeatCount) {
    this.client = client;
    this.workloadPattern = workloadPattern;
    this.repeatCount = repeatCount;
  }

  void printUndoTimings(DataSource wrapped) throws SQLException, InterruptedException {
    for (int rowCount : List.of(1, 10_000)) {
      for (String write :
          List.of(
              "UPDATE account SET cents = cents + id + 1",
              "DELETE FROM account",
              "INSERT INTO account SELECT -1 - id, owner, cents, note FROM account")) {
        String name = String.format(Locale.ROOT, "Undo of a %,d-row %.6s", rowCount, write);
        printTimings(
            name,
            rowCount == 1 ? 10 : 1,
            () -> timeUndo(wrapped, write + " WHERE id < " + rowCount));
      }
    }
  }

  void printTccTimings(String resourceName, DataSource pool)
      throws SQLException, InterruptedException {
    CountingAction action = new CountingAction();
    try (TccParticipant participant =
        TccParticipant.start(
            client, JdbcTccStore.open(resourceName, pool), List.of(action), TccOptions.DEFAULTS)) {
      printTimings("TCC try and confirm", 50, () -> timeTcc(participant, action, 1, 100, true));
      printTimings("TCC try and cancel", 50, () -> timeTcc(participant, action, 1, 100, false));
      printTimings(
          "TCC with 200 branches of 10 kB",
          1,
          () -> timeTcc(participant, action, 200, 10_000, true));
    }
  }

  private long timeUndo(DataSource wrapped, String sql) throws SQLException {
    try (Connection connection = wrapped.getConnection()) {
      SqlClient before = new SqlClient(connection);
      before.executeQuery(AUDIT_QUERY);
      long startNanos;
      try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
        new SqlClient(connection).executeUpdate(sql);
        startNanos = System.nanoTime();
        transaction.rollback();
      }
      // A read of a written key waits until the undo has released its locks.
      new SqlClient(connection).executeQuery("SELECT id FROM account WHERE id IN (-1, 0)");
      long elapsedNanos = System.nanoTime() - startNanos;
      SqlClient after = new SqlClient(connection);
      after.executeQuery(AUDIT_QUERY);
      if (before.getResultHash() != after.getResultHash()) {
        throw new IllegalStateException("The rows differ after the undo of " + sql);
      }
      return elapsedNanos;
    }
  }

  private long timeTcc(
      TccParticipant participant,
      CountingAction action,
      int branchCount,
      int requestLength,
      boolean commits)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
      for (int index = 0; index < branchCount; index++) {
        participant.executeTry(action, "x".repeat(requestLength));
      }
      if (commits) {
        transaction.commit();
      }
    }
    if (!(commits ? action.confirms : action.cancels)
        .tryAcquire(branchCount, TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
      throw new IllegalStateException(
          "Not all of " + branchCount + " callbacks ran within " + TIMEOUT);
    }
    return System.nanoTime() - startNanos;
  }

  /** The first run is a warm-up. */
  private void printTimings(String name, int operationCount, TimedOperation operation)
      throws SQLException, InterruptedException {
    if (!workloadPattern.matcher(name).find()) {
      return;
    }
    double[] timesMs = new double[1 + repeatCount];
    for (int index = 0; index < timesMs.length * operationCount; index++) {
      timesMs[index / operationCount] += (double) operation.runOperation() / 1e6 / operationCount;
    }
    Arrays.sort(timesMs, 1, timesMs.length);
    System.out.printf(
        Locale.ROOT,
        "| %s | | %.1f | (%.1f ms) |%n",
        name,
        timesMs[1 + repeatCount / 2],
        timesMs[repeatCount]);
  }
}
