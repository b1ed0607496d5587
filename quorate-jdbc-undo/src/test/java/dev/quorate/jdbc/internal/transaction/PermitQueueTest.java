package dev.quorate.jdbc.internal.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class PermitQueueTest {
  private final PermitQueue queue = new PermitQueue(1);

  @Test
  void waitersAreServedBySequenceAndNotByArrival() throws Exception {
    List<Long> servedSequences = new CopyOnWriteArrayList<>();
    List<FutureTask<Boolean>> waiters = new ArrayList<>();
    assertThat(queue.tryAcquire(9)).isTrue();
    for (long sequence : List.of(3L, 1L, 2L)) {
      FutureTask<Boolean> waiter =
          new FutureTask<>(
              () -> {
                boolean isAcquired = queue.tryAcquire(sequence, 60_000);
                servedSequences.add(sequence);
                queue.releasePermit();
                return isAcquired;
              });
      Thread thread = new Thread(waiter);
      thread.start();
      while (thread.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
      waiters.add(waiter);
    }

    queue.releasePermit();

    for (FutureTask<Boolean> waiter : waiters) {
      assertThat(waiter.get()).isTrue();
    }
    assertThat(servedSequences).containsExactly(1L, 2L, 3L);
  }

  @Test
  void waiterThatTimesOutLeavesTheQueue() throws InterruptedException {
    assertThat(queue.tryAcquire(1)).isTrue();
    assertThat(queue.tryAcquire(2, 1)).isFalse();

    queue.releasePermit();

    assertThat(queue.tryAcquire(3)).isTrue();
    assertThat(queue.tryAcquire(4)).isFalse();
  }
}
