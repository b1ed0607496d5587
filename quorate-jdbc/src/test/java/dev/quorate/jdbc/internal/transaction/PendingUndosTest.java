package dev.quorate.jdbc.internal.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.Resource;
import dev.quorate.jdbc.internal.catalog.LockSet;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** The state that a service keeps for a backlog of undos is bounded. */
final class PendingUndosTest {
  private final PendingUndos undos = new PendingUndos();
  private final CompletableFuture<Boolean> hasLocks = new CompletableFuture<>();
  private final Set<Object> polledIds = ConcurrentHashMap.newKeySet();
  private final Resource resource =
      (Resource)
          Proxy.newProxyInstance(
              Resource.class.getClassLoader(),
              new Class<?>[] {Resource.class},
              (proxy, method, arguments) -> {
                polledIds.add(arguments[0]);
                return hasLocks;
              });

  @Test
  void onlyUndosBeyondTheLimitAreMerged() {
    int limit = PendingUndos.MAX_SEPARATE_UNDO_COUNT;
    addUndos(0, limit);
    assertThat(undos.listOwnUndos(false)).hasSize(limit);
    addUndos(limit, limit + 50);
    assertThat(undos.listOwnUndos(false)).hasSize(limit + 1);

    hasLocks.complete(false);
    await()
        .pollInSameThread()
        .atMost(Duration.ofMinutes(1))
        .until(() -> undos.listOwnUndos(false).isEmpty());
    assertThat(polledIds).hasSize(limit + 50);
  }

  private void addUndos(long firstId, long endId) {
    for (long id = firstId; id < endId; id++) {
      PendingUndo undo = undos.startTracking(resource, id, "t" + id, new LockSet());
      undos.addInitiator(undo, Thread.currentThread());
    }
  }
}
