package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.coordinator.format.GroupMessage;
import dev.quorate.coordinator.format.Probe;
import dev.quorate.coordinator.format.WaitStep;
import dev.quorate.coordinator.resource.LockTable;
import dev.quorate.protocol.wire.Status;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cost of deadlock probes, and their choice of a victim. */
class DeadlockProbeTest {
  private static final long MARK = 77;

  private final TestCluster cluster = new TestCluster();
  private final TestInstance stock = cluster.connectInstance(1);

  @Test
  void probeVisitsEachTransactionOnce() {
    int waiterCount = 14;
    TestReads reads = new TestReads(stock);
    reads.prepareMarks(MARK);
    for (int index = 1; index <= waiterCount; index++) {
      cluster.sentProbeCount = 0;
      Call wait =
          stock.acquire(
              reads.createAcquire(cluster.begin(), MARK).addReads(reads.createRead(MARK)));

      assertThat(wait.isAnswered()).isFalse();
      assertThat(cluster.sentProbeCount).isBetween(index, 2 * index);
    }
  }

  @Test
  void probesDoNotRescanBulkWaiterAndStillFindItsDeadlock() {
    int keyCount = 5_000;
    int waiterCount = 100;
    long holder = cluster.begin();
    stock.lock(holder, keyCount);
    long bulkWriter = cluster.begin();
    stock.lock(bulkWriter, IntStream.range(0, waiterCount).toArray());
    Call bulkWait = stock.lock(bulkWriter, IntStream.rangeClosed(waiterCount, keyCount).toArray());

    IntStream.range(1, waiterCount).forEach(row -> stock.lock(cluster.begin(), row));
    Call holderWait = stock.lock(holder, 0);

    LockTable locks =
        stock.group.coordinator.getState().findResource(stock.resource.computeId()).getLocks();
    assertThat(locks.getKeyCheckCount()).isLessThan(10L * keyCount);
    assertThat(List.of(bulkWait, holderWait))
        .filteredOn(Call::isAnswered)
        .map(Call::getStatus)
        .containsExactly(Status.DEADLOCK_VICTIM);
  }

  @Test
  void youngerOfTwoOldTransactionsIsTheVictim() {
    List<Long> olderIds = beginTransactions();
    cluster.runFor(2_000);
    List<Long> youngerIds = beginTransactions();
    cluster.runFor(9_000);

    for (int index = 0; index < olderIds.size(); index++) {
      stock.lock(olderIds.get(index), 2 * index);
      stock.lock(youngerIds.get(index), 2 * index + 1);
      Call youngerWait = stock.lock(youngerIds.get(index), 2 * index);
      Call olderWait = stock.lock(olderIds.get(index), 2 * index + 1);

      assertThat(olderWait.isAnswered()).isFalse();
      assertThat(youngerWait.getStatus()).isEqualTo(Status.DEADLOCK_VICTIM);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void cycleBehindManyReserversOfEachRowHasOneVictim(int cycleLength) {
    List<Long> cycleIds = new ArrayList<>();
    for (int row = 0; row < cycleLength; row++) {
      for (int count = 0; count < 200; count++) {
        stock.reserve(cluster.begin(), row);
      }
      cluster.runFor(1_000);
      cycleIds.add(cluster.begin());
      stock.reserve(cycleIds.getLast(), row);
    }

    List<Call> waits =
        IntStream.range(0, cycleLength)
            .mapToObj(index -> stock.lock(cycleIds.get(index), (index + 1) % cycleLength))
            .toList();
    cluster.runFor(TestInstance.WAIT_MS / 2);

    assertThat(waits)
        .filteredOn(Call::isAnswered)
        .map(Call::getStatus)
        .containsExactly(Status.DEADLOCK_VICTIM);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stock", "other"})
  void waitingReadsDoNotDelayTheProbesOfALock(String resourcePrefix) {
    TestReads reads = new TestReads(new TestInstance(cluster, 1, resourcePrefix));
    IntStream.range(0, 200).forEach(_ -> reads.prepareMarks(MARK));
    for (int count = 0; count < 50; count++) {
      reads
          .instance()
          .acquire(reads.createAcquire(cluster.begin()).addReads(reads.createRead(MARK)));
    }
    cluster.runFor(100);
    List<Long> reserverIds = IntStream.range(0, 200).mapToObj(_ -> cluster.begin()).toList();
    reserverIds.forEach(id -> stock.reserve(id, 1));
    long writerId = cluster.begin();
    stock.lock(writerId, 2);

    List<Call> waits = List.of(stock.lock(writerId, 1), stock.lock(reserverIds.getLast(), 2));
    cluster.runFor(500);

    assertThat(waits)
        .filteredOn(Call::isAnswered)
        .map(Call::getStatus)
        .containsExactly(Status.DEADLOCK_VICTIM);
  }

  @Test
  void probesThatMeasureDifferentAgesSelectOneVictim() {
    List<Long> ids =
        Stream.of(cluster.begin(), cluster.begin())
            .sorted(Comparator.comparingLong(HashCommon::murmurHash3))
            .toList();
    List<Call> waits = createUndetectedCycle(ids);

    GroupMessage.Builder message = GroupMessage.newBuilder();
    for (int ageMs : new int[] {999, 1_001}) {
      message.addProbes(
          createProbe(ids.getFirst(), ids.getFirst())
              .setTargetAgeMs(ageMs)
              .addPath(
                  WaitStep.newBuilder()
                      .setTransactionId(ids.getLast())
                      .setGroupId(1)
                      .setResourceId(stock.resource.computeId())
                      .setWaiterId(3)));
    }
    cluster.send(1, message.build().toByteArray());
    cluster.runUntilIdle();

    assertThat(waits).filteredOn(Call::isAnswered).hasSize(1);
  }

  @Test
  void longPathDoesNotHideAShorterOne() {
    List<Long> ids = List.of(cluster.begin(), cluster.begin(), cluster.begin());
    List<Call> waits = createUndetectedCycle(ids);

    for (int pathLength : new int[] {14, 0}) {
      Probe.Builder probe =
          createProbe(ids.get(0), ids.get(1))
              .addAllPath(Collections.nCopies(pathLength, WaitStep.getDefaultInstance()));
      cluster.send(1, GroupMessage.newBuilder().addProbes(probe).build().toByteArray());
      cluster.runUntilIdle();
    }

    assertThat(waits).filteredOn(Call::isAnswered).hasSize(1);
  }

  /** Makes each transaction wait for the next one, and loses their first probes. */
  private List<Call> createUndetectedCycle(List<Long> ids) {
    IntStream.range(0, ids.size()).forEach(index -> stock.lock(ids.get(index), index));
    cluster.unreachableGroupIds = Set.of(0);
    List<Call> waits =
        IntStream.range(0, ids.size())
            .mapToObj(index -> stock.reserve(ids.get(index), (index + 1) % ids.size()))
            .toList();
    cluster.dropMessages();
    cluster.unreachableGroupIds = Set.of();
    return waits;
  }

  private Probe.Builder createProbe(long originId, long targetId) {
    return Probe.newBuilder()
        .setOriginTransactionId(originId)
        .setTargetTransactionId(targetId)
        .setTargetResourceId(stock.resource.computeId());
  }

  private List<Long> beginTransactions() {
    return IntStream.range(0, 20)
        .mapToObj(_ -> cluster.connectToHome().begin(60_000).getReply().getTransactionId())
        .toList();
  }
}
