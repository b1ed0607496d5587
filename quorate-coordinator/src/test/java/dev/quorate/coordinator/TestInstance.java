package dev.quorate.coordinator;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.GroupStatistics.ResourceStatistics;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.MarkHashes;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.AttachRequest;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.PollRequest;
import dev.quorate.protocol.wire.Vote;
import dev.quorate.protocol.wire.VoteRequest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A service instance that has attached its group's one resource. */
final class TestInstance extends TestClient {
  static final int WAIT_MS = 2_000;

  final ResourceName resource;

  TestInstance(TestCluster cluster, int groupId) {
    this(cluster, groupId, "stock");
  }

  TestInstance(TestCluster cluster, int groupId, String resourcePrefix) {
    super(cluster, groupId);
    resource = findName(resourcePrefix, groupId);
    attach(resource.value());
  }

  /** Connects to the presumed owner of a resource that has had {@code epoch} moves. */
  TestInstance(TestCluster cluster, int groupId, ResourceName resource, int epoch) {
    super(cluster, groupId);
    this.resource = resource;
    call(
        (batch, id) ->
            batch
                .addAttachesBuilder()
                .setRequestId(id)
                .setResourceName(resource.value())
                .setEpoch(epoch));
  }

  static ResourceName findName(String prefix, int groupId) {
    return IntStream.range(0, TestCluster.GROUP_COUNT)
        .mapToObj(index -> new ResourceName(prefix + index))
        .filter(name -> name.computeGroupId(TestCluster.GROUP_COUNT) == groupId)
        .findFirst()
        .orElseThrow();
  }

  static List<ByteString> createKeys(int... rows) {
    return Arrays.stream(rows)
        .mapToObj(row -> LockKey.inNamespace("stock").addInteger(row).build().encoded())
        .toList();
  }

  Call attach(String name) {
    return call(
        (batch, id) ->
            batch.addAttaches(AttachRequest.newBuilder().setRequestId(id).setResourceName(name)));
  }

  AcquireRequest.Builder createAcquire(long transactionId) {
    return AcquireRequest.newBuilder()
        .setResourceId(resource.computeId())
        .setTransactionId(transactionId)
        .setBranchId(getBranchId())
        .addMarks(MarkHashes.UNDECLARED)
        .setWaitMs(WAIT_MS);
  }

  Call acquire(AcquireRequest.Builder acquire) {
    return call((batch, id) -> batch.addAcquires(acquire.setRequestId(id)));
  }

  Call lock(long transactionId, int... rows) {
    return acquire(createAcquire(transactionId).addAllWriteKeys(createKeys(rows)));
  }

  Call reserve(long transactionId, int row) {
    return acquire(createAcquire(transactionId).addAllReservationKeys(createKeys(row)));
  }

  /** Begins a transaction whose branch here holds {@code row} and has voted PREPARED. */
  long prepare(int row) {
    long transactionId = cluster.begin();
    lock(transactionId, row);
    vote(transactionId, Vote.PREPARED);
    return transactionId;
  }

  Call vote(long transactionId, Vote vote) {
    return call(
        (batch, id) ->
            batch.addVotes(
                VoteRequest.newBuilder()
                    .setRequestId(id)
                    .setResourceId(resource.computeId())
                    .setTransactionId(transactionId)
                    .setBranchId(getBranchId())
                    .setVote(vote)));
  }

  Call checkLock(int row) {
    return call(
        (batch, id) ->
            batch.addLockChecks(
                CheckLocksRequest.newBuilder()
                    .setRequestId(id)
                    .setResourceId(resource.computeId())
                    .addAllKeys(createKeys(row))));
  }

  Call poll() {
    return call(
        (batch, id) ->
            batch.addPolls(
                PollRequest.newBuilder().setRequestId(id).setResourceId(resource.computeId())));
  }

  /** Polls, and lets time pass until a batch arrives or ten seconds are over. */
  OrderBatch receiveOrders() {
    Call poll = poll();
    for (int step = 0; step < 1_000 && !poll.isAnswered(); step++) {
      cluster.runFor(10);
    }
    return poll.getReply().getOrders();
  }

  void report(OrderBatch orders, OrderReport.Builder report) {
    report.setResourceId(resource.computeId()).setBatchId(orders.getBatchId());
    call((batch, _) -> batch.addOrderReports(report));
  }

  /** Receives the next batch and reports that it was applied. */
  OrderBatch applyOrders() {
    OrderBatch orders = receiveOrders();
    report(orders, OrderReport.newBuilder());
    return orders;
  }

  ResourceStatistics getStatistics() {
    return group.coordinator.getStatistics().resources().getFirst();
  }

  /** Each resource has one branch per transaction, unless a test sets another id. */
  long getBranchId() {
    return resource.computeId();
  }
}
