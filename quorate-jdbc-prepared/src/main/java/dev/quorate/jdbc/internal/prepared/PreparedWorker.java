package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.core.BatchRunner;
import dev.quorate.jdbc.internal.core.CoreSession;
import dev.quorate.jdbc.internal.core.PhaseTwoConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies one database's batches. Each commit syncs the database's log, so a large batch is shared
 * with helpers, which borrow a connection each and return it once they are idle. A batch never
 * waits for a helper that has no connection yet.
 */
public final class PreparedWorker implements PhaseTwoHandler, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PreparedWorker.class);

  /** All instances must agree on it, because MySQL has one fence for each. */
  private static final int MAX_CONNECTION_COUNT = 4;

  /** A helper's fence costs about as much as one command. */
  private static final int MIN_COMMAND_COUNT_PER_CONNECTION = 3;

  private static final long HELPER_IDLE_MS = 1_000;

  private final PreparedDatabase database;
  private final PhaseTwoSource source;
  private final PhaseTwoConnection<CoreSession> mainConnection;
  private final Executor executor;
  private final List<Helper> helpers = new ArrayList<>();

  PreparedWorker(DataSource pool, PreparedDatabase database, DataSourceOptions options)
      throws SQLException {
    this.database = database;
    source = new PhaseTwoSource(pool, database);
    mainConnection =
        new PhaseTwoConnection<>(
            source, options.retainsPhaseTwoConnection(), /* setsNetworkTimeout= */ true);
    executor = Objects.requireNonNullElse(options.phaseTwoExecutor(), BatchRunner.THREADS);
    for (int index = 1; index < MAX_CONNECTION_COUNT; index++) {
      helpers.add(new Helper(index));
    }
  }

  /** Fails unless phase two reaches the bound database, and returns the stored term. */
  long verifyDatabase() throws SQLException {
    return mainConnection.runAction(
        session -> {
          database.guard.verifyAtStartup(session);
          return database.resourceTable.readTerm(session);
        });
  }

  /** Returns the age of each prepared transaction by its id. */
  Map<Long, Duration> listPrepared() throws SQLException {
    return mainConnection.runAction(
        session -> database.dialect.listPrepared(session.getConnection()));
  }

  @Override
  public CompletionStage<PhaseTwoReport> applyBatch(PhaseTwoBatch batch) {
    return CompletableFuture.supplyAsync(
        () ->
            BatchRunner.runBatch(
                mainConnection,
                database.guard,
                batch,
                (session, binding) -> database.guard.applyBinding(session.getConnection(), binding),
                session -> applyCommands(session, batch)),
        executor);
  }

  @Override
  public void close() {
    mainConnection.close();
  }

  /** A failure discards the connection, which frees its fence. */
  private PhaseTwoReport applyCommands(CoreSession session, PhaseTwoBatch batch)
      throws SQLException {
    long storedTerm = enterFence(session, 0);
    if (storedTerm < batch.term()) {
      database.dialect.lockAllFences(session.getConnection(), MAX_CONNECTION_COUNT);
      database.resourceTable.raiseTerm(session, batch.term());
      database.dialect.unlockFences(session.getConnection());
      storedTerm = enterFence(session, 0);
    }
    if (storedTerm > batch.term()) {
      database.dialect.unlockFences(session.getConnection());
      return new PhaseTwoReport.Fenced(storedTerm);
    }
    CommandQueue commands = new CommandQueue(batch);
    int helperCount = commands.getRemainingCount() / MIN_COMMAND_COUNT_PER_CONNECTION - 1;
    helpers.stream()
        .limit(Math.max(0, helperCount))
        .forEach(helper -> helper.offerCommands(commands));
    commands.applyCommands(new CommandApplier(database, session));
    database.witnesses.deleteRows(session, batch.endedBranches());
    database.dialect.unlockFences(session.getConnection());
    return commands.awaitReport();
  }

  /** Returns the stored term, which cannot rise until the session frees its fence (P5). */
  private long enterFence(CoreSession session, int workerIndex) throws SQLException {
    database.dialect.lockFence(session.getConnection(), workerIndex);
    return database.resourceTable.readTerm(session);
  }

  /** A thread and a connection that exist while batches are large. */
  private final class Helper {
    private final int workerIndex;
    private @Nullable CommandQueue offeredCommands;
    private boolean isRunning;

    Helper(int workerIndex) {
      this.workerIndex = workerIndex;
    }

    synchronized void offerCommands(CommandQueue commands) {
      offeredCommands = commands;
      notifyAll();
      if (!isRunning) {
        isRunning = true;
        BatchRunner.THREADS.execute(this::runHelper);
      }
    }

    private void runHelper() {
      try (PhaseTwoConnection<CoreSession> connection =
          new PhaseTwoConnection<>(
              source, /* retainsConnection= */ true, /* setsNetworkTimeout= */ true)) {
        for (CommandQueue commands = takeCommands(); commands != null; commands = takeCommands()) {
          applyShare(connection, commands);
        }
      } catch (SQLException | InterruptedException failure) {
        LOGGER.debug("An additional connection of phase two failed", failure);
      } finally {
        synchronized (this) {
          isRunning = false;
        }
      }
    }

    private synchronized @Nullable CommandQueue takeCommands() throws InterruptedException {
      long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(HELPER_IDLE_MS);
      while (offeredCommands == null && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
      CommandQueue commands = offeredCommands;
      offeredCommands = null;
      return commands;
    }

    private void applyShare(PhaseTwoConnection<CoreSession> connection, CommandQueue commands)
        throws SQLException {
      if (commands.getRemainingCount() == 0) {
        return;
      }
      connection.runAction(
          session -> {
            try {
              BatchRunner.verifyServer(session, database.guard);
              if (enterFence(session, workerIndex) == commands.getTerm()) {
                commands.applyCommands(new CommandApplier(database, session));
              }
              database.dialect.unlockFences(session.getConnection());
              return true;
            } catch (SQLException | RuntimeException failure) {
              connection.discardSession();
              throw failure;
            }
          });
    }
  }
}
