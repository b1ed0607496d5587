package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.coordinator.format.GroupMessage;
import dev.quorate.coordinator.format.MemoryReport;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetTest {
  private static final long BUDGET_BYTES = 2 << 20;
  private static final long EMPTY_RESOURCE_BYTES = 8 << 10;
  private static final long OUTCOME_HISTORY_BYTES = 288;
  private static final int KEYS_PER_REQUEST = 100;

  private final TestCluster cluster = new TestCluster(CoordinatorSettings.DEFAULTS, BUDGET_BYTES);
  private final TestInstance stock = cluster.connectInstance(1);
  private final TestInstance wallet = cluster.connectInstance(2);
  private int nextRow;

  @Test
  void beginsAreRefusedBeforeLocksAndDecisionsFreeTheBudget() {
    long openId = cluster.begin();
    List<TestInstance> instances = connectSmallResources();
    long emptyBytes = (instances.size() + 2) * EMPTY_RESOURCE_BYTES;
    Reply reply = fillUntilBeginIsRefused(instances);

    assertThat(reply.getStatus()).isEqualTo(Status.OVERLOADED);
    assertThat(reply.getDetail()).contains("Node 1", "memory budget of 2 MiB");

    assertThat(lockNewRows(wallet, openId).getStatus()).isEqualTo(Status.OK);
    do {
      reply = lockNewRows(selectNextInstance(instances), openId);
    } while (reply.getStatus() == Status.OK);
    assertThat(reply.getStatus()).isEqualTo(Status.OVERLOADED);
    assertThat(reply.getDetail()).contains("small", "would use");
    assertThat(cluster.memoryBudget.getUsedBytes())
        .isBetween(BUDGET_BYTES * 90 / 100, BUDGET_BYTES * 92 / 100);

    wallet.vote(openId, Vote.READ_ONLY);
    instances.forEach(instance -> instance.vote(openId, Vote.READ_ONLY));
    assertThat(cluster.commit(openId).getStatus()).isEqualTo(Status.COMMITTED);
    cluster.runFor(TestCluster.TIMEOUT_MS + 1_000);
    assertThat(cluster.memoryBudget.getUsedBytes())
        .isBetween(emptyBytes, emptyBytes + OUTCOME_HISTORY_BYTES);
    assertThat(requestBegin().getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void declarationsLeaveMemoryForTransactions() {
    List<Status> statuses = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      TestInstance instance = new TestInstance(cluster, 1, "declared-" + index);
      Call declare =
          instance.call(
              (batch, id) ->
                  batch
                      .addDeclaresBuilder()
                      .setRequestId(id)
                      .setResourceId(instance.resource.computeId())
                      .setContent("x".repeat(250_000)));
      cluster.runFor(20);
      statuses.add(declare.getStatus());
    }

    assertThat(statuses).startsWith(Status.OK).endsWith(Status.OVERLOADED);
    assertThat(cluster.commit(wallet.prepare(1)).getStatus()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void resourceIsRefusedOnceResourcesFillHalfOfTheBudget() {
    cluster.memoryBudget.addLongLivedState(0, 1_024);
    cluster.runFor(20);
    String name =
        Stream.iterate(0, index -> index + 1)
            .map(index -> "tenant-" + index)
            .filter(each -> new ResourceName(each).computeGroupId(TestCluster.GROUP_COUNT) == 1)
            .findFirst()
            .orElseThrow();

    Call attach =
        stock.call(
            (batch, id) -> batch.addAttachesBuilder().setRequestId(id).setResourceName(name));

    assertThat(attach.getStatus()).isEqualTo(Status.LIMIT_EXCEEDED);
  }

  @Test
  void backlogOfOneDatabaseLeavesMemoryForTheOthers() {
    Reply reply;
    do {
      long transactionId = cluster.begin();
      reply = lockNewRows(stock, transactionId);
      stock.vote(transactionId, reply.getStatus() == Status.OK ? Vote.PREPARED : Vote.FAILED);
      cluster.rollBack(transactionId);
    } while (reply.getStatus() == Status.OK);

    assertThat(reply.getStatus()).isEqualTo(Status.BACKLOG_FULL);
    assertThat(reply.getDetail()).contains("memory budget of 2 MiB", stock.resource.value());
    assertThat(cluster.memoryBudget.getUsedBytes() + cluster.memoryBudget.getUnusedHistoryBytes())
        .isGreaterThan(BUDGET_BYTES * 8 / 10);
    assertThat(cluster.memoryBudget.getUnusedHistoryBytes())
        .isLessThanOrEqualTo(BUDGET_BYTES * 3 / 16);
    assertThat(cluster.commit(wallet.prepare(1)).getStatus()).isEqualTo(Status.COMMITTED);
    assertThat(wallet.lock(cluster.begin(), 2).getStatus()).isEqualTo(Status.OK);

    while (stock.getStatistics().backlogCount() > 0) {
      stock.applyOrders();
    }
    assertThat(lockNewRows(stock, cluster.begin()).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void backlogLeavesTheMemoryOfEmptyHistoriesFree() {
    List<TestInstance> instances = connectSmallResources();
    for (Status status = Status.OK; status == Status.OK; ) {
      long transactionId = cluster.begin();
      status = lockNewRows(stock, transactionId).getStatus();
      cluster.rollBack(transactionId);
    }
    cluster.runFor(100);

    // The histories' growth, which nothing refuses.
    for (int groupId = 0; groupId < TestCluster.GROUP_COUNT; groupId++) {
      cluster.memoryBudget.addUsedBytes(
          cluster.getGroup(groupId).coordinator.getState().computeUnusedHistoryBytes());
    }

    assertThat(cluster.memoryBudget.getUsedBytes()).isLessThan(BUDGET_BYTES * 88 / 100);
    assertThat(cluster.commit(instances.getFirst().prepare(1)).getStatus())
        .isEqualTo(Status.COMMITTED);
  }

  @Test
  void backlogGetsNoneOfTheReserveForOpenTransactions() {
    long openId = cluster.begin();
    List<Long> preparedIds = new ArrayList<>();
    while (cluster.memoryBudget.getUsedBytes() < BUDGET_BYTES / 4) {
      preparedIds.add(cluster.begin());
      lockNewRows(stock, preparedIds.getLast());
      stock.vote(preparedIds.getLast(), Vote.PREPARED);
    }
    preparedIds.forEach(cluster::rollBack);
    fillUntilBeginIsRefused(connectSmallResources());

    assertThat(requestBegin().getStatus()).isEqualTo(Status.OVERLOADED);
    assertThat(lockNewRows(stock, openId).getStatus()).isEqualTo(Status.BACKLOG_FULL);
    assertThat(lockNewRows(wallet, openId).getStatus()).isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 9_000})
  void openTransactionsOfOneUnreachableDatabaseLeaveMemoryForTheOthers(int keyCount) {
    List<Long> transactionIds = IntStream.range(0, 50).mapToObj(_ -> cluster.begin()).toList();
    transactionIds.forEach(id -> stock.lock(id));

    List<Reply> replies = new ArrayList<>();
    for (long transactionId : transactionIds) {
      nextRow += keyCount;
      replies.add(
          stock
              .lock(transactionId, IntStream.range(nextRow - keyCount, nextRow).toArray())
              .getReply());
    }
    transactionIds.forEach(cluster::rollBack);

    assertThat(requestBegin().getStatus()).isEqualTo(Status.OK);
    assertThat(cluster.commit(wallet.prepare(1)).getStatus()).isEqualTo(Status.COMMITTED);
    assertThat(replies.getLast().getDetail())
        .contains("memory budget of 2 MiB", stock.resource.value());
  }

  @Test
  void backlogsOfManyDatabasesLeaveMemoryForTheOthers() {
    for (int index = 0; index < 5; index++) {
      TestInstance instance = new TestInstance(cluster, 1, "down" + index + "-");
      for (Status status = Status.OK; status == Status.OK; ) {
        long transactionId = cluster.begin();
        status = lockNewRows(instance, transactionId).getStatus();
        cluster.rollBack(transactionId);
      }
    }

    assertThat(requestBegin().getStatus()).isEqualTo(Status.OK);
    assertThat(cluster.commit(wallet.prepare(1)).getStatus()).isEqualTo(Status.COMMITTED);
  }

  @ParameterizedTest
  @CsvSource({"10, 2", "120, 32"})
  void openTransactionsOfManyUnreachableDatabasesLeaveMemoryForTheOthers(
      int databaseCount, long budgetMib) {
    TestCluster large = new TestCluster(CoordinatorSettings.DEFAULTS, budgetMib << 20);
    TestInstance healthy = large.connectInstance(2);
    List<Long> transactionIds =
        IntStream.range(0, databaseCount).mapToObj(_ -> large.begin()).toList();
    for (int index = 0; index < databaseCount; index++) {
      TestInstance instance = new TestInstance(large, 1, "down" + index + "-");
      long transactionId = transactionIds.get(index);
      Reply reply;
      do {
        reply = lockNewRows(instance, transactionId);
        if (reply.getStatus() == Status.LIMIT_EXCEEDED) {
          transactionId = large.begin();
        }
      } while (reply.getStatus() == Status.OK || reply.getStatus() == Status.LIMIT_EXCEEDED);
      assertThat(reply.getDetail()).contains("memory budget", instance.resource.value());
    }
    transactionIds.forEach(large::rollBack);

    assertThat(large.connectToHome().begin(1_000).getStatus()).isEqualTo(Status.OK);
    assertThat(large.commit(healthy.prepare(1)).getStatus()).isEqualTo(Status.COMMITTED);
    assertThat(healthy.lock(large.begin(), 2).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void burstOfBeginsStaysWithinTheBudget() {
    cluster
        .connectToHome()
        .call(
            (batch, firstId) -> {
              for (int index = 0; index < 50_000; index++) {
                batch
                    .addBeginsBuilder()
                    .setRequestId(firstId + index)
                    .setTimeoutMs(TestCluster.TIMEOUT_MS);
              }
            });
    cluster.runFor(2_000);

    assertThat(cluster.memoryBudget.getUsedBytes()).isBetween(BUDGET_BYTES / 2, BUDGET_BYTES);
  }

  @Test
  void fullFollowerStopsBeginsUntilItsReportsEnd() {
    MemoryReport.Builder report =
        MemoryReport.newBuilder().setNodeId(3).setUsedBytes(5 << 20).setLimitBytes(5 << 20);
    cluster.send(0, GroupMessage.newBuilder().setMemory(report).build().toByteArray());
    cluster.runUntilIdle();

    assertThat(requestBegin().getDetail()).contains("Node 3", "memory budget of 5 MiB");
    cluster.runFor(1_000);
    assertThat(requestBegin().getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void waitingReadsAreBudgetedUntilTheyEndOrTheLeaderChanges() {
    long holder = cluster.begin();
    lockNewRows(stock, holder);
    long initialBytes = cluster.memoryBudget.getUsedBytes();

    for (boolean isLeaderReplaced : List.of(false, true)) {
      List<TestClient.Call> waits =
          IntStream.range(0, 50).mapToObj(_ -> awaitLockedRows()).toList();

      assertThat(waits.getFirst().isAnswered()).isFalse();
      assertThat(waits.getLast().getStatus()).isEqualTo(Status.LOCK_QUEUE_FULL);
      assertThat(waits.getLast().getReply().getDetail()).contains("memory budget of 2 MiB");
      assertThat(cluster.memoryBudget.getUsedBytes()).isBetween(BUDGET_BYTES / 4, BUDGET_BYTES / 2);
      assertThat(requestBegin().getStatus()).isEqualTo(Status.OK);

      if (isLeaderReplaced) {
        stock.group.electLeader();
      }
      cluster.runFor(200);
      assertThat(cluster.memoryBudget.getUsedBytes()).isBetween(initialBytes / 2, 2 * initialBytes);
    }
  }

  private TestClient.Call awaitLockedRows() {
    TestReads reads = new TestReads(stock);
    int[] rows = IntStream.range(0, nextRow).toArray();
    return reads.checkRead(reads.createRead().addAllLockKeys(TestInstance.createKeys(rows)), 100);
  }

  private List<TestInstance> connectSmallResources() {
    return IntStream.range(0, 60)
        .mapToObj(index -> new TestInstance(cluster, 1, "small" + index + "-"))
        .toList();
  }

  private TestInstance selectNextInstance(List<TestInstance> instances) {
    return instances.get(nextRow / KEYS_PER_REQUEST % instances.size());
  }

  private Reply fillUntilBeginIsRefused(List<TestInstance> instances) {
    Reply reply = requestBegin();
    while (reply.getStatus() == Status.OK) {
      TestInstance instance = selectNextInstance(instances);
      assertThat(lockNewRows(instance, reply.getTransactionId()).getStatus()).isEqualTo(Status.OK);
      instance.vote(reply.getTransactionId(), Vote.READ_ONLY);
      reply = requestBegin();
    }
    return reply;
  }

  private Reply requestBegin() {
    return cluster.connectToHome().begin(TestCluster.TIMEOUT_MS).getReply();
  }

  private Reply lockNewRows(TestInstance instance, long transactionId) {
    nextRow += KEYS_PER_REQUEST;
    return instance
        .lock(transactionId, IntStream.range(nextRow - KEYS_PER_REQUEST, nextRow).toArray())
        .getReply();
  }

  @Test
  void appliedUndosOfManyResourcesLeaveTheBudgetFree() {
    List<TestInstance> instances = connectSmallResources();
    for (TestInstance instance : instances) {
      for (int count = 0; count < 30; count++) {
        long transactionId = cluster.begin();
        lockNewRows(instance, transactionId);
        instance.vote(transactionId, Vote.PREPARED);
        cluster.rollBack(transactionId);
      }
      while (instance.group.coordinator.getStatistics().getBacklogCount() > 0) {
        instance.applyOrders();
      }
    }
    cluster.runFor(1_000);

    assertThat(cluster.memoryBudget.getUsedBytes())
        .isLessThan((instances.size() + 2) * EMPTY_RESOURCE_BYTES + BUDGET_BYTES / 16);
    assertThat(lockNewRows(wallet, cluster.begin()).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void fullBudgetRefusesEvenTheLocksOfASmallResource() {
    long openId = cluster.begin();
    long fillerBytes = BUDGET_BYTES * 95 / 100 - cluster.memoryBudget.getUsedBytes();
    cluster.memoryBudget.addUsedBytes(fillerBytes);
    assertThat(wallet.lock(openId, 1).getStatus()).isEqualTo(Status.OK);

    cluster.memoryBudget.addUsedBytes(BUDGET_BYTES * 6 / 100);
    Reply reply = stock.lock(openId, 1).getReply();

    assertThat(reply.getStatus()).isEqualTo(Status.OVERLOADED);
    assertThat(reply.getDetail()).endsWith("memory budget of 2 MiB, which follows its heap size");
  }
}
