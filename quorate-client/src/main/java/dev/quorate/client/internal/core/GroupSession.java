package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.protocol.Batching;
import dev.quorate.protocol.ResourceEpochs;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.ArrivalIndex;
import dev.quorate.protocol.wire.AttachRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls to one group. It batches them into frames as its {@link FramePacer} allows,
 * repeats them after a change of connection and expires them.
 */
final class GroupSession implements LeaderTracker.Listener {
  private static final int TARGET_FRAME_BYTES = 256 << 10;
  private static final long PING_INTERVAL_NANOS = MILLISECONDS.toNanos(Timeouts.PROBE_MS);
  private static final long POLL_PING_INTERVAL_NANOS = MILLISECONDS.toNanos(Timeouts.FAILOVER_MS);
  private static final long MAX_REPLY_DELAY_NANOS = MILLISECONDS.toNanos(Timeouts.OUTAGE_MS);
  private static final long IDLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(Timeouts.IDLE_MS);

  private final int groupId;
  private final ClientEnvironment environment;
  private final ClusterView view;
  private final LeaderTracker tracker;
  private final Consumer<GroupSession> flushScheduler;
  private final int maxPendingCount;
  private final QueueDelayGauge queueDelay;
  private final BranchWindow branchWindow;
  private final long maxBatchDelayNanos;

  /** The calls that wait for an available leader. */
  private final ArrayDeque<Call> unsentCalls = new ArrayDeque<>();

  /** Includes the calls in {@link #frame}, which is empty unless a leader is connected. */
  private final SentCalls sentCalls = new SentCalls();

  private final RequestFrame frame = new RequestFrame();

  /** The request id of each resource's attach on this connection, and the refusals by that id. */
  private final Long2LongMap attachIdsByResourceId = new Long2LongOpenHashMap();

  private final Map<Long, Reply> attachRefusals = new HashMap<>();

  private final MoveFollower moveFollower;
  private final long clientId;
  private long connectionEpoch;
  private long earliestDeadlineNanos = Call.NO_TIMEOUT;
  private FramePacer pacer;
  private List<Long> urgentTransactionIds = List.of();
  private @Nullable Runnable holdTimerCanceller;
  private long lastUseNanos;
  private long lastAcknowledgementNanos;
  private int unreportedBatchCount;
  private long leaderQueueDelayMs;
  private boolean isFlushScheduled;
  private boolean isAcknowledgementInFlight;

  /** {@code flushScheduler} must call {@link #flush} at the end of the event loop's turn. */
  GroupSession(
      int groupId,
      ClientConfig config,
      ClientEnvironment environment,
      ClusterView view,
      QueueDelayGauge queueDelay,
      MoveFollower moveFollower,
      Consumer<GroupSession> flushScheduler) {
    this.moveFollower = moveFollower;
    this.groupId = groupId;
    this.environment = environment;
    clientId = environment.nextRandomLong();
    this.view = view;
    this.flushScheduler = flushScheduler;
    maxPendingCount = config.maxPendingRequests();
    maxBatchDelayNanos = config.maxBatchDelay().toNanos();
    pacer = new FramePacer(maxBatchDelayNanos);
    lastUseNanos = environment.getTimeNanos();
    this.queueDelay = queueDelay;
    branchWindow = new BranchWindow(this, lastUseNanos);
    tracker = new LeaderTracker(groupId, config, environment, view, this);
  }

  int getGroupId() {
    return groupId;
  }

  BranchWindow getBranchWindow() {
    return branchWindow;
  }

  LeaderTracker getTracker() {
    return tracker;
  }

  /** Returns a number that changes whenever the leader connection ends. */
  long getConnectionEpoch() {
    return connectionEpoch;
  }

  AttachRequest.Builder createAttach(ResourceRoute resource, long requestId) {
    return AttachRequest.newBuilder()
        .setRequestId(requestId)
        .setResourceName(resource.name().value())
        .setClientId(clientId)
        .setConnectionEpoch(connectionEpoch)
        .setDeclarationsVersion(view.getDeclarations(resource.id()).version())
        .setEpoch(resource.view().owner.getEpoch())
        .setStoredEpoch(ResourceEpochs.getEpoch(resource.view().storedTerm))
        .setServerId(resource.view().serverId);
  }

  /** A report is valid only on its batch's connection, which is therefore not idle meanwhile. */
  void addUnreportedBatches(int batchCount) {
    unreportedBatchCount += batchCount;
  }

  /** Tells the leader with the next frame that the initiator knows the outcome (R9). */
  void acknowledgeOutcome(long transactionId) {
    frame.addFields(RequestBatch.newBuilder().addAcknowledgedTransactionIds(transactionId));
    lastAcknowledgementNanos = environment.getTimeNanos();
  }

  /**
   * Sends the acknowledgements of a closing client. Returns false until the leader has responded or
   * is suspected, because a node drops the queued frames of a closed connection.
   */
  boolean flushAcknowledgements(long nowNanos) {
    if (hasSendableAcknowledgements()) {
      sendFrame(nowNanos);
      tracker.sendPing();
      isAcknowledgementInFlight = true;
    }
    return !isAcknowledgementInFlight || !tracker.isAvailable();
  }

  /** Returns whether the frame has acknowledgements, and no request that would cause its send. */
  private boolean hasSendableAcknowledgements() {
    return frame.getRequestCount() == 0 && frame.getSizeBytes() > 0 && tracker.isAvailable();
  }

  int getPendingCount() {
    return unsentCalls.size() + sentCalls.getCallCount();
  }

  /**
   * Queues {@code call}, or fails it if the session is full. Votes and polls have no deadline and
   * are always accepted: each vote follows an acquire that was, which bounds their number.
   */
  void submit(Call call, long nowNanos) {
    long deadlineNanos = call.getDeadlineNanos();
    if (!call.isAlwaysAdmitted() && getPendingCount() >= maxPendingCount) {
      call.handleFailure(
          new QuorateException(
              ErrorCode.OVERLOADED,
              "Group " + groupId + " has maxPendingRequests = " + maxPendingCount + " unanswered"));
      return;
    }
    if (unsentCalls.isEmpty() && tracker.isAvailable()) {
      addToFrame(call, nowNanos);
    } else {
      unsentCalls.add(call);
    }
    earliestDeadlineNanos = Math.min(earliestDeadlineNanos, deadlineNanos);
    lastUseNanos = nowNanos;
    scheduleFlush();
  }

  boolean hasCall(Predicate<Call> predicate) {
    return sentCalls.hasCall(predicate) || unsentCalls.stream().anyMatch(predicate);
  }

  /** Removes {@code call} if it is unanswered. A later reply to it is ignored. */
  void removeCall(Call call) {
    if (call.equals(sentCalls.findCall(call.getRequestId()))) {
      sentCalls.removeCall(call.getRequestId());
    } else {
      unsentCalls.remove(call);
    }
  }

  /** Removes and returns the matching calls, oldest first. Later replies to them are ignored. */
  List<Call> removeCalls(Predicate<Call> predicate) {
    List<Call> removedCalls = sentCalls.removeCalls(predicate);
    unsentCalls.removeIf(call -> predicate.test(call) && removedCalls.add(call));
    return removedCalls;
  }

  void flush(long nowNanos) {
    isFlushScheduled = false;
    if (tracker.isAvailable()) {
      while (!unsentCalls.isEmpty()) {
        addToFrame(unsentCalls.remove(), nowNanos);
      }
    } else if (!unsentCalls.isEmpty()) {
      // Writing to a suspected leader would grow the socket's queue without a bound.
      tracker.searchForLeader(nowNanos);
    }
    if (frame.getRequestCount() == 0) {
      return;
    }
    long releaseNanos = pacer.computeReleaseNanos(nowNanos);
    if (nowNanos < releaseNanos) {
      scheduleHoldTimer(releaseNanos, nowNanos);
    } else {
      sendFrame(nowNanos);
    }
  }

  /** Returns whether this session has no leader connection and needs none. */
  boolean isIdle() {
    return getPendingCount() == 0 && !tracker.isAvailable();
  }

  void tick(long nowNanos) {
    tracker.tick(nowNanos);
    if (hasSendableAcknowledgements()
        && nowNanos - lastAcknowledgementNanos >= POLL_PING_INTERVAL_NANOS) {
      sendFrame(nowNanos);
    }
    sentCalls.shrinkSlots();
    branchWindow.serveCalls(nowNanos);
    if (nowNanos >= earliestDeadlineNanos) {
      expireCalls(nowNanos);
    }
    if (getPendingCount() > 0) {
      lastUseNanos = nowNanos;
      pingIfSilent(nowNanos);
      if (pacer.measureReplyDelayNanos(nowNanos) >= MAX_REPLY_DELAY_NANOS
          && hasCall(Call::isAwaited)) {
        tracker.searchForSuccessor(nowNanos);
      }
      tracker.searchForLeader(nowNanos);
    } else if (unreportedBatchCount == 0 && nowNanos - lastUseNanos >= IDLE_TIMEOUT_NANOS) {
      lastUseNanos = nowNanos;
      tracker.disconnect();
    }
  }

  /** Pings the leader, whose replies to votes get no frame of their own. */
  void requestDeferredReplies() {
    if (tracker.isAvailable()) {
      tracker.sendPing();
    }
  }

  QuorateException createTimeoutFailure(Call call, long nowNanos) {
    long elapsedMs = (nowNanos - call.getStartNanos()) / MILLISECONDS.toNanos(1);
    return new QuorateException(
        ErrorCode.UNAVAILABLE,
        "Group " + groupId + " did not answer in " + elapsedMs + " ms: " + tracker.describeState());
  }

  @Override
  public void handleDisconnected() {
    connectionEpoch++;
    attachIdsByResourceId.clear();
    attachRefusals.clear();
    frame.clear();
    pacer = new FramePacer(maxBatchDelayNanos);
    unsentCalls.addAll(removeCalls(call -> true));
    scheduleFlush();
  }

  @Override
  public void handleReplies(ReplyBatch replies) {
    // A caller that repeats a stale read must find the position that covers the undo.
    if (replies.hasPosition()) {
      view.setAppliedIndex(groupId, replies.getPosition().getIndex());
    }
    view.raiseFormatVersion(replies.getClusterFormatVersion());
    if (replies.hasTopology()) {
      view.updateTopology(replies.getTopology());
    }
    view.updateResources(replies);
    isAcknowledgementInFlight = false;
    leaderQueueDelayMs = replies.getQueueDelayMs();
    branchWindow.setSlowLogLatencyMs(replies.getSlowLogLatencyMs());
    pacer.setBatchLevel(replies.hasBatchLevel() ? replies.getBatchLevel() : Batching.FULL_LEVEL);
    urgentTransactionIds = replies.getUrgentTransactionIdsList();
    long nowNanos = environment.getTimeNanos();
    for (int index = 0; index < replies.getSucceededRequestIdsCount(); index++) {
      completeCall(replies.getSucceededRequestIds(index), Reply.getDefaultInstance(), nowNanos);
    }
    for (int index = 0; index < replies.getRepliesCount(); index++) {
      Reply reply = replies.getReplies(index);
      completeCall(reply.getRequestId(), reply, nowNanos);
    }
    replies.getArrivalIndexesList().forEach(this::recordArrivalIndex);
    replies.getWaitingRequestIdsList().forEach(pacer::recordWait);
    scheduleFlush();
  }

  private void recordArrivalIndex(ArrivalIndex arrival) {
    Call call = sentCalls.findCall(arrival.getRequestId());
    if (call != null) {
      call.setFirstArrivalIndex(arrival.getIndex());
    }
  }

  private void pingIfSilent(long nowNanos) {
    long silenceNanos = tracker.measureSilenceNanos(nowNanos);
    if (silenceNanos >= POLL_PING_INTERVAL_NANOS
        || (silenceNanos >= PING_INTERVAL_NANOS && hasCall(Call::isAwaited))) {
      tracker.sendPing();
    }
  }

  private void completeCall(long requestId, Reply reply, long nowNanos) {
    Call call = sentCalls.removeCall(requestId);
    if (call != null) {
      if (call.isAwaited()) {
        pacer.recordReply(requestId, nowNanos);
      }
      if (reply.getStatus() == Status.MOVED && call.getRoutedResource() != null) {
        moveFollower.handleMove(call, groupId, reply);
      } else {
        call.handleReply(findCause(call, reply));
      }
    } else if (reply.getStatus() == Status.MOVED) {
      attachIdsByResourceId.values().rem(requestId);
    } else if (reply.getStatus() == Status.OK) {
      attachRefusals.remove(requestId);
    } else if (attachIdsByResourceId.containsValue(requestId)) {
      attachRefusals.put(requestId, reply);
    }
  }

  /** After a refused attach, the leader refuses the resource's calls only as not attached. */
  private Reply findCause(Call call, Reply reply) {
    ResourceRoute resource = attachRefusals.isEmpty() ? null : call.getResource();
    return resource == null
        ? reply
        : attachRefusals.getOrDefault(attachIdsByResourceId.get(resource.id()), reply);
  }

  private void addToFrame(Call call, long nowNanos) {
    ResourceRoute resource = call.getResource();
    // A refused poll is repeated every second, and its attach with it.
    Reply refusal =
        resource != null && call.isLongPoll()
            ? attachRefusals.remove(attachIdsByResourceId.get(resource.id()))
            : null;
    if (resource != null
        && (refusal != null || !attachIdsByResourceId.containsKey(resource.id()))) {
      long attachId = sentCalls.allocateRequestId();
      if (refusal != null) {
        attachRefusals.put(attachId, refusal);
      }
      attachIdsByResourceId.put(resource.id(), attachId);
      frame.addRequest(
          RequestBatch.ATTACHES_FIELD_NUMBER, createAttach(resource, attachId).build());
    }
    call.addTo(frame, sentCalls.addCall(call), nowNanos);
    if (!call.isDeferrable()) {
      pacer.recordRequiredRequest();
    }
    if (call.isAwaited()) {
      pacer.recordAwaitedRequest(call.getRequestId());
    }
    if (!urgentTransactionIds.isEmpty() && urgentTransactionIds.contains(call.getTransactionId())) {
      pacer.markUrgent();
    }
    if (frame.getSizeBytes() >= TARGET_FRAME_BYTES) {
      sendFrame(nowNanos);
    }
  }

  private void sendFrame(long nowNanos) {
    pacer.recordSend(nowNanos);
    if (holdTimerCanceller != null) {
      holdTimerCanceller.run();
      holdTimerCanceller = null;
    }
    int queueDelayMs = queueDelay.getDelayMs(nowNanos);
    branchWindow.recordQueueDelay(
        queueDelayMs, leaderQueueDelayMs, frame.getRequestCount(), nowNanos);
    tracker.send(frame.takeContent(queueDelayMs));
  }

  private void expireCalls(long nowNanos) {
    earliestDeadlineNanos = Call.NO_TIMEOUT;
    List<Call> expiredCalls =
        removeCalls(
            call -> {
              if (call.getDeadlineNanos() <= nowNanos) {
                return true;
              }
              earliestDeadlineNanos = Math.min(earliestDeadlineNanos, call.getDeadlineNanos());
              return false;
            });
    expiredCalls.forEach(call -> call.handleFailure(createTimeoutFailure(call, nowNanos)));
  }

  private void scheduleFlush() {
    boolean isFlushNeeded = !unsentCalls.isEmpty() || frame.getRequestCount() > 0;
    if (isFlushNeeded && !isFlushScheduled) {
      isFlushScheduled = true;
      flushScheduler.accept(this);
    }
  }

  private void scheduleHoldTimer(long dueNanos, long nowNanos) {
    if (holdTimerCanceller == null) {
      holdTimerCanceller =
          environment.scheduleCancellable(
              dueNanos - nowNanos,
              () -> {
                holdTimerCanceller = null;
                scheduleFlush();
              });
    }
  }
}
