package dev.quorate.testkit.simulation.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a program on a host. Its tasks wait while it is paused and are dropped once it is
 * killed. Its monotonic clock has its own origin and rate, so a restart steps the clock.
 */
public final class SimulatedProcess implements Executor {
  private static final long MAX_CLOCK_ORIGIN_NANOS = 1L << 52;
  private static final long START_WALL_TIME_MS = 1_800_000_000_000L;
  private static final long MAX_WALL_CLOCK_ERROR_MS = 100;
  private static final double MAX_CLOCK_DRIFT = 0.0005;

  private final Scheduler scheduler;
  private final int hostId;
  private final long clockOriginNanos;
  private final double clockRate;
  private final List<Runnable> pausedTasks = new ArrayList<>();
  private final Set<Runnable> exitActions = new LinkedHashSet<>();
  private final Queue<Runnable> runQueue = new ArrayDeque<>();
  private long busyUntilNanos;
  private boolean isBusy;
  private boolean isPaused;
  private boolean isAlive = true;

  public SimulatedProcess(Scheduler scheduler, int hostId) {
    this.scheduler = scheduler;
    this.hostId = hostId;
    clockOriginNanos = scheduler.getRandom().nextLong(MAX_CLOCK_ORIGIN_NANOS);
    clockRate = 1 + scheduler.getRandom().nextDouble(-MAX_CLOCK_DRIFT, MAX_CLOCK_DRIFT);
  }

  public int getHostId() {
    return hostId;
  }

  public boolean isAlive() {
    return isAlive;
  }

  public boolean isRunning() {
    return isAlive && !isPaused;
  }

  public long getClockNanos() {
    return clockOriginNanos + (long) ((scheduler.getTimeNanos() + getBusyNanos()) * clockRate);
  }

  /** Returns the Unix time, with an error that is constant for this process. */
  public long getWallTimeMs() {
    return START_WALL_TIME_MS
        + TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNanos())
        + clockOriginNanos % MAX_WALL_CLOCK_ERROR_MS;
  }

  /** Makes the current task take {@code durationNanos} longer, on the process's one processor. */
  public void consumeCpu(long durationNanos) {
    busyUntilNanos = scheduler.getTimeNanos() + getBusyNanos() + durationNanos;
    if (!isBusy && durationNanos > 0) {
      isBusy = true;
      scheduler.schedule(durationNanos, this::runQueuedTasks);
    }
  }

  /** Returns how far the current task is ahead of the scheduler's time. */
  public long getBusyNanos() {
    return Math.max(0, busyUntilNanos - scheduler.getTimeNanos());
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  /** Runs {@code task} once this process's clock has advanced by {@code delayNanos}. */
  public void schedule(long delayNanos, Runnable task) {
    long virtualDelayNanos = delayNanos == 0 ? 0 : (long) (delayNanos / clockRate) + 2;
    scheduler.schedule(virtualDelayNanos, () -> runWhenRunning(task));
  }

  /** Runs {@code task} now, or when the process resumes. */
  public void runWhenRunning(Runnable task) {
    if (isBusy) {
      runQueue.add(task);
    } else if (isRunning()) {
      task.run();
    } else if (isAlive) {
      pausedTasks.add(task);
    }
  }

  /** Runs {@code callback} as a task of its own, so that the future cannot swallow a violation. */
  public <T extends @Nullable Object> void runOnCompletion(
      CompletableFuture<T> future, BiConsumer<T, @Nullable Throwable> callback) {
    var _ = future.whenComplete((value, failure) -> execute(() -> callback.accept(value, failure)));
  }

  /** Registers what the operating system does when the process ends, such as closing a socket. */
  public void addExitAction(Runnable action) {
    exitActions.add(action);
  }

  public void removeExitAction(Runnable action) {
    exitActions.remove(action);
  }

  public void pause() {
    isPaused = true;
  }

  public void resume() {
    isPaused = false;
    List<Runnable> tasks = List.copyOf(pausedTasks);
    pausedTasks.clear();
    tasks.forEach(this::runWhenRunning);
  }

  public void kill() {
    List<Runnable> actions = List.copyOf(exitActions);
    losePower();
    actions.forEach(Runnable::run);
  }

  /** Ends the process without closing its connections. */
  public void losePower() {
    isAlive = false;
    pausedTasks.clear();
    exitActions.clear();
  }

  private void runQueuedTasks() {
    isBusy = getBusyNanos() > 0;
    if (isBusy) {
      scheduler.schedule(getBusyNanos(), this::runQueuedTasks);
    }
    while (!isBusy && !runQueue.isEmpty()) {
      runWhenRunning(runQueue.remove());
    }
  }
}
