package dev.quorate.jdbc.servers.counters;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A generated addition starts between the branches of a writer, which commits or rolls back. The
 * update counts and the row must be those of a serial order on the bare database.
 */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class SerialAdditionTest extends UndecidedWriteTest {
  private static final long SEED = Long.getLong("quorate.test.seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("quorate.test.roundCount", 20);
  private static final String RESET = "UPDATE account SET balance = 10, points = 0, sold = 0";
  private static final String QUERY = "SELECT balance, points, sold FROM account";

  private record Outcome(int additionCount, List<Integer> writerCounts, List<String> rows) {}

  private final Random random = new Random(SEED);

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions()
        .addReservableColumn("account", "balance", 0)
        .addReservableColumn("account", "points", 0)
        .addVersionColumn("account", "version");
  }

  @Test
  void everyOutcomeIsThatOfASerialOrder() throws Exception {
    database.execute(
        "CREATE TABLE account (id INT PRIMARY KEY, balance INT, points INT, sold INT, version INT)",
        "INSERT INTO account VALUES (1, 0, 0, 0, 0)");
    for (int round = 0; round < ROUND_COUNT; round++) {
      runRound(round);
    }
  }

  private void runRound(int round) throws SQLException {
    List<String> writes = Stream.generate(this::generateWrite).limit(random.nextInt(1, 4)).toList();
    int earlyCount = Math.max(1, random.nextInt(writes.size()));
    boolean commits = random.nextBoolean();
    String addition = generateAddition();
    Scope scope = random.nextBoolean() ? Scope.LOCAL : Scope.GLOBAL;
    boolean isAutoCommit = random.nextBoolean();
    String description =
        "seed %s, round %s: %s (%s, isAutoCommit=%s) after %s of %s, commits=%s"
            .formatted(SEED, round, addition, scope, isAutoCommit, earlyCount, writes, commits);
    database.execute(RESET + ", version = 0");

    GlobalTransaction writer = wrapped.beginTransaction();
    List<Integer> writerCounts = new ArrayList<>(executeWrites(writer, writes, 0, earlyCount));
    CompletableFuture<Integer> task = startAddition(addition, scope, isAutoCommit);
    createWait().until(() -> task.isDone() || wrapped.readStatus().waiterCount() > 0);
    boolean isCommitted = false;
    try {
      writerCounts.addAll(executeWrites(writer, writes, earlyCount, writes.size()));
      if (commits) {
        writer.commit();
        isCommitted = true;
      }
    } catch (SQLException | TransactionRolledBackException failure) {
      assertRetryable(failure);
    }
    if (!isCommitted) {
      writer.rollback();
      writerCounts.clear();
    }
    createWait().until(task::isDone);
    wrapped.waitUntilSettled();
    // An aborted addition must have no effect, and must succeed without a concurrent writer.
    int additionCount =
        task.exceptionallyCompose(
                failure -> {
                  assertRetryable(failure.getCause());
                  return startAddition(addition, scope, isAutoCommit);
                })
            .join();
    wrapped.waitUntilSettled();

    Outcome outcome = new Outcome(additionCount, writerCounts, database.queryRows(QUERY));
    int version = Integer.parseInt(database.queryRows("SELECT version FROM account").get(0));
    List<String> committedWrites = isCommitted ? writes : List.of();
    assertThat(outcome)
        .as(description)
        .isIn(
            executeSerially(committedWrites, addition, 0),
            executeSerially(committedWrites, addition, committedWrites.size()));
    int minVersion = additionCount;
    for (int index = 0; index < committedWrites.size(); index++) {
      minVersion += writes.get(index).contains("= balance") ? writerCounts.get(index) : 0;
    }
    assertThat(version).as("version; %s", description).isGreaterThanOrEqualTo(minVersion);
  }

  /** Runs each of {@code writes} from {@code startIndex} to {@code endIndex} as one branch. */
  private List<Integer> executeWrites(
      GlobalTransaction writer, List<String> writes, int startIndex, int endIndex)
      throws SQLException {
    List<Integer> updateCounts = new ArrayList<>();
    for (String write : writes.subList(startIndex, endIndex)) {
      wrapped.runInTransaction(
          writer, connection -> updateCounts.add(executeUpdate(connection, write)));
    }
    return updateCounts;
  }

  /** Returns the update count of {@code addition}, once its transaction has committed. */
  private CompletableFuture<Integer> startAddition(
      String addition, Scope scope, boolean isAutoCommit) {
    AtomicInteger updateCount = new AtomicInteger();
    return startReader(
            scope,
            connection -> {
              connection.setAutoCommit(isAutoCommit);
              updateCount.set(executeUpdate(connection, addition));
              connection.setAutoCommit(true);
            })
        .thenApply(unused -> updateCount.get());
  }

  /** Runs {@code writes} without the wrapper, with {@code addition} at {@code additionIndex}. */
  private Outcome executeSerially(List<String> writes, String addition, int additionIndex)
      throws SQLException {
    database.execute(RESET);
    List<String> statements = new ArrayList<>(writes);
    statements.add(additionIndex, addition);
    List<Integer> updateCounts = new ArrayList<>();
    for (String sql : statements) {
      updateCounts.add(executeUpdate(database.getConnection(), sql));
    }
    int additionCount = updateCounts.remove(/* index */ additionIndex);
    return new Outcome(additionCount, updateCounts, database.queryRows(QUERY));
  }

  /** A deadlock or a lock wait timeout may abort either transaction. */
  private static void assertRetryable(Throwable failure) {
    if (!(failure instanceof TransactionRolledBackException)) {
      assertSerializationFailure(
          () -> {
            throw failure;
          });
    }
  }

  /**
   * Any two of these writes match the initial row, so the writer holds it when an addition starts.
   */
  private String generateWrite() {
    int amount = random.nextInt(1, 6);
    return choose(
        "UPDATE account SET balance = balance + %s WHERE id = 1".formatted(amount),
        "UPDATE account SET balance = balance - %1$s WHERE id = 1 AND balance >= %1$s"
            .formatted(amount),
        "UPDATE account SET balance = balance - %1$s, sold = sold + 1 WHERE id = 1 AND balance >= %1$s"
            .formatted(amount),
        "UPDATE account SET balance = %s WHERE id = 1".formatted(4 + 2 * amount));
  }

  private String generateAddition() {
    int amount = random.nextInt(1, 7);
    int limit = random.nextInt(7, 14);
    String assignments =
        choose(
            "balance = balance - " + amount,
            "balance = balance + " + amount,
            "balance = balance - %s, sold = sold + 1".formatted(amount),
            "balance = balance - %1$s, points = points + %1$s".formatted(amount),
            "balance = balance - 0, points = points + 1",
            "balance = balance - 1 * " + amount,
            "points = points + 1");
    String guard =
        choose(
            "balance >= " + limit,
            limit + " <= balance",
            "balance - %s >= 0".formatted(limit),
            "balance BETWEEN %s AND %s".formatted(amount, limit),
            "balance >= %s AND balance < %s".formatted(amount, limit),
            "balance >= %s AND sold = 0".formatted(amount));
    return "UPDATE account SET %s WHERE id = 1 AND %s".formatted(assignments, guard);
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }
}
