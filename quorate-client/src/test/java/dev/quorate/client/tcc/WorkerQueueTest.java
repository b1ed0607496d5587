package dev.quorate.client.tcc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class WorkerQueueTest {
  private final Queue<Runnable> workerCommands = new ArrayDeque<>();
  private final WorkerQueue queue = new WorkerQueue(workerCommands::add);
  private final List<Long> startedIds = new ArrayList<>();

  /** Each task starts the next worker, so all run at once. */
  @Test
  void firstAttemptsPrecedeAllRetriesButOne() {
    submitRetriesAndFirstAttempts(this::runWorker);

    runWorker();

    assertThat(startedIds).containsExactly(1L, 4L, 5L, 6L, 2L, 3L);
  }

  @Test
  void singleWorkerStarvesNeitherKind() {
    submitRetriesAndFirstAttempts(() -> {});

    runWorker();

    assertThat(startedIds).containsExactly(1L, 4L, 2L, 5L, 3L, 6L);
  }

  private void submitRetriesAndFirstAttempts(Runnable taskBody) {
    for (long transactionId : List.of(1L, 2L, 3L, 4L, 5L, 6L)) {
      queue.recordResult(transactionId, /* isSuccess= */ transactionId > 3);
      queue.submitTask(
          transactionId,
          () -> {
            startedIds.add(transactionId);
            taskBody.run();
          });
    }
  }

  private void runWorker() {
    while (!workerCommands.isEmpty()) {
      workerCommands.remove().run();
    }
  }
}
