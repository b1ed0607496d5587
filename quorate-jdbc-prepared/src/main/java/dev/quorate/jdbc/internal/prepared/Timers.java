package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.core.BatchRunner;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Runs delayed tasks, which may block, on the threads of phase two. */
final class Timers {
  private static final ScheduledThreadPoolExecutor SCHEDULER = createScheduler();

  private Timers() {}

  static Future<?> scheduleTask(Duration delay, Runnable task) {
    return SCHEDULER.schedule(
        () -> BatchRunner.THREADS.execute(task), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  private static ScheduledThreadPoolExecutor createScheduler() {
    ScheduledThreadPoolExecutor scheduler =
        new ScheduledThreadPoolExecutor(
            1,
            task -> {
              Thread thread = new Thread(task, "quorate-prepared-timer");
              thread.setDaemon(true);
              return thread;
            });
    scheduler.setRemoveOnCancelPolicy(true);
    scheduler.setKeepAliveTime(5, TimeUnit.SECONDS);
    scheduler.allowCoreThreadTimeOut(true);
    return scheduler;
  }
}
