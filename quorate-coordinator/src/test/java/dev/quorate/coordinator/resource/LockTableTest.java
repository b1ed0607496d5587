package dev.quorate.coordinator.resource;

import static dev.quorate.coordinator.resource.LongArraySets.EMPTY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.command.Resolve;
import dev.quorate.coordinator.format.PhaseTwoDone;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Grants keep the order of earlier releases, and their cost is linear in keys and waiters. */
class LockTableTest {
  private static final int SIZE = 2_000;
  private static final long MAX_KEY_CHECK_COUNT = 40L * SIZE;

  private final List<Long> grantedTransactionIds = new ArrayList<>();
  private final EntryClock clock = new EntryClock();
  private Resource resource = createResource(0);

  @ParameterizedTest
  @CsvSource({"2, false", "4, false", "8, false", "2, true", "4, true", "8, true"})
  void randomCommandsGrantInTheReleasedOrder(int keyCount, boolean raisesPriorities) {
    SplittableRandom random = new SplittableRandom(keyCount);
    ReferenceLockTable reference = new ReferenceLockTable();
    for (int step = 0; step < 50_000; step++) {
      long transactionId = random.nextLong(1, 9);
      int choice = random.nextInt(100);
      if (choice < 65) {
        Acquire request = generateAcquire(random, transactionId, keyCount);
        resource.acquire(request);
        reference.acquireKeys(request);
      } else if (choice < 90) {
        resource.discard(transactionId);
        reference.releaseKeys(transactionId);
      } else if (choice == 90) {
        restoreResource();
      } else if (!reference.waiters.isEmpty()) {
        Waiter waiter = reference.waiters.get(random.nextInt(reference.waiters.size()));
        if (raisesPriorities && choice < 97) {
          int priority = random.nextInt(4);
          resource.raisePriority(waiter.id(), priority);
          reference.raisePriority(waiter, priority);
        } else {
          resource.cancelWait(waiter.id());
          reference.cancelWait(waiter);
        }
      }
      assertThat(grantedTransactionIds)
          .as("step %d", step)
          .isEqualTo(reference.grantedTransactionIds);
      assertThat(resource.getLocks().getQueues().copyWaiters()).isEqualTo(reference.waiters);
      grantedTransactionIds.clear();
      reference.grantedTransactionIds.clear();
    }
  }

  @Test
  void bulkReleaseAndCancellationDoNotRescanBulkWaiter() {
    requestKeys(1, LongStream.range(0, SIZE).toArray(), EMPTY, 0);
    requestKeys(2, new long[] {SIZE}, EMPTY, 0);
    requestKeys(3, LongStream.rangeClosed(0, SIZE).toArray(), EMPTY, 0);
    requestKeys(4, LongStream.rangeClosed(0, SIZE).toArray(), EMPTY, 1);

    LongStream.of(1, 4, 2).forEach(resource::discard);

    assertThat(grantedTransactionIds).containsExactly(1L, 2L, 3L);
    assertLinearWork();
  }

  @Test
  void keysThatAreFreedInTurnAreScannedOnce() {
    LongStream.rangeClosed(1, SIZE).forEach(id -> requestKeys(id, new long[] {id}, EMPTY, 0));
    requestKeys(SIZE + 1, LongStream.rangeClosed(1, SIZE).toArray(), EMPTY, 0);

    LongStream.rangeClosed(1, SIZE).forEach(resource::discard);

    assertThat(grantedTransactionIds).hasSize(SIZE + 1);
    assertLinearWork();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void salesAndTimeoutsDoNotVisitReservationsBlockedOnAnotherKey(long lockedKey) {
    requestKeys(1, new long[] {lockedKey}, EMPTY, 0);
    for (long id = 2; id < SIZE; id++) {
      requestKeys(id, EMPTY, new long[] {1, 2}, 0);
      requestKeys(SIZE + id, EMPTY, new long[] {3 - lockedKey}, 0);
      resource.discard(SIZE + id);
    }
    LongStream.range(0, SIZE / 2).forEach(resource::cancelWait);
    resource.discard(1);

    assertThat(resource.getLocks().getQueues().isEmpty()).isTrue();
    assertLinearWork();
  }

  @Test
  void releaseDoesNotVisitWaitersOfSoleReserverForEachKey() {
    long[] keys = LongStream.range(0, SIZE).toArray();
    requestKeys(1, EMPTY, keys, 0);
    requestKeys(2, EMPTY, keys, 0);
    requestKeys(3, new long[] {SIZE}, EMPTY, 0);
    LongStream.range(0, SIZE).forEach(_ -> requestKeys(2, new long[] {SIZE}, EMPTY, 0));

    LongStream.of(1, 3).forEach(resource::discard);

    assertThat(resource.getLocks().getQueues().isEmpty()).isTrue();
    assertLinearWork();
  }

  @Test
  void entryWithBulkUndosRaisesFloorInsteadOfRecordingEveryKey() {
    long keyCount = 60_000;
    PhaseTwoDone.Builder report = PhaseTwoDone.newBuilder();
    for (long id = 1; id <= 5; id++) {
      requestKeys(id, LongStream.range(id * keyCount, (id + 1) * keyCount).toArray(), EMPTY, 0);
      resource.resolve(
          new Resolve(0, id, false, false, new long[] {1}, EMPTY), FormatVersions.LATEST);
      report.addSettledTransactionIds(id);
    }

    clock.startEntry(7, 0);
    resource.completePhaseTwo(report.build());

    assertThat(resource.getUndoHistory().getKeyCount()).isEqualTo(2 * keyCount);
    assertThat(resource.getUndoHistory().getFloorIndex()).isEqualTo(7);
  }

  private void assertLinearWork() {
    assertThat(resource.getLocks().getKeyCheckCount()).isBetween((long) SIZE, MAX_KEY_CHECK_COUNT);
  }

  private void requestKeys(
      long transactionId, long[] writeKeys, long[] reservationKeys, int priority) {
    resource.acquire(
        new Acquire(0, transactionId, 1, writeKeys, reservationKeys, EMPTY, true, priority));
  }

  private static Acquire generateAcquire(
      SplittableRandom random, long transactionId, int keyCount) {
    long[] keys = random.longs(random.nextInt(1, 4), 0, keyCount).distinct().toArray();
    int writeCount = random.nextBoolean() ? 0 : random.nextInt(keys.length + 1);
    return new Acquire(
        0,
        transactionId,
        1,
        Arrays.copyOf(keys, writeCount),
        Arrays.copyOfRange(keys, writeCount, keys.length),
        EMPTY,
        random.nextInt(10) > 0,
        random.nextBoolean() ? 0 : random.nextInt(3));
  }

  private void restoreResource() {
    Resource restored = createResource(resource.getNextWaiterId());
    restored.restoreParticipations(
        Arrays.stream(resource.copyOpenIds()).mapToObj(resource::find).toList());
    resource.getLocks().getQueues().copyWaiters().forEach(restored::restore);
    resource = restored;
  }

  private Resource createResource(long nextWaiterId) {
    Resource created = new Resource(new ResourceName("stock"), clock, nextWaiterId, 0, 0, 0);
    created.setObserver(
        new ResourceObserver() {
          @Override
          public void onKeysGranted(
              Resource source,
              long transactionId,
              long[] writeKeys,
              long[] reservationKeys,
              long[] marks) {
            grantedTransactionIds.add(transactionId);
          }
        });
    return created;
  }
}
