package dev.quorate.testkit.participant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on one event loop. The tasks that another such loop submits during one of its turns
 * are handed over together at the end of that turn, because a hand-over costs several cache misses.
 * So a loop must not wait for a task that it has submitted.
 */
public final class BatchingExecutor implements Executor {
  private static final ThreadLocal<@Nullable Outbox> CURRENT_OUTBOX = new ThreadLocal<>();

  private final Executor eventLoop;

  private BatchingExecutor(Executor eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Returns the one instance for the thread of {@code eventLoop}. Call it on another thread. */
  public static BatchingExecutor forEventLoop(Executor eventLoop) {
    return CompletableFuture.supplyAsync(() -> getOrCreateOutbox(eventLoop).owner, eventLoop)
        .join();
  }

  @Override
  public void execute(Runnable task) {
    Outbox outbox = CURRENT_OUTBOX.get();
    if (outbox == null) {
      eventLoop.execute(task);
    } else {
      outbox.addTask(this, task);
    }
  }

  private static Outbox getOrCreateOutbox(Executor eventLoop) {
    Outbox outbox = CURRENT_OUTBOX.get();
    if (outbox == null) {
      outbox = new Outbox(new BatchingExecutor(eventLoop));
      CURRENT_OUTBOX.set(outbox);
    }
    return outbox;
  }

  /** The tasks that one event loop has submitted in its current turn. */
  private static final class Outbox {
    final BatchingExecutor owner;
    private final Map<BatchingExecutor, List<Runnable>> tasksByTarget = new HashMap<>();

    Outbox(BatchingExecutor owner) {
      this.owner = owner;
    }

    void addTask(BatchingExecutor target, Runnable task) {
      if (tasksByTarget.isEmpty()) {
        owner.eventLoop.execute(this::handOverTasks);
      }
      tasksByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(task);
    }

    private void handOverTasks() {
      tasksByTarget.forEach(
          (target, tasks) -> target.eventLoop.execute(() -> tasks.forEach(Runnable::run)));
      tasksByTarget.clear();
    }
  }
}
