package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.ColumnType;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.RandomSchema;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.SqlWrite;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WriteGenerator;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random schemas, types and statements over several concurrent global transactions. {@code
 * -Dquorate.test.seedCount=N} runs more seeds.
 */
class RandomTransactionTest {
  private static final int SEED_COUNT = Integer.getInteger("quorate.test.seedCount", 12);
  private static final int TRANSACTION_COUNT = 4;
  private static final int WRITE_COUNT = 12;

  /** Writes that succeeded without Quorate, with their update counts. */
  private record Step(SqlWrite write, List<Integer> expectedCounts) {}

  private record Script(GlobalTransaction transaction, List<Step> steps, boolean commits) {}

  static Stream<Arguments> listCases() {
    return Engine.listAll()
        .flatMap(
            engine -> LongStream.range(0, SEED_COUNT).mapToObj(seed -> Arguments.of(engine, seed)));
  }

  /** The branches of transactions in different partitions interleave in a random order. */
  @ParameterizedTest(name = "{0}, seed {1}")
  @MethodSource("listCases")
  void committedTransactionsEqualSameSqlWithoutQuorate(Engine engine, long seed) throws Exception {
    Random random = new Random(seed * 31 + engine.name().hashCode());
    try (ScratchDatabase reference = new ScratchDatabase(engine);
        WrappedDatabase wrapped = createWrappedDatabase(engine, random, Duration.ofSeconds(30))) {
      RandomSchema schema =
          RandomSchema.generate(engine, ColumnType.installTypes(reference), random);
      ColumnType.installTypes(wrapped.getDatabase());
      schema.createTables(reference);
      schema.createTables(wrapped.getDatabase());
      List<Script> scripts = new ArrayList<>();
      for (int partition = 0; partition < TRANSACTION_COUNT; partition++) {
        WriteGenerator generator = new WriteGenerator(engine, schema, partition, random);
        List<SqlWrite> initialRows = generator.generateInitialRows();
        executeValidWrites(reference, initialRows, true);
        executeValidWrites(wrapped.getDatabase(), initialRows, true);
        boolean commits = random.nextBoolean();
        List<Step> steps = executeValidWrites(reference, generateWrites(generator), commits);
        scripts.add(new Script(wrapped.beginTransaction(), steps, commits));
      }

      while (!scripts.isEmpty()) {
        Script script = RandomSchema.pickElement(scripts, random);
        if (!script.steps().isEmpty()) {
          executeBranch(wrapped, script, random, schema);
        } else {
          scripts.remove(script);
          Runnable decision =
              script.commits() ? script.transaction()::commit : script.transaction()::rollback;
          decision.run();
        }
      }

      wrapped.waitUntilSettled();
      assertThat(schema.dumpTables(wrapped.getDatabase()))
          .as("%s", schema)
          .isEqualTo(schema.dumpTables(reference));
    }
  }

  /** Threads contend for the same few rows, unique values and parents, and all roll back. */
  @ParameterizedTest(name = "{0}, seed {1}")
  @MethodSource("listCases")
  void contendedRollbacksRestoreDatabase(Engine engine, long seed) throws Exception {
    Random random = new Random(seed * 31 + engine.name().hashCode());
    ExecutorService threads = Executors.newFixedThreadPool(TRANSACTION_COUNT);
    try (WrappedDatabase wrapped = createWrappedDatabase(engine, random, Duration.ofMillis(50))) {
      ScratchDatabase database = wrapped.getDatabase();
      RandomSchema schema =
          RandomSchema.generate(engine, ColumnType.installTypes(database), random);
      schema.createTables(database);
      WriteGenerator generator = new WriteGenerator(engine, schema, 0, random);
      executeValidWrites(database, generator.generateInitialRows(), true);
      Map<String, List<String>> initialRows = schema.dumpTables(database);
      List<Callable<Integer>> tasks = new ArrayList<>();
      for (int index = 0; index < TRANSACTION_COUNT; index++) {
        List<SqlWrite> writes = generateWrites(generator);
        tasks.add(() -> executeAndRollBack(wrapped, writes));
      }

      int branchCount = 0;
      for (Future<Integer> result : threads.invokeAll(tasks)) {
        branchCount += result.get();
      }

      wrapped.waitUntilSettled();
      assertThat(branchCount).isPositive();
      assertThat(schema.dumpTables(database)).as("%s", schema).isEqualTo(initialRows);
    } finally {
      threads.shutdownNow();
    }
  }

  private static WrappedDatabase createWrappedDatabase(
      Engine engine, Random random, Duration lockWaitTimeout) throws Exception {
    String isolation =
        random.nextBoolean() ? "TRANSACTION_READ_COMMITTED" : "TRANSACTION_REPEATABLE_READ";
    return new WrappedDatabase(
        new ScratchDatabase(engine),
        pool -> pool.setTransactionIsolation(engine == Engine.SQLITE ? null : isolation),
        DataSourceOptions.builder().setLockWaitTimeout(lockWaitTimeout));
  }

  private static List<SqlWrite> generateWrites(WriteGenerator generator) {
    return Stream.generate(generator::generateWrite).limit(WRITE_COUNT).toList();
  }

  /** Runs one local transaction without Quorate, and skips the writes that fail. */
  private static List<Step> executeValidWrites(
      ScratchDatabase database, List<SqlWrite> writes, boolean commits) throws SQLException {
    Connection connection = database.getConnection();
    connection.setAutoCommit(false);
    List<Step> steps = new ArrayList<>();
    for (SqlWrite write : writes) {
      Savepoint savepoint = connection.setSavepoint();
      try {
        steps.add(new Step(write, write.execute(connection)));
      } catch (SQLException violation) {
        assertIsViolationOrConflict(write, violation);
        connection.rollback(savepoint);
      }
    }
    if (!commits) {
      connection.rollback();
    }
    connection.setAutoCommit(true);
    return steps;
  }

  /** Runs and removes the next one to three steps of {@code script}. */
  private static void executeBranch(
      WrappedDatabase wrapped, Script script, Random random, RandomSchema schema)
      throws SQLException {
    List<Step> steps =
        script.steps().subList(0, Math.min(script.steps().size(), random.nextInt(1, 4)));
    boolean isAutoCommit = steps.size() == 1 && !steps.get(0).write().isRolledBackToSavepoint();
    wrapped.runInTransaction(
        script.transaction(),
        connection -> {
          connection.setAutoCommit(isAutoCommit);
          for (Step step : steps) {
            List<Integer> counts = new ArrayList<>();
            // A scan would wait for the other partitions, which this thread decides later.
            SqlWrite write =
                schema.needsScan(step.write().sql())
                    ? step.write().withoutReadValidation()
                    : step.write();
            assertThat(catchThrowable(() -> counts.addAll(write.execute(connection))))
                .as("%s in %s", step, schema)
                .doesNotThrowAnyException();
            assertThat(counts).as("%s in %s", step, schema).isEqualTo(step.expectedCounts());
          }
          connection.setAutoCommit(true);
        });
    steps.clear();
  }

  /** Runs each write as a branch, and returns how many succeeded. A failure ends a transaction. */
  private static int executeAndRollBack(WrappedDatabase wrapped, List<SqlWrite> writes) {
    int branchCount = 0;
    GlobalTransaction transaction = wrapped.beginTransaction();
    for (SqlWrite write : writes) {
      try {
        wrapped.runInTransaction(
            transaction,
            connection -> {
              connection.setAutoCommit(false);
              write.execute(connection);
              connection.commit();
            });
        branchCount++;
      } catch (SQLException failure) {
        assertIsViolationOrConflict(write, failure);
        transaction.rollback();
        transaction = wrapped.beginTransaction();
      }
    }
    transaction.rollback();
    return branchCount;
  }

  /** A refusal or a syntax error would silently shrink what the test covers. */
  private static void assertIsViolationOrConflict(SqlWrite write, SQLException failure) {
    if (!String.valueOf(failure.getSQLState()).matches("(21|40)...")
        && !WrappedDatabase.isConstraintViolation(failure)) {
      throw new AssertionError("Unexpected failure of " + write, failure);
    }
  }
}
