package dev.quorate.jdbc.internal.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.Resource;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import dev.quorate.protocol.LockKey;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The state that a service keeps for a backlog of undos is bounded. */
final class PendingUndosTest {
  private static final long PARKED_ID = -1;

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
                return arguments[0].equals(PARKED_ID) ? new CompletableFuture<>() : hasLocks;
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

  @Test
  void mergedUndoAffectsTheReadsOfAllItsRows() {
    int limit = PendingUndos.MAX_SEPARATE_UNDO_COUNT;
    addUndos(0, limit);
    for (int id = limit; id < limit + 3; id++) {
      LockSet locks = new LockSet();
      locks.addWriteKey(LockKey.inNamespace("stock").addInteger(id).build());
      undos.addInitiator(
          undos.startTracking(resource, id, "t" + id, locks), Thread.currentThread());
    }

    assertThat(undos.listOwnUndos(false)).hasSize(limit + 1);
    for (int id = limit; id <= limit + 3; id++) {
      LockKey row = LockKey.inNamespace("stock").addInteger(id).build();
      ReadKeys read = new ReadKeys().limitToRows(List.of(row));
      assertThat(undos.listOwnUndos(false).stream().anyMatch(undo -> undo.affectsRead(read)))
          .as("row %d", id)
          .isEqualTo(id < limit + 3);
    }
    hasLocks.complete(false);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void parkedUndoDoesNotKeepTheLocksOfMergedOnes() {
    int limit = PendingUndos.MAX_SEPARATE_UNDO_COUNT;
    addUndos(0, limit);
    LockKey row = LockKey.inNamespace("stock").addInteger(1).build();
    LockSet locks = new LockSet();
    locks.addWriteKey(row);
    undos.addInitiator(undos.startTracking(resource, limit, "t", locks), Thread.currentThread());
    addUndos(PARKED_ID, PARKED_ID + 1);

    hasLocks.complete(false);
    await()
        .pollInSameThread()
        .atMost(Duration.ofMinutes(1))
        .until(() -> undos.listOwnUndos(false).size() == 1);
    ReadKeys read = new ReadKeys().limitToRows(List.of(row));
    assertThat(undos.listOwnUndos(false)).noneMatch(undo -> undo.affectsRead(read));
  }

  private void addUndos(long firstId, long endId) {
    for (long id = firstId; id < endId; id++) {
      PendingUndo undo = undos.startTracking(resource, id, "t" + id, new LockSet());
      undos.addInitiator(undo, Thread.currentThread());
    }
  }
}
