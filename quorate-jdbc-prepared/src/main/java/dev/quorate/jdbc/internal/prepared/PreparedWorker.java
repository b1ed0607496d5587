package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.core.BatchRunner;
import dev.quorate.jdbc.internal.core.CoreSession;
import dev.quorate.jdbc.internal.core.PhaseTwoConnection;
import dev.quorate.jdbc.internal.core.ReservingPool;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Queries;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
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

  private static final int MAX_CONNECTION_COUNT = 4;

  /** Waking a helper costs about as much as one command. */
  private static final int MIN_COMMAND_COUNT_PER_CONNECTION = 2;

  private static final int MAX_DELETION_COUNT = 512;

  /** A helper ends after this many times {@link Fence#HOLD_TIME} without a batch. */
  private static final int MAX_HELPER_IDLE_COUNT = 10;

  private final PreparedDatabase database;
  private final PhaseTwoSource source;
  private final PhaseTwoConnection<CoreSession> mainConnection;
  private final Executor executor;
  private final List<Helper> helpers = new ArrayList<>();
  private final Fence mainFence;
  private final AtomicBoolean isUnlockScheduled = new AtomicBoolean();
  private final VisibilityWaits visibilityWaits =
      new VisibilityWaits(() -> listPrepared().keySet());

  /**
   * Rows that nothing reads any more. Deleting them together saves a sync per batch, and a crash
   * only leaves them behind.
   */
  private final Queue<PhaseTwoBatch.EndedBranch> endedBranches = new ConcurrentLinkedQueue<>();

  PreparedWorker(ReservingPool pool, PreparedDatabase database, DataSourceOptions options)
      throws SQLException {
    this.database = database;
    mainFence = new Fence(database);
    source = new PhaseTwoSource(pool, database);
    mainConnection =
        new PhaseTwoConnection<>(
            source, options.retainsPhaseTwoConnection(), /* setsNetworkTimeout= */ true);
    mainConnection.enableReservation();
    executor = Objects.requireNonNullElse(options.phaseTwoExecutor(), BatchRunner.THREADS);
    for (int index = 1; index < MAX_CONNECTION_COUNT; index++) {
      helpers.add(new Helper());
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
    Map<Long, Duration> agesById =
        mainConnection.runAction(session -> database.dialect.listPrepared(session.getConnection()));
    visibilityWaits.recordSuccess();
    return agesById;
  }

  /** Runs {@code query} between two batches, in autocommit mode. */
  <T> T runQuery(PhaseTwoConnection.Action<CoreSession, T> query) throws SQLException {
    return mainConnection.runAction(query);
  }

  /** Deletes the witnesses and barriers that batches have ended. */
  void deleteEndedRows() throws SQLException {
    while (!endedBranches.isEmpty()) {
      mainConnection.runAction(
          session -> {
            List<PhaseTwoBatch.EndedBranch> branches =
                endedBranches.stream().limit(MAX_DELETION_COUNT).toList();
            if (!branches.isEmpty()) {
              BatchRunner.verifyServer(session, database.guard);
              deleteRows(session, branches);
              branches.forEach(unused -> endedBranches.remove());
            }
            return true;
          });
    }
  }

  @Override
  public CompletionStage<PhaseTwoReport> applyBatch(PhaseTwoBatch batch) {
    return CompletableFuture.supplyAsync(() -> executeBatch(batch), executor);
  }

  @Override
  public CompletionStage<Boolean> awaitVisibility(long transactionId, Duration timeout) {
    return visibilityWaits.awaitEnd(transactionId, timeout);
  }

  @Override
  public void close() {
    try {
      deleteEndedRows();
    } catch (SQLException failure) {
      LOGGER.debug("Deleting the rows of ended branches failed", failure);
    }
    mainConnection.close();
  }

  /** Repeating a refused deletion would only fill the memory. */
  private void deleteRows(CoreSession session, List<PhaseTwoBatch.EndedBranch> branches)
      throws SQLException {
    try {
      Queries.executeSql(session.getConnection(), database.dialect.formatDeletion(branches));
    } catch (SQLException failure) {
      if (source.recordFailure(failure) == FailureKind.CONNECTION) {
        throw failure;
      }
      LOGGER.warn(
          "{} ended rows stay in {}: {}", branches.size(), WitnessTable.NAME, failure.toString());
    }
  }

  /** A failure discards the connection, which frees its fence. */
  private PhaseTwoReport executeBatch(PhaseTwoBatch batch) {
    PhaseTwoReport report =
        BatchRunner.runBatch(
            mainConnection,
            database.guard,
            omitFirstCheckpoint(batch),
            database.guard::applyBinding,
            session -> applyCommands(session, batch));
    if (report instanceof PhaseTwoReport.Applied) {
      endedBranches.addAll(batch.endedBranches());
    }
    return report;
  }

  /** The first checkpoint must only precede the deletions, and those follow the final one here. */
  private static PhaseTwoBatch omitFirstCheckpoint(PhaseTwoBatch batch) {
    PhaseTwoBatch.Binding binding = batch.binding();
    if (binding.finalCheckpoint() == 0) {
      return batch;
    }
    return new PhaseTwoBatch(
        batch.term(),
        batch.cleanupTransactionIds(),
        batch.confirms(),
        batch.undos(),
        batch.endedBranches(),
        batch.verifications(),
        new PhaseTwoBatch.Binding(
            binding.serverId(),
            binding.minCheckpoint(),
            /* newCheckpoint= */ 0,
            binding.finalCheckpoint(),
            binding.signedPosition()));
  }

  private PhaseTwoReport applyCommands(CoreSession session, PhaseTwoBatch batch)
      throws SQLException {
    long storedTerm = mainFence.lockTerm(session, batch.term());
    scheduleUnlock();
    if (storedTerm > batch.term()) {
      return new PhaseTwoReport.Fenced(storedTerm);
    }
    CommandQueue commands = new CommandQueue(batch);
    int helperCount = commands.getRemainingCount() / MIN_COMMAND_COUNT_PER_CONNECTION - 1;
    helpers.stream()
        .limit(Math.max(0, helperCount))
        .forEach(helper -> helper.offerCommands(commands));
    commands.applyCommands(new CommandApplier(database, session));
    return commands.awaitReport();
  }

  private void scheduleUnlock() {
    if (!isUnlockScheduled.getAndSet(true)) {
      var unused = Timers.scheduleTask(Fence.HOLD_TIME, this::unlockMainFence);
    }
  }

  private void unlockMainFence() {
    isUnlockScheduled.set(false);
    try {
      runOrDiscard(mainConnection, mainFence::unlockTerm);
    } catch (SQLException failure) {
      LOGGER.debug("Freeing the fence of phase two failed", failure);
    }
  }

  /** Discards the connection after a failure, because it may hold a fence. */
  private static void runOrDiscard(PhaseTwoConnection<CoreSession> connection, SessionTask task)
      throws SQLException {
    connection.runAction(
        session -> {
          try {
            task.runTask(session);
            return true;
          } catch (SQLException | RuntimeException failure) {
            connection.discardSession();
            throw failure;
          }
        });
  }

  @FunctionalInterface
  private interface SessionTask {
    void runTask(CoreSession session) throws SQLException;
  }

  /** A thread and a connection that exist while batches are large. */
  private final class Helper {
    private final Fence fence = new Fence(database);
    private @Nullable CommandQueue offeredCommands;
    private boolean isRunning;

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
        for (int idleCount = 0; idleCount < MAX_HELPER_IDLE_COUNT; ) {
          CommandQueue commands = takeCommands();
          idleCount = commands == null ? idleCount + 1 : 0;
          runOrDiscard(connection, session -> applyShare(session, commands));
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
      long deadlineNanos = System.nanoTime() + Fence.HOLD_TIME.toNanos();
      while (offeredCommands == null && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
      CommandQueue commands = offeredCommands;
      offeredCommands = null;
      return commands;
    }

    private void applyShare(CoreSession session, @Nullable CommandQueue commands)
        throws SQLException {
      if (commands != null && commands.getRemainingCount() > 0) {
        BatchRunner.verifyServer(session, database.guard);
        if (fence.lockTerm(session, commands.getTerm()) == commands.getTerm()) {
          commands.applyCommands(new CommandApplier(database, session));
        }
      }
      fence.unlockIfExpired(session);
    }
  }
}
