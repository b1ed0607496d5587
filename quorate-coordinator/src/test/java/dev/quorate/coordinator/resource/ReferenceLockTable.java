package dev.quorate.coordinator.resource;

import static java.util.Comparator.comparingLong;

import dev.quorate.coordinator.command.Acquire;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** The grant order of format versions 1 and 2, computed by scanning as those releases did. */
final class ReferenceLockTable {
  final List<Long> grantedTransactionIds = new ArrayList<>();
  final List<Waiter> waiters = new ArrayList<>();

  private final Map<Long, Set<Long>> writeKeysByTransaction = new HashMap<>();
  private final Map<Long, Set<Long>> reservationKeysByTransaction = new HashMap<>();
  private final Queue<Long> changedKeys = new ArrayDeque<>();
  private long nextWaiterId;

  void acquireKeys(Acquire request) {
    if (isGrantable(request, Long.MAX_VALUE)) {
      grantKeys(request);
      grantWaitersOf(request.transactionId());
    } else if (request.mayWait()) {
      waiters.add(new Waiter(nextWaiterId++, request));
      if (request.priority() > 0) {
        markChanged(request);
      }
    }
    advanceQueues();
  }

  void cancelWait(Waiter waiter) {
    endWait(waiter);
    advanceQueues();
  }

  void raisePriority(Waiter waiter, int priority) {
    if (priority > waiter.request().priority()) {
      waiters.set(
          waiters.indexOf(waiter),
          new Waiter(waiter.id(), waiter.request().withPriority(priority)));
      markChanged(waiter.request());
      advanceQueues();
    }
  }

  void releaseKeys(long transactionId) {
    listWaitersOf(transactionId).forEach(this::endWait);
    for (var keysByTransaction : List.of(writeKeysByTransaction, reservationKeysByTransaction)) {
      changedKeys.addAll(keysByTransaction.getOrDefault(transactionId, Set.of()));
      keysByTransaction.remove(transactionId);
    }
    advanceQueues();
  }

  private void advanceQueues() {
    while (changedKeys.poll() instanceof Long key) {
      List<Long> reservers = listHolders(reservationKeysByTransaction, key);
      if (reservers.size() == 1) {
        grantWaitersOf(reservers.getFirst());
      }
      if (listHolders(writeKeysByTransaction, key).isEmpty()) {
        grantFirstWaiter(key);
      }
    }
  }

  private void grantFirstWaiter(long key) {
    for (Waiter waiter : listQueue(key)) {
      if (tryGrant(waiter) || isWriter(waiter, key)) {
        return;
      }
    }
  }

  private void grantWaitersOf(long transactionId) {
    for (Waiter waiter : listWaitersOf(transactionId)) {
      if (tryGrant(waiter)) {
        return;
      }
    }
  }

  private boolean tryGrant(Waiter waiter) {
    if (!isGrantable(waiter.request(), waiter.getPosition())) {
      return false;
    }
    grantKeys(waiter.request());
    endWait(waiter);
    grantWaitersOf(waiter.getTransactionId());
    return true;
  }

  private void grantKeys(Acquire request) {
    grantedTransactionIds.add(request.transactionId());
    addKeys(writeKeysByTransaction, request.transactionId(), request.writeKeys());
    addKeys(reservationKeysByTransaction, request.transactionId(), request.reservationKeys());
  }

  private static void addKeys(Map<Long, Set<Long>> heldKeys, long transactionId, long[] keys) {
    Arrays.stream(keys)
        .forEach(heldKeys.computeIfAbsent(transactionId, _ -> new LinkedHashSet<>())::add);
  }

  private void endWait(Waiter waiter) {
    waiters.remove(waiter);
    markChanged(waiter.request());
  }

  private void markChanged(Acquire request) {
    Arrays.stream(request.writeKeys()).forEach(changedKeys::add);
    Arrays.stream(request.reservationKeys()).forEach(changedKeys::add);
  }

  private boolean isGrantable(Acquire request, long position) {
    long transactionId = request.transactionId();
    return Arrays.stream(request.writeKeys())
            .allMatch(key -> isGrantable(key, true, transactionId, position))
        && Arrays.stream(request.reservationKeys())
            .allMatch(key -> isGrantable(key, false, transactionId, position));
  }

  private boolean isGrantable(long key, boolean isWrite, long transactionId, long position) {
    List<Long> writers = listHolders(writeKeysByTransaction, key);
    if (!writers.isEmpty()) {
      return writers.contains(transactionId);
    }
    List<Long> reservers = listHolders(reservationKeysByTransaction, key);
    if (reservers.contains(transactionId)) {
      return !isWrite || reservers.size() == 1;
    }
    return (!isWrite || reservers.isEmpty())
        && listQueue(key).stream()
            .noneMatch(
                ahead -> ahead.getPosition() < position && (isWrite || isWriter(ahead, key)));
  }

  private List<Waiter> listQueue(long key) {
    return waiters.stream()
        .filter(
            waiter ->
                isWriter(waiter, key)
                    || LongArraySets.contains(waiter.request().reservationKeys(), key))
        .sorted(comparingLong(Waiter::getPosition))
        .toList();
  }

  private List<Waiter> listWaitersOf(long transactionId) {
    return waiters.stream().filter(waiter -> waiter.getTransactionId() == transactionId).toList();
  }

  private static boolean isWriter(Waiter waiter, long key) {
    return LongArraySets.contains(waiter.request().writeKeys(), key);
  }

  private static List<Long> listHolders(Map<Long, Set<Long>> heldKeys, long key) {
    return heldKeys.keySet().stream().filter(id -> heldKeys.get(id).contains(key)).toList();
  }
}
