package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An enlistment is accepted at its commit only if applying it can have no other result (M6). */
class EarlyAcceptanceTest {
  private final TestCluster cluster = new TestCluster();
  private final TestGroup home = cluster.getGroup(0);
  private final TestInstance local = cluster.connectInstance(0);
  private final TestInstance stock = cluster.connectInstance(1);
  private final TestInstance wallet = cluster.connectInstance(2);
  private final long transactionId = cluster.begin();

  @BeforeEach
  void stopApplying() {
    home.sendsAtCommit = true;
    home.isQuorumLost = true;
  }

  @Test
  void grantFollowsTheCommitOfTheEnlistmentAndNotItsApply() {
    TestClient.Call acquire = stock.lock(transactionId, 1);
    assertThat(acquire.isAnswered()).isFalse();

    commitWithoutApplying();

    assertThat(acquire.getStatus()).isEqualTo(Status.OK);
    applyEntries();
    stock.vote(transactionId, Vote.PREPARED);
    assertThat(cluster.commit(transactionId).getStatus()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void concurrentBranchesAreAllAcceptedEarly() {
    List<TestClient.Call> acquires =
        List.of(stock.lock(transactionId, 1), wallet.lock(transactionId, 1));

    commitWithoutApplying();

    assertThat(acquires).map(TestClient.Call::getStatus).containsOnly(Status.OK);
  }

  @Test
  void unappliedEnlistmentThatRollsBackPreventsIt() {
    local.lock(transactionId, 1);
    applyEntries();
    stopApplying();
    wallet.acquire(wallet.createAcquire(transactionId).setBranchId(local.getBranchId()));

    assertRefusedAfterApply(stock.lock(transactionId, 1), Status.TRANSACTION_CLOSED);
  }

  @Test
  void unappliedCommitRequestPreventsIt() {
    cluster.commit(transactionId);

    assertRefusedAfterApply(stock.lock(transactionId, 1), Status.TRANSACTION_CLOSED);
  }

  @Test
  void unappliedFailedVotePreventsIt() {
    wallet.vote(transactionId, Vote.FAILED);

    assertRefusedAfterApply(stock.lock(transactionId, 1), Status.TRANSACTION_CLOSED);
  }

  @Test
  void unappliedEnlistmentWithTheSameBranchIdPreventsIt() {
    wallet.acquire(wallet.createAcquire(transactionId).setBranchId(stock.getBranchId()));

    assertRefusedAfterApply(stock.lock(transactionId, 1), Status.TRANSACTION_CLOSED);
  }

  @Test
  void unappliedLocalAcquireWithTheSameBranchIdPreventsIt() {
    local.acquire(local.createAcquire(transactionId).setBranchId(stock.getBranchId()));

    assertRefusedAfterApply(stock.lock(transactionId, 1), Status.TRANSACTION_CLOSED);
  }

  @Test
  void memberWithTheSameBranchIdPreventsIt() {
    wallet.acquire(wallet.createAcquire(transactionId).setBranchId(stock.getBranchId()));
    applyEntries();
    stopApplying();

    assertRefusedAfterApply(stock.lock(transactionId, 1), Status.TRANSACTION_CLOSED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 20})
  void branchLimitPreventsIt(int unappliedCount) {
    applyEntries();
    for (int branchId = 1; branchId <= Limits.MAX_BRANCH_COUNT; branchId++) {
      home.isQuorumLost = branchId > Limits.MAX_BRANCH_COUNT - unappliedCount;
      wallet.acquire(wallet.createAcquire(transactionId).setBranchId(branchId));
    }
    stopApplying();

    assertRefusedAfterApply(stock.lock(transactionId, 1), Status.LIMIT_EXCEEDED);
  }

  @Test
  void deadlineBetweenTheArrivalAndTheAppendPreventsIt() {
    home.isPaused = true;
    TestClient.Call acquire = stock.lock(transactionId, 1);
    cluster.timeMs += TestCluster.TIMEOUT_MS;
    home.isPaused = false;
    cluster.runUntilIdle();

    assertRefusedAfterApply(acquire, Status.TRANSACTION_CLOSED);
  }

  @Test
  void eachEnlistmentOfADeliveryHasItsOwnResult() {
    applyEntries();
    long otherId = cluster.begin();
    stopApplying();
    cluster.connectToHome().decide(transactionId, RollbackCause.REQUESTED);
    stock.group.isPaused = true;
    TestClient.Call refused = stock.lock(transactionId, 1);
    TestClient.Call granted = stock.lock(otherId, 2);
    stock.group.isPaused = false;
    cluster.runUntilIdle();

    commitWithoutApplying();

    assertThat(granted.getStatus()).isEqualTo(Status.OK);
    assertRefusedAfterApply(refused, Status.TRANSACTION_CLOSED);
  }

  @Test
  void acceptanceForAnEarlierResourceLeaderIsIgnored() {
    stock.lock(transactionId, 1);
    cluster.unreachableGroupIds = Set.of(0);
    stock.group.electLeader();
    TestInstance reconnected = cluster.connectInstance(1);
    TestClient.Call acquire =
        reconnected.acquire(reconnected.createAcquire(transactionId).setBranchId(7));

    commitWithoutApplying();

    assertThat(acquire.isAnswered()).isFalse();
  }

  /** The leader throws when it applies an enlistment whose result it has predicted wrongly. */
  @Test
  void randomCommandsContradictNoPrediction() {
    RandomGenerator random = new SplittableRandom(1);
    List<TestInstance> instances = List.of(local, stock, wallet);
    for (int transactionCount = 0; transactionCount < 2_000; transactionCount++) {
      applyEntries();
      long id = cluster.connectToHome().begin(/* timeoutMs= */ 10).getReply().getTransactionId();
      for (int stepCount = 0; stepCount < 8; stepCount++) {
        TestInstance instance = instances.get(random.nextInt(instances.size()));
        home.isQuorumLost = random.nextInt(4) > 0;
        home.isPaused = random.nextInt(3) == 0;
        cluster.timeMs += random.nextInt(3);
        switch (random.nextInt(12)) {
          case 0 -> cluster.commit(id);
          case 1 -> instance.vote(id, random.nextBoolean() ? Vote.FAILED : Vote.PREPARED);
          default -> instance.acquire(instance.createAcquire(id).setBranchId(random.nextInt(1, 8)));
        }
      }
      home.isPaused = false;
    }

    assertThatNoException().isThrownBy(this::applyEntries);
  }

  private void assertRefusedAfterApply(TestClient.Call acquire, Status expectedStatus) {
    commitWithoutApplying();
    assertThat(acquire.isAnswered()).isFalse();
    applyEntries();
    assertThat(acquire.getStatus()).isEqualTo(expectedStatus);
  }

  private void commitWithoutApplying() {
    home.commitWithoutApplying();
    cluster.runUntilIdle();
  }

  private void applyEntries() {
    home.isQuorumLost = false;
    cluster.runUntilIdle();
  }
}
