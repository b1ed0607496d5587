package dev.quorate.jdbc.servers.counters;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.CounterOracle;
import dev.quorate.jdbc.servers.CounterOracle.Start;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ServiceInstance;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares concurrent debits, credits, reads, rollbacks and crashes with a {@link CounterOracle}.
 * The counter has room for so few amounts that it is always near a bound.
 */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class RandomCounterTest extends EngineTest {
  private static final long SEED = Long.getLong("quorate.test.seed", 1);
  private static final int TRANSACTION_COUNT =
      Integer.getInteger("quorate.test.transactionCount", 40);
  private static final int THREAD_COUNT = 4;
  private static final long UNIT = Short.MAX_VALUE / 10;
  private static final long INITIAL_VALUE = 5 * UNIT;

  private enum Result {
    APPLIED,
    REJECTED,
    /** A deadlock or a timeout, which says nothing about the counter. */
    ABORTED
  }

  private final Object commitLock = new Object();
  private final Map<String, Integer> eventCounts = new ConcurrentHashMap<>();
  private CounterOracle oracle;
  private long maxValue;
  private String tableName;

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions()
        .addReservableColumn("wallet", "cents", 0)
        .addReservableColumn("coupon", "cents", 0, "max_cents")
        .addVersionColumn("wallet", "version");
  }

  /**
   * The upper bound of {@code wallet} is that of its type, and that of {@code coupon} is a column.
   */
  @ParameterizedTest
  @ValueSource(strings = {"wallet", "coupon"})
  void concurrentHistoryEqualsASerialOne(String table) throws Exception {
    tableName = table;
    boolean hasBoundColumn = table.equals("coupon");
    maxValue =
        hasBoundColumn ? 20 * UNIT : engine == Engine.SQLITE ? Long.MAX_VALUE : Short.MAX_VALUE;
    database.execute(
        "CREATE TABLE %s (id INT PRIMARY KEY, cents %s, max_cents BIGINT, version INT)"
            .formatted(table, hasBoundColumn ? "INT" : "SMALLINT"),
        "INSERT INTO %s VALUES (1, %d, %d, 0)".formatted(table, INITIAL_VALUE, maxValue));
    oracle = new CounterOracle(INITIAL_VALUE, maxValue);

    List<CompletableFuture<Void>> threads =
        IntStream.range(0, THREAD_COUNT).mapToObj(this::startThread).toList();
    CompletableFuture.allOf(threads.toArray(CompletableFuture[]::new)).join();
    wrapped.waitUntilSettled();

    assertThat(database.queryRows("SELECT cents FROM " + table))
        .containsExactly(String.valueOf(oracle.getValue()));
    assertThat(eventCounts)
        .containsKeys("commit", "rollback", "crash", "read", "debit APPLIED", "credit APPLIED");
  }

  private CompletableFuture<Void> startThread(int threadIndex) {
    return CompletableFuture.runAsync(
        () -> {
          Random seeds = new Random(SEED * THREAD_COUNT + threadIndex);
          try {
            for (int index = 0; index < TRANSACTION_COUNT; index++) {
              Random random = new Random(seeds.nextLong());
              if (index == (threadIndex + 1) * TRANSACTION_COUNT / (THREAD_COUNT + 1)) {
                runCrash(random);
              } else if (random.nextInt(5) == 0) {
                runRead();
              } else if (random.nextInt(10) == 0) {
                runLocalIncrement(random);
              } else {
                runTransaction(random);
              }
            }
          } catch (SQLException | InterruptedException failure) {
            throw new CompletionException(failure);
          }
        },
        task -> new Thread(task).start());
  }

  private void runTransaction(Random random) throws SQLException, InterruptedException {
    try (GlobalTransaction transaction = wrapped.beginTransaction()) {
      long firstAmount = 0;
      long netAmount = 0;
      for (int count = random.nextInt(6) == 0 ? 2 : 1; count > 0; count--) {
        long amount = drawAmount(random);
        try (TransactionContext.Scope ignored = transaction.getContext().bind();
            Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
          connection.setAutoCommit(random.nextBoolean());
          if (addAmount(connection, amount, netAmount, random) != Result.APPLIED) {
            return;
          }
        }
        firstAmount = firstAmount == 0 ? amount : firstAmount;
        netAmount += amount;
        Thread.sleep(random.nextInt(15));
      }
      if (random.nextInt(5) < 2) {
        recordEvent("rollback");
        return;
      }
      synchronized (commitLock) {
        int index = oracle.beginCommit(firstAmount, netAmount);
        transaction.commit();
        oracle.endCommit(index, /* isCommitted= */ true);
      }
      recordEvent("commit");
    }
  }

  private void runLocalIncrement(Random random) throws SQLException {
    int index = oracle.beginCommit(UNIT, UNIT);
    Result result;
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(random.nextBoolean());
      result = executeAddition(connection, UNIT, null);
    }
    oracle.endCommit(index, result == Result.APPLIED);
    recordEvent("increment " + result);
  }

  /** An instance stops after a local commit, and has not voted. */
  private void runCrash(Random random) throws SQLException {
    try (GlobalTransaction transaction = wrapped.beginTransaction();
        ServiceInstance instance =
            new ServiceInstance(database, pool -> {}, createOptions().build())) {
      instance.setCoordinatorInterceptor(
          (method, arguments, invocation) ->
              method.getName().equals("vote") ? null : invocation.call());
      try (TransactionContext.Scope ignored = transaction.getContext().bind();
          Connection connection = instance.getDataSource().getConnection()) {
        addAmount(connection, drawAmount(random), 0, random);
      }
      recordEvent("crash");
    }
  }

  /** Undecided debits may lower the result, but no undecided credit may raise it. */
  private void runRead() throws SQLException {
    Start start = oracle.beginStatement();
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      long value =
          Long.parseLong(
              Queries.queryString(connection, "SELECT cents FROM " + tableName + " WHERE id = 1"));
      assertThat(value).as("read").isBetween(0L, oracle.computeMaxReadValue(start));
    }
    recordEvent("read");
  }

  /** Checks the result against each value that the statement could have in a serial order. */
  private Result addAmount(Connection connection, long amount, long ownAmount, Random random)
      throws SQLException {
    boolean hasGuard = amount < 0 && random.nextBoolean();
    long minValue = hasGuard ? -amount + random.nextInt(3) * UNIT : Math.max(0, -amount);
    Start start = oracle.beginStatement();
    Result result = executeAddition(connection, amount, hasGuard ? minValue : null);
    long highestValue = oracle.computeMaxValue(start) + ownAmount;
    long lowestValue = oracle.computeMinValue(start) + ownAmount;
    String description = "%s of %d with the minimum %d".formatted(result, amount, minValue);
    if (result == Result.APPLIED) {
      assertThat(highestValue).as(description).isGreaterThanOrEqualTo(minValue);
      assertThat(lowestValue + amount).as(description).isLessThanOrEqualTo(maxValue);
    } else if (result == Result.REJECTED && amount < 0) {
      assertThat(lowestValue).as(description).isLessThan(minValue);
    } else if (result == Result.REJECTED) {
      assertThat(highestValue + amount).as(description).isGreaterThan(maxValue);
    }
    recordEvent((amount < 0 ? "debit " : "credit ") + result);
    return result;
  }

  private Result executeAddition(Connection connection, long amount, Long minValue)
      throws SQLException {
    String sql =
        "UPDATE %s SET cents = cents %s ? WHERE id = 1%s"
            .formatted(
                tableName, amount < 0 ? "-" : "+", minValue == null ? "" : " AND cents >= ?");
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setLong(1, Math.abs(amount));
      if (minValue != null) {
        statement.setLong(2, minValue);
      }
      int updateCount = statement.executeUpdate();
      if (!connection.getAutoCommit()) {
        connection.commit();
      }
      return updateCount == 1 ? Result.APPLIED : Result.REJECTED;
    } catch (SQLException failure) {
      return switch (String.valueOf(failure.getSQLState())) {
        case "23514", "22003", "22001" -> Result.REJECTED;
        case "40001" -> Result.ABORTED;
        default -> throw failure;
      };
    }
  }

  private static long drawAmount(Random random) {
    return random.nextInt(1, 5) * (random.nextBoolean() ? UNIT : -UNIT);
  }

  private void recordEvent(String name) {
    eventCounts.merge(name, 1, Integer::sum);
  }
}
