package dev.quorate.testkit.participant.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class EventLoopThreadsTest {
  private static final int WAITER_COUNT = 10;

  @Test
  void blockedTaskFreesTheLoopAndResumesOnIt() {
    Queue<Runnable> eventLoop = new ConcurrentLinkedQueue<>();
    CompletableFuture<String> grant = new CompletableFuture<>();
    CompletableFuture<String> result =
        CompletableFuture.supplyAsync(grant::join, new EventLoopThreads(eventLoop::add));

    eventLoop.remove().run();
    assertThat(eventLoop).isEmpty();
    grant.complete("granted");
    assertThat(result).isNotDone();
    eventLoop.remove().run();
    assertThat(result).isCompletedWithValue("granted");
  }

  @Test
  void waitersOfOneConnectionRunInOneTaskOfTheLoop() {
    Queue<Runnable> eventLoop = new ConcurrentLinkedQueue<>();
    List<EventLoopThreads> instances =
        List.of(new EventLoopThreads(eventLoop::add), new EventLoopThreads(eventLoop::add));
    Semaphore pool = new Semaphore(0);
    AtomicInteger finishedCount = new AtomicInteger();
    for (int index = 0; index < WAITER_COUNT; index++) {
      instances
          .get(index % instances.size())
          .execute(
              () -> {
                pool.acquireUninterruptibly();
                finishedCount.incrementAndGet();
                pool.release();
              });
      eventLoop.remove().run();
    }

    pool.release();
    eventLoop.remove().run();

    assertThat(finishedCount).hasValue(WAITER_COUNT);
  }

  @Test
  void taskThatAnotherThreadUnparksPrecedesTheQueuedTasks() {
    Queue<Runnable> eventLoop = new ConcurrentLinkedQueue<>();
    EventLoopThreads threads = new EventLoopThreads(eventLoop::add);
    CompletableFuture<String> connection = new CompletableFuture<>();
    CompletableFuture<String> waiter = CompletableFuture.supplyAsync(connection::join, threads);
    eventLoop.remove().run();
    threads.execute(() -> {});
    CompletableFuture<Void> queuedTask = CompletableFuture.runAsync(() -> {}, threads);

    CompletableFuture.runAsync(() -> connection.complete("returned")).join();
    eventLoop.remove().run();

    assertThat(waiter).isCompletedWithValue("returned");
    assertThat(queuedTask).isNotDone();
  }

  @Test
  void yieldingTaskGoesToTheTailOfTheLoop() {
    Queue<Runnable> eventLoop = new ConcurrentLinkedQueue<>();
    CompletableFuture<Void> result =
        CompletableFuture.runAsync(Thread::yield, new EventLoopThreads(eventLoop::add));

    eventLoop.remove().run();
    assertThat(result).isNotDone();
    eventLoop.remove().run();
    assertThat(result).isCompleted();
  }
}
