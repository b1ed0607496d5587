package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.GroupInspector.LocationView;
import dev.quorate.coordinator.GroupInspector.ResourceChange;
import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.coordinator.resource.Checkpoints;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceEpochs;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.DatabaseClaim;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.Read;
import dev.quorate.protocol.wire.ReadResult;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.UndoConflict;
import dev.quorate.protocol.wire.UndoOrder;
import dev.quorate.protocol.wire.Vote;
import java.io.IOException;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules G2 to G5. The resource starts in group 1, and transactions begin in group 0. */
class ResourceMoveTest {
  private static final long SERVER_ID = 7;

  private final TestCluster cluster = new TestCluster();
  private final TestInstance source = cluster.connectInstance(1);
  private final ResourceName name = source.resource;

  @Test
  void locksAndQueuePositionsMoveAndAnOutcomeFollowsThem() {
    long holder = source.prepare(1);
    long first = cluster.begin();
    long second = cluster.begin();
    source.lock(first, 1);
    source.lock(second, 1);

    moveResource(1, 2);
    TestInstance target = connectInstance(2, 1);
    Call secondLock = target.lock(second, 1);
    Call firstLock = target.lock(first, 1);
    assertThat(source.isDisconnected).isTrue();
    assertThat(firstLock.isAnswered()).isFalse();

    assertThat(cluster.commit(holder).getStatus()).isEqualTo(Status.COMMITTED);
    assertThat(firstLock.getStatus()).isEqualTo(Status.OK);
    assertThat(secondLock.isAnswered()).isFalse();
  }

  @Test
  void outcomeOfAFrozenResourceIsRepeatedUntilItsNewOwnerHasLoggedIt() throws IOException {
    long transactionId = source.prepare(1);
    cluster.unreachableGroupIds = Set.of(2);
    startMove(1, 2);
    cluster.rollBack(transactionId);
    cluster.runFor(1_000);
    var _ = cluster.replaceLeader(1);
    cluster.dropMessages();
    assertThat(cluster.getGroup(0).coordinator.getStatistics().resolvingTransactionCount()).isOne();
    assertThat(connectInstance(1, 0).lock(cluster.begin(), 2).getReply())
        .returns(Status.MOVED, Reply::getStatus)
        .returns(false, Reply::hasOwner);

    cluster.unreachableGroupIds = Set.of();
    cluster.runFor(500);

    assertThat(connectInstance(2, 1).applyOrders().getUndosList())
        .map(UndoOrder::getTransactionId)
        .containsExactly(transactionId);
    assertThat(connectInstance(1, 0).checkLock(1).getReply().getOwner().getGroupId()).isEqualTo(2);
  }

  @Test
  void commitReachesAResourceThatHasLeftItsHomeGroup() {
    TestInstance local = new TestInstance(cluster, 0, "wallet");
    long transactionId = local.prepare(1);
    var _ = cluster.getGroup(0).coordinator.getInspector().moveResource(local.resource, 0, 2);
    cluster.runUntilIdle();

    cluster.commit(transactionId);

    assertThat(new TestInstance(cluster, 2, local.resource, 1).checkLock(1).getStatus())
        .isEqualTo(Status.OK);
  }

  @Test
  void newOwnerReleasesALockWhoseEnlistmentWasStillUnanswered() {
    long transactionId = cluster.begin();
    cluster.rollBack(transactionId);
    cluster.unreachableGroupIds = Set.of(0);
    source.lock(transactionId, 1);
    moveResource(1, 2);
    TestInstance target = connectInstance(2, 1);
    assertThat(target.checkLock(1).getStatus()).isEqualTo(Status.LOCK_CONFLICT);

    cluster.unreachableGroupIds = Set.of();
    cluster.runFor(500);

    assertThat(target.checkLock(1).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void acceptanceDoesNotOutliveAMoveAndBack() {
    long transactionId = cluster.begin();
    source.lock(transactionId, 1);
    moveResource(1, 2);
    cluster.rollBack(transactionId);
    connectInstance(2, 1).applyOrders();
    cluster.runFor(Timeouts.FAILOVER_MS);
    moveResource(2, 1);

    assertThat(connectInstance(1, 2).lock(transactionId, 2).getStatus())
        .isEqualTo(Status.TRANSACTION_CLOSED);
  }

  @Test
  void groupServesItsClientsBetweenTwoMoves() {
    TestInstance neighbor = new TestInstance(cluster, 1, "wallet");
    GroupInspector inspector = source.group.coordinator.getInspector();
    moveResource(1, 2);
    TestInstance target = connectInstance(2, 1);

    assertThat(startMove(2, 0)).isEqualTo(new ResourceChange(false, null));
    assertThat(inspector.moveResource(neighbor.resource, 0, 0).refusal()).isNull();
    cluster.runUntilIdle();
    assertThat(target.isDisconnected).isFalse();
    assertThat(neighbor.isDisconnected).isFalse();

    cluster.runFor(Timeouts.FAILOVER_MS);
    moveResource(2, 0);
    assertThat(inspector.moveResource(neighbor.resource, 0, 0).refusal()).isNull();
    assertThat(neighbor.isDisconnected).isTrue();
  }

  @Test
  void parkedUndoKeepsItsLockUntilItIsResolvedAtTheNewOwner() {
    long transactionId = source.prepare(1);
    cluster.rollBack(transactionId);
    source.report(
        source.receiveOrders(),
        OrderReport.newBuilder()
            .addConflicts(
                UndoConflict.newBuilder().setTransactionId(transactionId).setDescription("qty")));
    moveResource(1, 2);
    TestInstance target = connectInstance(2, 1);

    assertThat(target.applyOrders().getUndosList()).isEmpty();
    assertThat(target.checkLock(1).getStatus()).isEqualTo(Status.LOCK_CONFLICT);
    GroupInspector inspector = target.group.coordinator.getInspector();
    assertThat(inspector.listConflicts(0, 10)).hasSize(1);
    inspector.resolveConflict(name.value(), transactionId, UndoOrder.Mode.KEEP, "test", _ -> {});

    assertThat(target.applyOrders().getUndos(0).getMode()).isEqualTo(UndoOrder.Mode.KEEP);
    assertThat(target.checkLock(1).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void heldVoteIsNotAnsweredAndItsRepetitionCounts() {
    long transactionId = cluster.begin();
    source.lock(transactionId, 1);
    source.vote(transactionId, Vote.PREPARED_IMPLIED);
    moveResource(1, 2);

    connectInstance(2, 1).vote(transactionId, Vote.PREPARED);

    assertThat(cluster.commit(transactionId).getStatus()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void onlyTheOwnerAnswersAWaitForPhaseTwo() {
    long transactionId = source.prepare(1);
    Call earlierWait = awaitPhaseTwo(1, transactionId);
    moveResource(1, 2);

    assertThat(earlierWait.getStatus()).isEqualTo(Status.MOVED);
    assertThat(awaitPhaseTwo(1, transactionId).getReply().getOwner().getGroupId()).isEqualTo(2);
    assertThat(awaitPhaseTwo(2, transactionId).isAnswered()).isFalse();
  }

  @Test
  void positionOfAnEarlierEpochIsStaleWhateverItsIndex() {
    moveResource(1, 2);
    TestInstance target = connectInstance(2, 1);
    long index = target.sendPing().getPosition().getIndex();

    assertThat(checkRead(target, index).getReadResultsList())
        .containsExactly(ReadResult.READ_STALE);
    assertThat(checkRead(target, ResourceEpochs.addEpoch(1, index)).getReadResultsList()).isEmpty();
    assertThat(checkRead(target, ResourceEpochs.addEpoch(1, 1)).getReadResultsList())
        .containsExactly(ReadResult.READ_STALE);
  }

  @Test
  void termsCheckpointsAndDeclarationsRiseInAGroupWithAShorterLog() {
    for (int count = 0; count < 20; count++) {
      source.group.electLeader();
      cluster.runUntilIdle();
    }
    TestInstance before = connectInstance(1, 0);
    assertThat(claimDatabase(before, 0, 0)).isEqualTo(Status.OK);
    OrderBatch earlier = before.applyOrders();
    long earlierVersion = declareContent(before, "first");

    moveResource(1, 2);
    TestInstance after = connectInstance(2, 1);
    assertThat(claimDatabase(after, 1, earlier.getNewCheckpoint())).isEqualTo(Status.OK);
    OrderBatch later = after.applyOrders();

    assertThat(later.getTerm()).isGreaterThan(earlier.getTerm());
    assertThat(later.getMinCheckpoint()).isEqualTo(earlier.getNewCheckpoint());
    assertThat(later.getNewCheckpoint()).isGreaterThan(earlier.getNewCheckpoint());
    assertThat(declareContent(after, "second")).isGreaterThan(earlierVersion);
  }

  @Test
  void ownerThatLacksTheDatabasesEpochServesNothing() {
    TestClient client = new TestClient(cluster, 1);

    Call attach =
        client.call(
            (batch, id) ->
                batch
                    .addAttachesBuilder()
                    .setRequestId(id)
                    .setResourceName(name.value())
                    .setStoredEpoch(1));

    assertThat(attach.getStatus()).isEqualTo(Status.MOVED);
    assertThat(attach.getReply().getDetail()).contains("repeat `quorate resources move`");
  }

  @Test
  void moveThatTheTargetHasLostCanBeRepeated() throws IOException {
    TestGroup backup =
        new TestGroup(cluster, 2, TestCluster.GROUP_COUNT, CoordinatorSettings.DEFAULTS);
    backup.copyState(cluster.getGroup(2));
    moveResource(1, 2);
    cluster.setLeader(2, backup);
    backup.forceRecovery(1_900_000_000_000L);
    assertThat(connectInstance(2, 1).checkLock(1).getStatus()).isEqualTo(Status.MOVED);

    source.group.coordinator.getInspector().repeatMove(name);
    cluster.runUntilIdle();

    assertThat(connectInstance(2, 1).checkLock(1).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void largeTransferIsNotRepeatedWhileASlowLinkMayBeSendingIt() {
    for (int index = 0; index < 50; index++) {
      long transactionId = cluster.begin();
      source.lock(transactionId, IntStream.range(index * 1_000, (index + 1) * 1_000).toArray());
    }
    cluster.unreachableGroupIds = Set.of(2);
    assertThat(startMove(1, 2).refusal()).isNull();

    source.group.coordinator.handleLeaderChange(0);
    cluster.runFor(500);
    assertThat(cluster.countHeldMessages(400_000)).isEqualTo(1);

    cluster.runFor(3_000);
    assertThat(cluster.countHeldMessages(400_000)).isGreaterThan(1);
  }

  @Test
  void resourceThatIsRetiredAfterAMoveAcceptsItsDatabase() {
    cluster.formatVersion = FormatVersions.V5;
    assertThat(claimDatabase(source, 0, 0)).isEqualTo(Status.OK);
    long checkpoint = source.applyOrders().getNewCheckpoint();
    moveResource(1, 2);
    GroupInspector owner = cluster.getGroup(2).coordinator.getInspector();
    for (int count = 0; count < 2; count++) {
      assertThat(owner.retireResource(name, false).refusal()).isNull();
      cluster.runFor(5_000);
    }
    assertThat(owner.retireResource(name, false).isDone()).isTrue();

    assertThat(claimDatabase(connectInstance(2, 1), 1, checkpoint)).isEqualTo(Status.OK);
  }

  @Test
  void recoveredGroupGrantsNothingBeforeAClaimOfItsOwnEpoch() {
    assertThat(claimDatabase(source, 0, 0)).isEqualTo(Status.OK);
    source.group.forceRecovery(1_900_000_000_000L);
    TestInstance instance = connectInstance(1, 0);
    instance.call(
        (batch, id) ->
            batch
                .addAttachesBuilder()
                .setRequestId(id)
                .setResourceName(name.value())
                .setServerId(SERVER_ID));

    assertThat(instance.lock(cluster.begin(), 1).getStatus()).isEqualTo(Status.MOVED);
    assertThat(instance.checkLock(1).getStatus()).isEqualTo(Status.MOVED);

    assertThat(claimDatabase(instance, 0, 0)).isEqualTo(Status.OK);
    assertThat(instance.lock(cluster.begin(), 1).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void repeatedMoveRefusesADatabaseOfAnEarlierEpoch() throws IOException {
    TestGroup backup =
        new TestGroup(cluster, 2, TestCluster.GROUP_COUNT, CoordinatorSettings.DEFAULTS);
    backup.copyState(cluster.getGroup(2));
    moveResource(1, 2);
    cluster.setLeader(2, backup);
    backup.forceRecovery(1_900_000_000_000L);
    source.group.coordinator.getInspector().repeatMove(name);
    cluster.runUntilIdle();

    assertThat(claimDatabase(connectInstance(2, 1), 1, 7)).isEqualTo(Status.WRONG_DATABASE);
  }

  @Test
  void resourceMovesAfterForcedRecoveriesOfThreeGroups() {
    cluster.formatVersion = FormatVersions.V5;
    long checkpoint = 0;
    for (int epoch = 0; epoch < 3; epoch++) {
      int groupId = (1 + epoch) % 3;
      assertThat(claimDatabase(connectInstance(groupId, epoch), epoch, checkpoint))
          .isEqualTo(Status.OK);
      cluster.runFor(1_000);
      cluster.getGroup(groupId).forceRecovery(cluster.getGroup(groupId).getWallTimeMs());
      TestInstance instance = connectInstance(groupId, epoch);
      assertThat(claimDatabase(instance, epoch, checkpoint)).isEqualTo(Status.OK);
      long newCheckpoint = instance.applyOrders().getNewCheckpoint();
      assertThat(newCheckpoint).isGreaterThan(checkpoint);
      checkpoint = newCheckpoint;
      cluster.runFor(1_000);

      assertThat(startMove(groupId, (groupId + 1) % 3).refusal()).isNull();
    }
  }

  @Test
  void repairContinuesAboveTheCheckpointsOfALostOwner() {
    cluster.formatVersion = FormatVersions.V5;
    assertThat(claimDatabase(source, 0, 0)).isEqualTo(Status.OK);
    long lostCheckpoint =
        Checkpoints.computeFirstCheckpoint(
            Checkpoints.computeClockIndex(source.group.getWallTimeMs()), 0);
    cluster.runFor(1_000);

    var _ = source.group.coordinator.getInspector().assignOwner(name, 5, 2);
    cluster.runUntilIdle();

    assertThat(claimDatabase(connectInstance(2, 5), 5, lostCheckpoint)).isEqualTo(Status.OK);
  }

  @Test
  void recoveredSourceFollowsAMoveThatTheDatabaseHasNotStored() throws IOException {
    cluster.formatVersion = FormatVersions.V5;
    assertThat(claimDatabase(source, 0, 0)).isEqualTo(Status.OK);
    TestGroup backup =
        new TestGroup(cluster, 1, TestCluster.GROUP_COUNT, CoordinatorSettings.DEFAULTS);
    backup.copyState(source.group);
    moveResource(1, 2);
    cluster.setLeader(1, backup);
    backup.forceRecovery(1_900_000_000_000L);

    Call claim = startClaim(connectInstance(1, 0), 0, 0);
    cluster.runFor(500);

    assertThat(claim.isAnswered()).isFalse();
    assertThat(connectInstance(1, 0).checkLock(1).getReply().getOwner().getGroupId()).isEqualTo(2);
    assertThat(claimDatabase(connectInstance(2, 1), 1, 0)).isEqualTo(Status.OK);
  }

  @Test
  void targetThatHasLostTheInstallationReportsTheResource() {
    TestGroup target = cluster.getGroup(2);
    connectInstance(2, 1);
    assertThat(target.coordinator.getStatistics().resources()).isEmpty();

    for (int count = 0; count < 30; count++) {
      cluster.runFor(10);
      connectInstance(2, 1);
    }

    assertThat(target.coordinator.getStatistics().resources())
        .singleElement()
        .satisfies(
            resource ->
                assertThat(resource.delivery().writeObstacle())
                    .contains("lacks the resource's latest move"));
    moveResource(1, 2);
    assertThat(target.coordinator.getStatistics().resources())
        .singleElement()
        .satisfies(resource -> assertThat(resource.delivery().writeObstacle()).isNull());
  }

  @Test
  void recoveredSourceGrantsNoLockWhileTheNewOwnerIsUnreachable() throws IOException {
    cluster.formatVersion = FormatVersions.V5;
    assertThat(claimDatabase(source, 0, 0)).isEqualTo(Status.OK);
    TestGroup backup = copyGroup(1);
    moveResource(1, 2);
    TestInstance target = connectInstance(2, 1);
    assertThat(claimDatabase(target, 1, 0)).isEqualTo(Status.OK);
    target.prepare(1);
    cluster.unreachableGroupIds = Set.of(2);
    cluster.setLeader(1, backup);
    backup.forceRecovery(1_900_000_000_000L);

    TestInstance outdated = connectInstance(1, 0);
    startClaim(outdated, 0, 0);
    cluster.runFor(10_000);

    assertThat(outdated.lock(cluster.begin(), 1).getStatus())
        .isIn(Status.MOVED, Status.WRONG_DATABASE);
    cluster.unreachableGroupIds = Set.of();
    cluster.runFor(1_000);
    assertThat(connectInstance(1, 0).checkLock(1).getReply().getOwner().getGroupId()).isEqualTo(2);
  }

  @Test
  void recoveredGroupReportsAnUnreachableGroupAndServesOnceThatAnswers() {
    cluster.formatVersion = FormatVersions.V5;
    assertThat(claimDatabase(source, 0, 0)).isEqualTo(Status.OK);
    cluster.unreachableGroupIds = Set.of(2);
    source.group.forceRecovery(1_900_000_000_000L);

    Call claim = startClaim(connectInstance(1, 0), 0, 0);
    cluster.runFor(5_100);
    assertThat(claim.getStatus()).isEqualTo(Status.MOVED);
    assertThat(claim.getReply().getDetail()).contains("the groups [2]");
    assertThat(findWriteObstacle(source.group)).isEqualTo(claim.getReply().getDetail());

    cluster.unreachableGroupIds = Set.of();
    cluster.runFor(1_000);
    assertThat(findWriteObstacle(source.group)).isNull();
    assertThat(claimDatabase(connectInstance(1, 0), 0, 0)).isEqualTo(Status.OK);
  }

  @Test
  void recoveredGroupAsksAGroupThatWasAddedAfterItsBackup() {
    cluster.formatVersion = FormatVersions.V5;
    assertThat(claimDatabase(source, 0, 0)).isEqualTo(Status.OK);
    cluster.unreachableGroupIds = Set.of(0, 2, 3);
    source.group.forceRecovery(1_900_000_000_000L);
    Call claim = startClaim(connectInstance(1, 0), 0, 0);
    cluster.runFor(100);

    source.group.raisedGroupCount = 4;
    cluster.unreachableGroupIds = Set.of(3);
    cluster.runFor(5_100);

    assertThat(claim.getStatus()).isEqualTo(Status.MOVED);
    assertThat(claim.getReply().getDetail()).contains("the groups [3]");
  }

  @Test
  void repeatedInstallationAcceptsTheCheckpointsOfTheLostOne() {
    cluster.formatVersion = FormatVersions.V5;
    assertThat(claimDatabase(source, 0, 0)).isEqualTo(Status.OK);
    cluster.unreachableGroupIds = Set.of(2);
    startMove(1, 2);
    cluster.dropMessages();
    cluster.runFor(100);
    TestGroup target = cluster.getGroup(2);
    target.forceRecovery(target.getWallTimeMs());
    cluster.unreachableGroupIds = Set.of();
    cluster.runFor(2_000);

    long lostCheckpoint = Checkpoints.computeFirstCheckpoint(1_000_000, 0);
    assertThat(claimDatabase(connectInstance(2, 1), 1, lostCheckpoint)).isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void outcomeReachesTheNewOwnerAfterItsSourceHasLostTheMove(boolean hasOutdatedCopy)
      throws IOException {
    cluster.formatVersion = FormatVersions.V5;
    assertThat(claimDatabase(source, 0, 0)).isEqualTo(Status.OK);
    TestGroup backup =
        hasOutdatedCopy
            ? copyGroup(1)
            : new TestGroup(cluster, 1, TestCluster.GROUP_COUNT, CoordinatorSettings.DEFAULTS);
    long transactionId = source.prepare(1);
    moveResource(1, 2);
    cluster.setLeader(1, backup);
    backup.forceRecovery(1_900_000_000_000L);
    cluster.unreachableGroupIds = Set.of(2);

    cluster.rollBack(transactionId);
    cluster.runFor(6_000);
    cluster.unreachableGroupIds = Set.of();
    cluster.runFor(3_000);

    assertThat(
            cluster.getGroup(2).coordinator.getStatistics().resources().getFirst().backlogCount())
        .isOne();
    assertThat(cluster.getGroup(0).coordinator.getStatistics().resolvingTransactionCount())
        .isZero();
  }

  @Test
  void recoveredOwnerAcknowledgesAnOutcomeWithoutAnInstance() {
    cluster.formatVersion = FormatVersions.V5;
    assertThat(claimDatabase(source, 0, 0)).isEqualTo(Status.OK);
    long transactionId = source.prepare(1);
    source.group.forceRecovery(1_900_000_000_000L);

    cluster.rollBack(transactionId);
    cluster.runFor(1_000);

    assertThat(cluster.getGroup(0).coordinator.getStatistics().resolvingTransactionCount())
        .isZero();
  }

  @Test
  void stalledMoveIsReportedAndItsOutcomesAreRepeatedLessOften() {
    long transactionId = source.prepare(1);
    cluster.unreachableGroupIds = Set.of(2);
    startMove(1, 2);
    cluster.rollBack(transactionId);
    cluster.runFor(10_000);
    long index = source.group.getAppliedIndex();

    cluster.runFor(10_000);

    assertThat(source.group.getAppliedIndex() - index).isLessThan(30);
    assertThat(source.group.coordinator.getStatistics().resources())
        .singleElement()
        .satisfies(resource -> assertThat(resource.delivery().writeObstacle()).contains("frozen"));
  }

  @Test
  void amountsOfWaitingRequestsCountAgainstTheLimitOfAMove() {
    source.prepare(1);
    AcquireRequest.Builder acquire =
        source
            .createAcquire(cluster.begin())
            .setWaitMs(TestInstance.WAIT_MS)
            .addAllReservationKeys(TestInstance.createKeys(1));
    for (int id = 1; id <= 90_000; id++) {
      acquire.addAmountsBuilder().setId(id).setKey(id).setDebit(1);
    }
    assertThat(source.acquire(acquire).isAnswered()).isFalse();

    assertThat(startMove(1, 2).refusal()).contains("the limit is 8 MiB");
  }

  @Test
  void moveIsRefusedForAnUnknownGroupALargeStateAndFormatVersion3() {
    assertThat(startMove(1, 3).refusal()).contains("does not exist");
    source.lock(cluster.begin(), IntStream.range(0, 99_000).toArray());
    source.lock(cluster.begin(), IntStream.range(100_000, 199_000).toArray());
    assertThat(startMove(1, 2).refusal()).contains("the limit is 8 MiB");

    TestCluster upgraded = TestCluster.startAtFormatVersion(FormatVersions.V3);
    TestInstance instance = upgraded.connectInstance(1);
    assertThat(instance.group.coordinator.getInspector().moveResource(name, 0, 2).refusal())
        .contains("format version 4");
  }

  private ResourceChange startMove(int sourceGroupId, int targetGroupId) {
    GroupInspector inspector = cluster.getGroup(sourceGroupId).coordinator.getInspector();
    ResourceChange change =
        inspector.moveResource(name, inspector.locateResource(name).epoch(), targetGroupId);
    cluster.runUntilIdle();
    return change;
  }

  private void moveResource(int sourceGroupId, int targetGroupId) {
    assertThat(startMove(sourceGroupId, targetGroupId).refusal()).isNull();
    assertThat(cluster.getGroup(sourceGroupId).coordinator.getInspector().locateResource(name))
        .returns(targetGroupId, LocationView::ownerGroupId)
        .returns(false, LocationView::isMoving);
  }

  private TestGroup copyGroup(int groupId) throws IOException {
    TestGroup copy =
        new TestGroup(cluster, groupId, TestCluster.GROUP_COUNT, CoordinatorSettings.DEFAULTS);
    copy.copyState(cluster.getGroup(groupId));
    return copy;
  }

  private static @Nullable String findWriteObstacle(TestGroup group) {
    return group.coordinator.getStatistics().resources().getFirst().delivery().writeObstacle();
  }

  private TestInstance connectInstance(int groupId, int epoch) {
    return new TestInstance(cluster, groupId, name, epoch);
  }

  private Call awaitPhaseTwo(int groupId, long transactionId) {
    return new TestClient(cluster, groupId)
        .call(
            (batch, id) ->
                batch
                    .addPhaseTwoWaitsBuilder()
                    .setRequestId(id)
                    .setResourceId(name.computeId())
                    .setTransactionId(transactionId)
                    .setWaitMs(TestInstance.WAIT_MS));
  }

  private Reply checkRead(TestInstance instance, long position) {
    return instance
        .call(
            (batch, id) ->
                batch
                    .addLockChecksBuilder()
                    .setRequestId(id)
                    .setResourceId(name.computeId())
                    .addReads(
                        Read.newBuilder()
                            .setPosition(position)
                            .addAllLockKeys(TestInstance.createKeys(1))))
        .getReply();
  }

  private Status claimDatabase(TestInstance instance, int epoch, long checkpoint) {
    Call claim = startClaim(instance, epoch, checkpoint);
    cluster.runFor(50);
    return claim.getStatus();
  }

  private Call startClaim(TestInstance instance, int epoch, long checkpoint) {
    return instance.call(
        (batch, id) ->
            batch
                .addAttachesBuilder()
                .setRequestId(id)
                .setResourceName(name.value())
                .setEpoch(epoch)
                .setServerId(SERVER_ID)
                .setClaim(DatabaseClaim.newBuilder().setCheckpoint(checkpoint)));
  }

  private long declareContent(TestInstance instance, String content) {
    instance.call(
        (batch, id) ->
            batch
                .addDeclaresBuilder()
                .setRequestId(id)
                .setResourceId(name.computeId())
                .setExpectedVersion(instance.declarations.getVersion())
                .setContent(content));
    assertThat(instance.declarations.getContent()).isEqualTo(content);
    return instance.declarations.getVersion();
  }
}
