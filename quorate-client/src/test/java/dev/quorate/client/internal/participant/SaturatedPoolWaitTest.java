package dev.quorate.client.internal.participant;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SaturatedPoolWaitTest {
  @ParameterizedTest
  @ValueSource(strings = {"get", "timed get", "join"})
  @Timeout(60)
  void workerGetsTheResultIfItsPoolCannotAddAThread(String method) throws Exception {
    ForkJoinPool pool =
        new ForkJoinPool(
            1,
            ForkJoinPool.defaultForkJoinWorkerThreadFactory,
            null,
            false,
            /* corePoolSize= */ 1,
            /* maximumPoolSize= */ 1,
            /* minimumRunnable= */ 1,
            null,
            1,
            TimeUnit.MINUTES);
    try {
      CompletableFuture<String> reply = new CompletableFuture<>();
      CompletableFuture<Thread> worker = new CompletableFuture<>();
      Future<String> result =
          pool.submit(
              () -> {
                worker.complete(Thread.currentThread());
                return switch (method) {
                  case "get" -> FutureWaits.getResult(reply);
                  case "join" -> FutureWaits.joinResult(reply);
                  default -> FutureWaits.getResult(reply, 1, TimeUnit.MINUTES);
                };
              });
      while (!result.isDone() && worker.get().getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
      reply.complete("committed");

      assertThat(result).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("committed");
    } finally {
      pool.shutdownNow();
    }
  }
}
