package dev.quorate.raft.storage.directory;

import dev.quorate.raft.storage.directory.Lifecycle.DiskTask;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs disk tasks one at a time, in order, on a shared executor. Callers bound its length: each
 * segment, snapshot and transfer has a bounded number of tasks in progress.
 */
public final class TaskQueue {
  private final Executor executor;
  private final Lifecycle lifecycle;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();

  public TaskQueue(Executor executor, Lifecycle lifecycle) {
    this.executor = executor;
    this.lifecycle = lifecycle;
  }

  /** Queues {@code task}; {@code operation} describes it in the message of a failure. */
  public void submitTask(String operation, DiskTask task) {
    if (lifecycle.isStopped()) {
      return;
    }
    tasks.add(() -> lifecycle.runTask(operation, task));
    if (taskCount.getAndIncrement() == 0) {
      executor.execute(this::runTasks);
    }
  }

  private void runTasks() {
    do {
      tasks.remove().run();
    } while (taskCount.decrementAndGet() > 0);
  }
}
