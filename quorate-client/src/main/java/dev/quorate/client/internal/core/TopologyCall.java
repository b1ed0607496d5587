package dev.quorate.client.internal.core;

import dev.quorate.client.QuorateException;
import dev.quorate.protocol.wire.LeaderCheckRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;

/** Asks a leader for the topology, before a call for a group that the client does not know (G1). */
final class TopologyCall extends Call {
  private final Dispatcher dispatcher;
  private final Call call;

  TopologyCall(Dispatcher dispatcher, Call call, long nowNanos) {
    super(
        dispatcher.getHomeGroupSelector().selectSession(nowNanos).getGroupId(),
        dispatcher.getRequestTimeoutNanos());
    this.dispatcher = dispatcher;
    this.call = call;
  }

  @Override
  boolean isAwaited() {
    return true;
  }

  @Override
  boolean isAwaitedOnClose() {
    return call.isAwaitedOnClose();
  }

  @Override
  void addTo(RequestFrame frame, long requestId, long nowNanos) {
    frame.addFields(RequestBatch.newBuilder().setRequestsTopology(true));
    frame.addRequest(
        RequestBatch.LEADER_CHECKS_FIELD_NUMBER,
        LeaderCheckRequest.newBuilder().setRequestId(requestId).build());
  }

  @Override
  void handleReply(Reply reply) {
    dispatcher.submit(
        new Task() {
          @Override
          public void start(Dispatcher unused, long nowNanos) {
            call.routeToGroup(dispatcher, nowNanos);
          }

          @Override
          public void handleFailure(QuorateException failure) {
            call.handleFailure(failure);
          }
        });
  }

  @Override
  public void handleFailure(QuorateException failure) {
    call.handleFailure(failure);
  }
}
