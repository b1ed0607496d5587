package dev.quorate.client.internal.participant;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Samples the waits of the threads that have unfinished tasks or calls with a future. Its threads
 * end after a second without any.
 */
final class WaitSampler {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int MAX_IDLE_ROUND_COUNT = 200;

  private static final Queue<BooleanSupplier> PROBES = new ConcurrentLinkedQueue<>();
  private static final AtomicBoolean IS_RUNNING = new AtomicBoolean();
  private static final AtomicLong ROUND_COUNT = new AtomicLong();
  private static final ThreadLocal<@Nullable Caller> CALLER = new ThreadLocal<>();

  /** Only the sampler's thread uses it. */
  private static final List<Runnable> ROUND_INSPECTIONS = new ArrayList<>();

  private static final Executor INSPECTOR =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          task -> createThread(task, "quorate-wait-inspector"));

  /** A thread that consumes futures. */
  static final class Caller {
    final Thread thread = Thread.currentThread();

    /** Whether the thread is in a wait of the client, whose end no application code sees. */
    volatile boolean isInOwnWait;

    /** They count the completions of this thread's futures, each of which can end an anyOf. */
    final AtomicInteger begunCompletionCount = new AtomicInteger();

    final AtomicInteger endedCompletionCount = new AtomicInteger();

    /** Only the sampler's thread uses it. */
    private @Nullable SampledWait lastWait;

    private long sampledRound = -1;

    /** Returns the same object for each sample of one wait, and for all probes of one round. */
    @Nullable SampledWait findWait() {
      boolean isFirstSample = sampledRound != ROUND_COUNT.get();
      sampledRound = ROUND_COUNT.get();
      if (isFirstSample && (lastWait == null || !lastWait.isParked())) {
        SampledWait wait = SampledWait.findWait(thread);
        lastWait = wait != null && !isInOwnWait && wait.tryInspect() ? wait : null;
      }
      return lastWait;
    }
  }

  private WaitSampler() {}

  /** Returns null unless the calling thread has created a probe. */
  static @Nullable Caller findCaller() {
    return CALLER.get();
  }

  static Caller getCaller() {
    Caller caller = CALLER.get();
    if (caller == null) {
      caller = new Caller();
      CALLER.set(caller);
    }
    return caller;
  }

  /** {@code probe} takes one sample, and returns false if it needs no further one. */
  static void addProbe(BooleanSupplier probe) {
    PROBES.add(probe);
    if (!IS_RUNNING.get() && IS_RUNNING.compareAndSet(false, true)) {
      createThread(WaitSampler::runRounds, "quorate-wait-sampler").start();
    }
  }

  /**
   * For a probe: runs {@code inspection} soon, unless {@code wait} has ended by then. On the
   * sampler's thread it would delay the samples, so that a busy machine would miss more timeouts.
   */
  static void addInspection(SampledWait wait, Runnable inspection) {
    ROUND_INSPECTIONS.add(
        () -> {
          if (wait.isParked()) {
            inspection.run();
          }
        });
  }

  /** It follows the round, because the thread that it wakes can preempt the sampler. */
  private static void submitInspections() {
    if (!ROUND_INSPECTIONS.isEmpty()) {
      List<Runnable> inspections = List.copyOf(ROUND_INSPECTIONS);
      ROUND_INSPECTIONS.clear();
      INSPECTOR.execute(() -> inspections.forEach(Runnable::run));
    }
  }

  private static Thread createThread(Runnable task, String name) {
    Thread thread = new Thread(null, task, name, 0, /* inheritThreadLocals= */ false);
    thread.setDaemon(true);
    return thread;
  }

  private static void runRounds() {
    do {
      try {
        int idleRoundCount = 0;
        while (idleRoundCount < MAX_IDLE_ROUND_COUNT) {
          LockSupport.parkNanos(INTERVAL_NANOS);
          idleRoundCount = PROBES.isEmpty() ? idleRoundCount + 1 : 0;
          ROUND_COUNT.incrementAndGet();
          PROBES.removeIf(probe -> !probe.getAsBoolean());
          submitInspections();
        }
      } finally {
        IS_RUNNING.set(false);
      }
    } while (!PROBES.isEmpty() && IS_RUNNING.compareAndSet(false, true));
  }
}
