package dev.quorate.coordinator.warmup;

import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.AttachRequest;
import dev.quorate.protocol.wire.DatabaseClaim;
import dev.quorate.protocol.wire.DeclareRequest;
import dev.quorate.protocol.wire.LeaderCheckRequest;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.PollRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.Status;

/** A service instance without a database, which reports every phase-two batch as applied. */
final class SyntheticInstance {
  private static final long SERVER_ID = 1;
  private static final int DECLARE_WAIT_MS = 1_000;

  final long resourceId;
  final VirtualConnection connection;

  SyntheticInstance(VirtualCluster cluster, ResourceName name) {
    resourceId = name.computeId();
    connection = new VirtualConnection(cluster, name.computeGroupId(VirtualCluster.GROUP_COUNT));
    connection
        .getFrame()
        .addAttaches(
            AttachRequest.newBuilder()
                .setRequestId(connection.allocateRequestId(_ -> declareTables()))
                .setResourceName(name.value())
                .setClientId(cluster.random.nextLong())
                .setServerId(SERVER_ID)
                .setClaim(DatabaseClaim.newBuilder().setDescription(name.value())));
  }

  private void declareTables() {
    connection
        .getFrame()
        .addDeclares(
            DeclareRequest.newBuilder()
                .setRequestId(connection.allocateRequestId(_ -> pollOrders()))
                .setResourceId(resourceId)
                .setWaitMs(DECLARE_WAIT_MS));
  }

  private void pollOrders() {
    connection
        .getFrame()
        .addPolls(
            PollRequest.newBuilder()
                .setRequestId(connection.allocateRequestId(this::checkLeader))
                .setResourceId(resourceId));
  }

  private void checkLeader(Reply poll) {
    if (poll.getStatus() == Status.OK) {
      long requestId =
          connection.allocateRequestId(_ -> reportBatch(poll.getOrders().getBatchId()));
      connection
          .getFrame()
          .addLeaderChecks(LeaderCheckRequest.newBuilder().setRequestId(requestId));
    }
  }

  private void reportBatch(long batchId) {
    connection
        .getFrame()
        .addOrderReports(
            OrderReport.newBuilder()
                .setResourceId(resourceId)
                .setBatchId(batchId)
                .setApplyTimeUs(1));
    pollOrders();
  }
}
