package dev.quorate.testkit.participant.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

final class EventLoopThreadsTest {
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
}
