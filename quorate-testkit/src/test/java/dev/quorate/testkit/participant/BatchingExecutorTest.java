package dev.quorate.testkit.participant;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class BatchingExecutorTest {
  @AutoClose private final ExecutorService sourceLoop = Executors.newSingleThreadExecutor();
  @AutoClose private final ExecutorService targetLoop = Executors.newSingleThreadExecutor();

  @Test
  void clientsOfOneLoopShareAnInstance() {
    assertThat(BatchingExecutor.forEventLoop(task -> targetLoop.execute(task)))
        .isSameAs(BatchingExecutor.forEventLoop(targetLoop))
        .isNotSameAs(BatchingExecutor.forEventLoop(sourceLoop));
  }

  @Test
  void tasksOfOneTurnArriveInOrderAndInOneHandOver() throws Exception {
    AtomicInteger handOverCount = new AtomicInteger();
    BatchingExecutor source = BatchingExecutor.forEventLoop(sourceLoop);
    BatchingExecutor target =
        BatchingExecutor.forEventLoop(
            task -> {
              handOverCount.incrementAndGet();
              targetLoop.execute(task);
            });
    handOverCount.set(0);
    List<Integer> taskIndexes = new CopyOnWriteArrayList<>();
    CompletableFuture<Thread> executingThread = new CompletableFuture<>();

    source.execute(
        () -> {
          target.execute(() -> taskIndexes.add(0));
          target.execute(() -> taskIndexes.add(1));
          target.execute(() -> executingThread.complete(Thread.currentThread()));
        });

    assertThat(executingThread.get()).isSameAs(targetLoop.submit(Thread::currentThread).get());
    assertThat(taskIndexes).containsExactly(0, 1);
    assertThat(handOverCount).hasValue(1);
  }
}
