package dev.quorate.jdbc.servers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.LockRequest;
import dev.quorate.client.ReadSet;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import java.io.IOException;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Random transactions through the wrapper, and their oracle: a bare database that runs only those
 * that commit, in the order of their local commits.
 *
 * <p>In each round, writers commit locally and stay undecided while a reader runs. They are decided
 * between its statements, or when it waits. Only writers that roll back begin after the reader, so
 * every snapshot that it can take has the same committed changes, and it has one correct result.
 */
public final class ReadValidationRun implements AutoCloseable {
  public static final String ORACLE_DESCRIPTION = "differs from the oracle";
  private static final int MAX_SEARCH_COUNT = 20;

  /** Further rounds, whose reader rolls back a write that an undecided one may have let match. */
  private static final int SAVEPOINT_ROUND_COUNT = 8;

  private enum Mode {
    ONE_BRANCH,
    BRANCH_PER_STATEMENT,
    LOCAL_TRANSACTION
  }

  private record Writer(GlobalTransaction transaction, boolean commits) {}

  private final Thread readerThread = Thread.currentThread();
  private final Random random;
  private final ReadSchema schema;
  private final StatementGenerator generator;
  private final ScratchDatabase oracle;
  private final WrappedDatabase wrapped;
  private final boolean validatesReads;
  private final Deque<Writer> undecidedWriters = new ArrayDeque<>();
  private final List<String> trace = new ArrayList<>();
  private final List<SqlCall> undoneWrites = new ArrayList<>();

  /** Separate, so that savepoints do not change the statements of a seed. */
  private final Random savepointRandom = new Random(0);

  /** The reader's writes that it rolls back to a savepoint. */
  private final Set<SqlCall> discardedWrites = Collections.newSetFromMap(new IdentityHashMap<>());

  private boolean hasRollback;

  /** A write after the reader's snapshot can also fail it on a bare database. */
  private boolean hasLateWriter;

  private int commitAfterRollbackCount;

  /** Unless it {@code validatesReads}, it removes the read keys from every coordinator request. */
  public ReadValidationRun(Engine engine, Random random, boolean validatesReads) throws Exception {
    this.random = random;
    this.validatesReads = validatesReads;
    schema = ReadSchema.generate(engine, random);
    generator = new StatementGenerator(engine, schema, random);
    oracle = new ScratchDatabase(engine);
    wrapped = new WrappedDatabase(engine);
    for (ScratchDatabase database : List.of(oracle, wrapped.getDatabase())) {
      schema.createTables(database);
      database.execute("CREATE TABLE receipt (id INT PRIMARY KEY)");
    }
    wrapped.getInstance().setCoordinatorInterceptor(this::interceptCall);
  }

  /** Returns how many readers have committed in a round in which a writer rolled back. */
  public int runRounds(int roundCount) throws SQLException {
    for (int round = 0; round < roundCount + SAVEPOINT_ROUND_COUNT; round++) {
      if (round % 10 == 0) {
        generator.insertRows(oracle, wrapped.getDatabase());
      }
      trace.clear();
      undoneWrites.clear();
      discardedWrites.clear();
      trace.add("round " + round + " on " + ReadSchema.readRows(oracle));
      hasRollback = false;
      hasLateWriter = false;
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        runWriter(random.nextInt(3) == 0);
      }
      if (round < roundCount) {
        runRandomReader(round);
      } else {
        runSavepointReader(round);
      }
      while (!undecidedWriters.isEmpty()) {
        decideWriter();
      }
      wrapped.waitUntilSettled();
      assertEqualsOracle(
          "the final state",
          ReadSchema.readRows(wrapped.getDatabase()),
          ReadSchema.readRows(oracle));
    }
    return commitAfterRollbackCount;
  }

  @Override
  public void close() throws SQLException, IOException {
    try (oracle) {
      wrapped.close();
    }
  }

  private void runWriter(boolean commits) throws SQLException {
    SqlCall write;
    List<String> expected;
    do {
      write = generator.generateWrite();
      expected = runOnOracle(List.of(write), false).get(0);
    } while (!expected.get(0).matches("update count [1-9].*"));
    trace.add("writer that " + (commits ? "commits: " : "rolls back: ") + write);
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (TransactionContext.Scope ignored = transaction.getContext().bind();
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      assertEqualsOracle("the writer's result", write.executeUnlessViolating(connection), expected);
    } catch (SQLException failure) {
      throw new SQLException(describeRound(), failure);
    }
    runOnOracle(List.of(write), commits);
    if (!commits) {
      undoneWrites.add(write);
    }
    undecidedWriters.add(new Writer(transaction, commits));
  }

  private void runSavepointReader(int round) throws SQLException {
    String table =
        undoneWrites.isEmpty()
            ? "table_0"
            : undoneWrites
                .get(undoneWrites.size() - 1)
                .sql()
                .replaceFirst(".*?(table_\\d).*", "$1");
    SqlCall write = findSensitiveCall(() -> generator.generateGuardedWrite(table));
    discardedWrites.add(write);
    runReader(Mode.ONE_BRANCH, List.of(write, SqlCall.of("INSERT INTO receipt VALUES (?)", round)));
  }

  private void runRandomReader(int round) throws SQLException {
    List<SqlCall> calls = new ArrayList<>();
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      calls.add(
          chooseCall(
              switch (random.nextInt(9)) {
                case 0 -> generator::generateLockingRead;
                case 1, 2 -> generator::generateOtherWrite;
                case 3, 4 -> generator::generateWrite;
                default -> generator::generateQuery;
              }));
    }
    calls.add(
        random.nextInt(4) == 0 ? random.nextInt(calls.size()) : calls.size(),
        SqlCall.of("INSERT INTO receipt VALUES (?)", round));
    Mode mode = RandomSchema.pickElement(List.of(Mode.values()), random);
    for (SqlCall call : calls) {
      if (mode != Mode.BRANCH_PER_STATEMENT
          && call.isWrite()
          && !call.sql().contains("receipt")
          && savepointRandom.nextInt(3) == 0) {
        discardedWrites.add(call);
      }
    }
    runReader(mode, calls);
  }

  private void runReader(Mode mode, List<SqlCall> calls) throws SQLException {
    List<List<String>> results = new ArrayList<>();
    boolean isCommitted = runTransaction(mode, calls, results);
    List<List<String>> expected = runOnOracle(calls.subList(0, results.size()), isCommitted);
    // The application may act on the result of a locking statement, even if it then fails.
    for (int index = results.size() - 1; index >= 0; index--) {
      SqlCall call = calls.get(index);
      if (isCommitted || takesLocks(call)) {
        assertEqualsOracle("the result of " + call, results.get(index), expected.get(index));
      }
    }
    commitAfterRollbackCount += isCommitted && hasRollback ? 1 : 0;
  }

  /** Runs {@code sql} in place of the text of {@code call}. */
  private List<String> executeCall(Connection connection, SqlCall call, String sql)
      throws SQLException {
    Savepoint savepoint = discardedWrites.contains(call) ? connection.setSavepoint() : null;
    List<String> result =
        new SqlCall(sql, call.values(), call.maxRowCount()).executeUnlessViolating(connection);
    if (savepoint != null) {
      connection.rollback(savepoint);
    }
    return result;
  }

  /** Few random statements see a given write, so a third of the time this searches for one. */
  private SqlCall chooseCall(Supplier<SqlCall> candidates) throws SQLException {
    return random.nextInt(3) == 0 ? findSensitiveCall(candidates) : candidates.get();
  }

  private SqlCall findSensitiveCall(Supplier<SqlCall> candidates) throws SQLException {
    for (int attempt = 0; attempt < MAX_SEARCH_COUNT; attempt++) {
      SqlCall call = candidates.get();
      List<SqlCall> dirtyRun = Stream.concat(undoneWrites.stream(), Stream.of(call)).toList();
      if (!runOnOracle(dirtyRun, false)
          .get(undoneWrites.size())
          .equals(runOnOracle(List.of(call), false).get(0))) {
        return call;
      }
    }
    return candidates.get();
  }

  /** Returns whether the transaction has committed. */
  private boolean runTransaction(Mode mode, List<SqlCall> calls, List<List<String>> results) {
    GlobalTransaction transaction =
        mode == Mode.LOCAL_TRANSACTION ? null : wrapped.beginTransaction();
    try (transaction) {
      if (!runCalls(mode, transaction, calls, results)) {
        return false;
      } else if (transaction != null) {
        transaction.commit();
      }
      return true;
    } catch (SQLException | TransactionRolledBackException failure) {
      boolean isRetryable =
          !(failure instanceof SQLException error) || "40001".equals(error.getSQLState());
      if (!isRetryable || !(hasRollback || hasLateWriter)) {
        throw new AssertionError("The reader failed needlessly in " + describeRound(), failure);
      }
      return false;
    }
  }

  /** Returns false after a constraint violation. */
  private boolean runCalls(
      Mode mode, GlobalTransaction transaction, List<SqlCall> calls, List<List<String>> results)
      throws SQLException {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      boolean keepsSnapshot = random.nextBoolean();
      if (oracle.getEngine() != Engine.SQLITE) {
        connection.setTransactionIsolation(
            keepsSnapshot
                ? Connection.TRANSACTION_REPEATABLE_READ
                : Connection.TRANSACTION_READ_COMMITTED);
      }
      connection.setAutoCommit(mode == Mode.BRANCH_PER_STATEMENT);
      trace.add("reader in " + mode + (keepsSnapshot ? " with one snapshot" : ""));
      boolean holdsLocks = false;
      for (SqlCall call : calls) {
        trace.add("reader: " + call + (discardedWrites.contains(call) ? ", rolled back" : ""));
        try (TransactionContext.Scope ignored =
            transaction == null ? null : transaction.getContext().bind()) {
          results.add(executeCall(connection, call, call.sql()));
        }
        if (results.contains(SqlCall.VIOLATION)) {
          return false;
        }
        holdsLocks |= takesLocks(call);
        int event = random.nextInt(5);
        if (event == 0 && !holdsLocks) {
          hasLateWriter = true;
          runWriter(false);
        } else if (event == 1 && !holdsLocks) {
          while (!undecidedWriters.isEmpty()) {
            decideWriter();
          }
          wrapped.waitUntilSettled();
        } else if (event == 2 && !undecidedWriters.isEmpty()) {
          decideWriter();
        }
      }
      if (mode != Mode.BRANCH_PER_STATEMENT) {
        try (TransactionContext.Scope ignored =
            transaction == null ? null : transaction.getContext().bind()) {
          connection.commit();
        }
      }
      return true;
    }
  }

  private List<List<String>> runOnOracle(List<SqlCall> calls, boolean commits) throws SQLException {
    Connection connection = oracle.getConnection();
    connection.setAutoCommit(false);
    List<List<String>> results = new ArrayList<>();
    for (SqlCall call : calls) {
      results.add(
          results.contains(SqlCall.VIOLATION)
              ? List.of("not run")
              : executeCall(connection, call, call.sql().replace(" FOR UPDATE", "")));
    }
    if (!commits) {
      connection.rollback();
    }
    connection.setAutoCommit(true);
    return results;
  }

  private static boolean takesLocks(SqlCall call) {
    return call.isWrite() || call.sql().contains("FOR UPDATE");
  }

  private void decideWriter() {
    Writer writer = undecidedWriters.remove();
    trace.add("the oldest undecided writer " + (writer.commits ? "commits" : "rolls back"));
    hasRollback |= !writer.commits;
    Runnable decision = writer.commits ? writer.transaction::commit : writer.transaction::rollback;
    decision.run();
  }

  /** Decides one writer after another for as long as a request waits. */
  private Object interceptCall(Method method, Object[] arguments, Callable<Object> invocation)
      throws Exception {
    boolean isQueryCheck =
        method.getName().equals("checkAsync") && Thread.currentThread().equals(readerThread);
    if (!isQueryCheck && !Set.of("acquire", "check", "checkReads").contains(method.getName())) {
      return invocation.call();
    } else if (!validatesReads) {
      removeReadKeys(arguments);
    }
    if (!(arguments[arguments.length - 1] instanceof Duration timeout) || timeout.isZero()) {
      return invocation.call();
    }
    FutureTask<Object> request =
        new FutureTask<>(
            () -> {
              Object result = invocation.call();
              if (result instanceof CompletableFuture<?> reply) {
                reply.join();
              }
              return result;
            });
    new Thread(request).start();
    while (true) {
      try {
        return request.get(2, TimeUnit.MILLISECONDS);
      } catch (TimeoutException pending) {
        if (!undecidedWriters.isEmpty()
            && wrapped.readStatus().waiterCount() > 0
            && !request.isDone()) {
          decideWriter();
        }
      } catch (ExecutionException failure) {
        throw failure.getCause() instanceof Exception cause ? cause : failure;
      }
    }
  }

  private static void removeReadKeys(Object[] arguments) {
    if (arguments[0] instanceof LockRequest request) {
      arguments[0] =
          new LockRequest(
              request.writeKeys(),
              request.reservationKeys(),
              request.marks(),
              clearReads(request.reads()));
    } else {
      arguments[1] = clearReads((List<?>) arguments[1]);
    }
  }

  private static List<ReadSet> clearReads(List<?> reads) {
    return reads.stream().map(read -> new ReadSet(((ReadSet) read).position(), List.of())).toList();
  }

  private void assertEqualsOracle(String subject, Object actual, Object expected) {
    assertThat(actual)
        .as(
            () ->
                "%s, %s, %s, %s, in %s"
                    .formatted(subject, actual, ORACLE_DESCRIPTION, expected, describeRound()))
        .isEqualTo(expected);
  }

  private String describeRound() {
    return String.join("\n", trace) + "\n" + schema;
  }
}
