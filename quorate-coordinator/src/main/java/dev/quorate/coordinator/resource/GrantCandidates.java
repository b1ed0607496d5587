package dev.quorate.coordinator.resource;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds grantable waiters without visiting blocked ones. Each waiter is either indexed under one
 * key that blocks it, or is a candidate. The index is derived state: it omits only waiters that
 * cannot be granted, so no result depends on the key under which a replica has indexed one.
 */
final class GrantCandidates {
  private final LockTable locks;
  private final Map<Long, Integer> blockedKeyIndexByWaiterId = new HashMap<>();

  /** Omits the key's holders, so the waiters that a change unblocks are a prefix of each set. */
  private final WaiterSets<Long> blockedByKey = WaiterSets.createInPositionOrder();

  private final WaiterSets<TransactionKey> blockedByTransactionKey =
      WaiterSets.createInPositionOrder();
  private final WaiterSets<Long> candidatesByKey = WaiterSets.createInPositionOrder();
  private final WaiterSets<Long> candidatesByTransaction = WaiterSets.createInArrivalOrder();

  private record TransactionKey(long transactionId, long key, boolean isWrite) {}

  GrantCandidates(LockTable locks) {
    this.locks = locks;
  }

  void addWaiter(Waiter waiter) {
    indexWaiter(waiter, 0);
  }

  /** Returns the index of the key that blocked {@code waiter}, or 0 for a candidate. */
  int removeWaiter(Waiter waiter) {
    Integer keyIndex = blockedKeyIndexByWaiterId.remove(waiter.id());
    if (keyIndex != null) {
      blockedByKey.remove(waiter.getKey(keyIndex), waiter);
      blockedByTransactionKey.remove(createTransactionKey(waiter, keyIndex), waiter);
      return keyIndex;
    }
    candidatesByTransaction.remove(waiter.getTransactionId(), waiter);
    for (int index = 0; index < waiter.getKeyCount(); index++) {
      candidatesByKey.remove(waiter.getKey(index), waiter);
    }
    return 0;
  }

  /** Must follow the removal of a holder or a waiter of {@code keys}. */
  void updateReleasedKeys(long[] keys) {
    for (long key : keys) {
      if (!locks.getQueues().isAwaited(key)) {
        continue;
      }
      reindexUnblocked(blockedByKey, key);
      reindexUnblocked(
          blockedByTransactionKey, new TransactionKey(locks.getSoleReserver(key), key, true));
    }
  }

  /** Must follow the grant of {@code keys}, whose queues the transaction's waiters now pass. */
  void updateGrantedKeys(long transactionId, long[] keys) {
    if (keys.length > 0 && locks.getQueues().hasWaiterOf(transactionId)) {
      for (long key : keys) {
        reindexAll(new TransactionKey(transactionId, key, true));
        reindexAll(new TransactionKey(transactionId, key, false));
      }
    }
  }

  /** Returns the first grantable waiter for {@code key}, up to and including the first writer. */
  @Nullable Waiter findGrantableForKey(long key) {
    if (!locks.getQueues().isAwaited(key) || locks.getWriter(key) != LockTable.NO_TRANSACTION) {
      return null;
    }
    Waiter writer = locks.getQueues().findConflictAhead(key, false, WaitQueues.LAST_POSITION);
    return findGrantable(
        candidatesByKey, key, writer == null ? WaitQueues.LAST_POSITION : writer.getPosition());
  }

  /** Returns the transaction's earliest grantable waiter. */
  @Nullable Waiter findGrantableOfTransaction(long transactionId) {
    return locks.getQueues().hasWaiterOf(transactionId)
        ? findGrantable(candidatesByTransaction, transactionId, WaitQueues.LAST_POSITION)
        : null;
  }

  private @Nullable Waiter findGrantable(WaiterSets<Long> candidates, long id, long maxPosition) {
    while (candidates.findFirst(id) instanceof Waiter waiter
        && waiter.getPosition() <= maxPosition) {
      if (locks.isGrantable(waiter.request(), waiter.getPosition())) {
        return waiter;
      }
      reindexWaiter(waiter);
    }
    return null;
  }

  private void reindexAll(TransactionKey key) {
    blockedByTransactionKey.copyWaiters(key).forEach(this::reindexWaiter);
  }

  private <K> void reindexUnblocked(WaiterSets<K> blocked, K key) {
    while (blocked.findFirst(key) instanceof Waiter waiter
        && !isBlockedAt(waiter, blockedKeyIndexByWaiterId.getOrDefault(waiter.id(), 0))) {
      reindexWaiter(waiter);
    }
  }

  private void reindexWaiter(Waiter waiter) {
    indexWaiter(waiter, removeWaiter(waiter));
  }

  /** Resumes at {@code startIndex}, so that keys which are freed in turn cost one scan in total. */
  private void indexWaiter(Waiter waiter, int startIndex) {
    int keyCount = waiter.getKeyCount();
    for (int offset = 0; offset < keyCount; offset++) {
      int keyIndex = (startIndex + offset) % keyCount;
      if (isBlockedAt(waiter, keyIndex)) {
        blockedKeyIndexByWaiterId.put(waiter.id(), keyIndex);
        blockedByTransactionKey.add(createTransactionKey(waiter, keyIndex), waiter);
        if (!locks.isHeldBy(waiter.getKey(keyIndex), waiter.getTransactionId())) {
          blockedByKey.add(waiter.getKey(keyIndex), waiter);
        }
        return;
      }
    }
    candidatesByTransaction.add(waiter.getTransactionId(), waiter);
    for (int index = 0; index < keyCount; index++) {
      candidatesByKey.add(waiter.getKey(index), waiter);
    }
  }

  private boolean isBlockedAt(Waiter waiter, int keyIndex) {
    return locks.isBlockedOn(waiter, waiter.getKey(keyIndex), waiter.isWriteKey(keyIndex));
  }

  private static TransactionKey createTransactionKey(Waiter waiter, int keyIndex) {
    return new TransactionKey(
        waiter.getTransactionId(), waiter.getKey(keyIndex), waiter.isWriteKey(keyIndex));
  }
}
