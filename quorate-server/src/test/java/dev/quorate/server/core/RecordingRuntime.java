package dev.quorate.server.core;

import dev.quorate.server.config.NodeEndpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Records the messages to other nodes and their recipients, in order. Its time is always 0. */
record RecordingRuntime(
    Set<Integer> failingNodeIds, List<Integer> recipientIds, List<PeerMessage> messages)
    implements LoopRuntime {
  RecordingRuntime(Set<Integer> failingNodeIds) {
    this(failingNodeIds, new ArrayList<>(), new ArrayList<>());
  }

  @Override
  public void sendToNode(NodeEndpoint node, PeerMessage message) {
    recipientIds.add(node.id());
    messages.add(message);
  }

  @Override
  public int getSchedulingDelayUs() {
    return 0;
  }

  @Override
  public int getRoundTripUs() {
    return 0;
  }

  @Override
  public boolean isLinkFailing(int nodeId) {
    return failingNodeIds.contains(nodeId);
  }

  @Override
  public void flushPeerMessages() {}

  @Override
  public void sendToLoop(int loopIndex, List<PeerMessage> messages) {}

  @Override
  public void execute(Runnable task) {}

  @Override
  public long getMonotonicTimeMs() {
    return 0;
  }
}
