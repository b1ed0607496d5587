package dev.quorate.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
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
}
