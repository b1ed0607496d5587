package dev.quorate.client.internal.core;

import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.Reply;
import org.jspecify.annotations.Nullable;

/**
 * A request and the handling of its reply. A {@link GroupSession} sends it on every new leader
 * connection until it is answered or its deadline passes.
 */
abstract class Call implements Task {
  static final long NO_TIMEOUT = Long.MAX_VALUE;

  private final int groupId;
  private final long timeoutNanos;
  private long startNanos;
  private long requestId;
  private long firstArrivalIndex;

  Call(int groupId, long timeoutNanos) {
    this.groupId = groupId;
    this.timeoutNanos = timeoutNanos;
  }

  @Override
  public final void start(Dispatcher dispatcher, long nowNanos) {
    startNanos = nowNanos;
    int highestGroupId = getHighestGroupId();
    if (highestGroupId >= dispatcher.getGroupCount() && highestGroupId < Limits.MAX_GROUP_COUNT) {
      new TopologyCall(dispatcher, this, nowNanos).start(dispatcher, nowNanos);
    } else {
      routeToGroup(dispatcher, nowNanos);
    }
  }

  void routeToGroup(Dispatcher dispatcher, long nowNanos) {
    dispatcher.getSession(groupId).submit(this, nowNanos);
  }

  /** Returns the highest id of a group that the call needs, and the client may not know yet. */
  int getHighestGroupId() {
    return groupId;
  }

  abstract void addTo(RequestFrame frame, long requestId, long nowNanos);

  abstract void handleReply(Reply reply);

  /** Returns the resource that the connection must attach before it sends this call. */
  @Nullable ResourceRoute getResource() {
    return null;
  }

  /** Returns the resource whose owner must get this call. */
  @Nullable ResourceRoute getRoutedResource() {
    return getResource();
  }

  /** Returns true if the call takes over its own repetition, after the reply MOVED. */
  boolean tryHandleMove() {
    return false;
  }

  /** Sends the call again, with its original deadline, after the reply MOVED. */
  void repeatInSession(GroupSession owner, long nowNanos) {
    owner.submit(this, nowNanos);
  }

  /** Returns the transaction that the call belongs to, or 0. */
  long getTransactionId() {
    return 0;
  }

  /** Returns whether a caller waits for the reply. The other replies share a later frame. */
  boolean isAwaited() {
    return false;
  }

  /** Returns whether nothing waits for the call to arrive, so that it needs no frame of its own. */
  boolean isDeferrable() {
    return false;
  }

  /** Returns whether the leader may leave the call unanswered indefinitely. */
  boolean isLongPoll() {
    return false;
  }

  /** Returns whether the call is exempt from the limit on pending requests. */
  boolean isAlwaysAdmitted() {
    return timeoutNanos == NO_TIMEOUT;
  }

  /** Returns whether a closing client waits for the reply. */
  boolean isAwaitedOnClose() {
    return false;
  }

  /** Returns the id under which the call was last sent. */
  final long getRequestId() {
    return requestId;
  }

  final void setRequestId(long requestId) {
    this.requestId = requestId;
  }

  /** Returns the log index at which the call started to wait for dependencies, or 0 (V6). */
  final long getFirstArrivalIndex() {
    return firstArrivalIndex;
  }

  final void setFirstArrivalIndex(long firstArrivalIndex) {
    this.firstArrivalIndex = firstArrivalIndex;
  }

  final long getStartNanos() {
    return startNanos;
  }

  final long getDeadlineNanos() {
    return timeoutNanos == NO_TIMEOUT ? NO_TIMEOUT : startNanos + timeoutNanos;
  }
}
