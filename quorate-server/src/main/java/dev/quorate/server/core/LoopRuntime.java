package dev.quorate.server.core;

import dev.quorate.protocol.Batching;
import dev.quorate.server.config.NodeEndpoint;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The event loop under a {@link LoopCore}. No method blocks or calls back before it returns. Only
 * {@link #execute} is called from other threads; it runs a task as input of a later turn.
 */
public interface LoopRuntime extends Executor {
  /** Returns a clock that never decreases and that advances while the process is paused. */
  long getMonotonicTimeMs();

  /** Returns the Unix time, which may be wrong. */
  default long getWallTimeMs() {
    return System.currentTimeMillis();
  }

  /** Delivers {@code message} to {@link LoopCore#handleMessage} on any loop of a peer, or not. */
  void sendToNode(NodeEndpoint node, PeerMessage message);

  /** Writes the messages given to {@link #sendToNode} now, instead of at the end of the turn. */
  void flushPeerMessages();

  /** Counts requests whose callers wait, from which a node derives its load level. */
  default void recordAwaitedRequests(int requestCount) {}

  /** Returns the thread's {@link Batching#computeBatchLevel batch level}. */
  default int getBatchLevel() {
    return 0;
  }

  /** Returns the recent round trip to the nearest peer, or 0 if none is connected. */
  int getRoundTripUs();

  /** Returns how late an idle thread of this node has recently woken up, on average. */
  int getSchedulingDelayUs();

  /** Returns whether recent messages from this loop to {@code nodeId} seem to be lost. */
  boolean isLinkFailing(int nodeId);

  /** Returns the processes that this node refuses, because another one has their node id. */
  default List<DuplicateNode> listDuplicateNodes() {
    return List.of();
  }

  /**
   * Delivers {@code messages} to {@link LoopCore#handleMessage} on a loop of this node, which may
   * be this one. They may be dropped if that loop has fallen far behind.
   */
  void sendToLoop(int loopIndex, List<PeerMessage> messages);
}
