package dev.quorate.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EventLoopTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** A poll consumes wake-ups, so each task and the stop arrive while one may be in progress. */
  @Test
  void pollingLoopRunsEveryTaskAndStops() {
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    for (int loopIndex = 0; loopIndex < 20; loopIndex++) {
      EventLoop loop = new EventLoop("polling-loop", failure::complete);
      loop.setPolling(true);
      loop.start();
      for (int taskIndex = 0; taskIndex < 20; taskIndex++) {
        assertThat(CompletableFuture.runAsync(() -> {}, loop)).succeedsWithin(TIMEOUT);
      }

      assertThat(CompletableFuture.runAsync(loop::stop)).succeedsWithin(TIMEOUT);
    }
    assertThat(failure).isNotDone();
  }

  @Test
  void limitedLoopServesInputWithoutFinishingItsTurn() {
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    EventLoop loop = new EventLoop("limited-loop", failure::complete);
    Queue<CompletableFuture<Long>> inputs = new ArrayDeque<>();
    loop.setTurnIntervalNanos(Duration.ofHours(1).toNanos());
    loop.setTurnFinisher(() -> true);
    loop.setInputServer(
        () -> {
          if (loop.getTurnCount() > 0) {
            inputs.forEach(input -> input.complete(loop.getTurnCount()));
          }
          return false;
        });
    loop.start();

    for (int inputIndex = 0; inputIndex < 20; inputIndex++) {
      CompletableFuture<Long> turnCount = new CompletableFuture<>();
      loop.execute(() -> inputs.add(turnCount));
      assertThat(turnCount).succeedsWithin(TIMEOUT).isEqualTo(1L);
    }

    assertThat(CompletableFuture.runAsync(loop::stop)).succeedsWithin(TIMEOUT);
    assertThat(failure).isNotDone();
  }
}
