package dev.quorate.coordinator.leader.phasetwo;

import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.GroupStatistics.DeliveryStatistics;
import dev.quorate.coordinator.format.Conflict;
import dev.quorate.coordinator.format.PhaseTwoDone;
import dev.quorate.coordinator.leader.binding.Attachments;
import dev.quorate.coordinator.leader.binding.DatabaseBinder;
import dev.quorate.coordinator.leader.context.AlertLog;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.phasetwo.PhaseTwoBacklog.Claim;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.ResourceEpochs;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.Reply;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one database's phase two, one batch at a time, to the instances that poll for it. An
 * order leaves the replicated state only when a report about it is logged.
 *
 * <p>Batches stay with an instance while it applies them quickly and completely. Otherwise it moves
 * to the end of the queue of polls, so every instance is tried before any is tried again. One that
 * keeps failing all of its first attempts is passed over for a while.
 */
public final class PhaseTwoDispatcher {

  /** After this time the next instance gets the batch too. The first report ends it. */
  private static final long REPORT_TIMEOUT_MS = Timeouts.OUTAGE_MS;

  /** A slow database gets up to this many timeouts at first, so that it does no work twice. */
  private static final int SLOW_TIMEOUT_FACTOR = 4;

  private final LeaderContext context;
  private final Resource resource;
  private final PhaseTwoBacklog backlog;
  private final FailedClaims failedClaims = new FailedClaims();
  private final WriteAvailability writes = new WriteAvailability();
  private final PhaseTwoWindow window = new PhaseTwoWindow();
  private final PhaseTwoBackoff batchBackoff = new PhaseTwoBackoff();

  /** Keeps orders that stay blocked out of most batches, while other orders succeed (R11). */
  private final PhaseTwoBackoff retryBackoff = new PhaseTwoBackoff();

  private final DrainController drain;
  private final DatabaseBinder binder;
  private final PollQueue polls;
  private final long fencingTerm;
  private long serverId;
  private long nextBatchId = 1;
  private long lastLatencyMs;

  /** An idle database then gets a batch that only reads its checkpoint, which reveals a restore. */
  private long nextInspectionMs;

  /** The next batch waits until blocked deletions are queued again, so that it includes them. */
  private boolean isRequeueUnapplied;

  /** Whether the database has seen this leader's term, and so refuses earlier leaders (R8). */
  private boolean isFenced;

  /** After a failure, empty batches find an instance that reaches the database. */
  private boolean isProbeDue;

  /** The work that is repeated until an instance reports its results. */
  private @Nullable Claim claim;

  private @Nullable SentBatch batch;

  private @Nullable String lastFailure;

  /** A batch that awaits a report from any instance in {@code sendTimesMs}. */
  private static final class SentBatch {
    final OrderBatch.Builder message;
    final @Nullable Claim claim;
    final Map<ClientSession, Long> sendTimesMs = new HashMap<>();
    long deadlineMs;
    boolean isOverdue;

    SentBatch(OrderBatch.Builder message, @Nullable Claim claim) {
      this.message = message;
      this.claim = claim;
    }
  }

  public PhaseTwoDispatcher(LeaderContext context, Resource resource, DatabaseBinder binder) {
    this.context = context;
    this.binder = binder;
    this.fencingTerm =
        ResourceEpochs.addEpoch(
            context.state.getLocations().getEpoch(resource.getId()), context.term);
    this.polls = new PollQueue(context, binder, fencingTerm);
    this.serverId = binder.getServerId();
    this.resource = resource;
    this.backlog = new PhaseTwoBacklog(resource, context.nowMs);
    this.drain = new DrainController(context.nowMs);
  }

  /** Returns how many new transactions the resource may take, or infinity if phase two keeps up. */
  public double getAdmissionRatePerMs() {
    return drain.getAdmissionRatePerMs(context.nowMs);
  }

  /** Follows a branch that {@link #getAdmissionRatePerMs} has delayed or refused. */
  public void recordLimitedBranch() {
    window.prioritizeBacklog(context.nowMs);
  }

  public DeliveryStatistics getStatistics() {
    return new DeliveryStatistics(
        countInstances(),
        context.nowMs - backlog.getOldestArrivalMs(context.nowMs),
        lastFailure,
        writes.findObstacle(countInstances(), context.nowMs));
  }

  public void handlePoll(Request poll) {
    polls.addPoll(poll);
  }

  /** Handles a report, unless another instance has completed its batch. */
  public void handleReport(ClientSession session, OrderReport report) {
    SentBatch sent = batch;
    if (sent == null
        || sent.message.getServerId() != binder.getServerId()
        || sent.message.getBatchId() != report.getBatchId()
        || !(sent.sendTimesMs.remove(session) instanceof Long sendTimeMs)) {
      return;
    }
    if (report.getFencingTerm() != 0) {
      failDelivery(sent, session, "the database has seen term " + report.getFencingTerm());
    } else if (!report.getFailure().isEmpty()) {

      failDelivery(sent, session, AlertLog.truncate(report.getFailure()));
    } else {
      completeBatch(sent, session, report, context.nowMs - sendTimeMs);
    }
  }

  public void handleSessionClosed(ClientSession session) {
    binder.removeSession(session);
    polls.removeSession(session);
    if (batch != null && batch.sendTimesMs.remove(session) != null) {
      failDelivery(batch, session, "the connection closed");
    }
  }

  public void expedite(long transactionId) {
    backlog.orders.expediteOrder(transactionId);
  }

  public void onOrderPending(long transactionId) {
    backlog.orders.addOrder(transactionId, context.nowMs);
    recordArrivals(PhaseTwoWindow.ORDER_COST);
  }

  public void onApplied(PhaseTwoDone result) {
    backlog.onApplied(result);
  }

  public void flush() {
    if (binder.flush() || serverId != binder.getServerId()) {
      followBinding();
    }
    polls.flush();
    recordArrivals(backlog.takeCleanupArrivalCount(context.nowMs));
    if (batch != null && !batch.isOverdue && context.nowMs >= batch.deadlineMs) {
      batch.isOverdue = true;
      recordFailure("an instance", "no report for at least " + REPORT_TIMEOUT_MS + " ms");
    }
    if (polls.getPollCount() > 0 && isDeliveryDue()) {
      deliverBatch(isRetryDue() ? polls.takeRetryPoll() : polls.takePoll());
    }
  }

  private void followBinding() {
    polls.reclassifyPolls();
    if (serverId != binder.getServerId()) {
      serverId = binder.getServerId();
      batch = null;
      isProbeDue = true;
      batchBackoff.recordProgress();
    }
  }

  private int countInstances() {
    return polls.getPollCount() + (batch == null ? 0 : batch.sendTimesMs.size());
  }

  /** What arrives while no instance polls is a backlog, of which a batch takes only a window. */
  private void recordArrivals(long cost) {
    if (countInstances() > 0) {
      window.recordArrivals(cost);
    }
  }

  private boolean isDeliveryDue() {
    long nowMs = context.nowMs;
    if (isRequeueUnapplied || !batchBackoff.hasElapsed(nowMs) || !window.isOpen(nowMs)) {
      return false;
    } else if (batch != null) {
      return batch.isOverdue;
    }
    return isProbeDue
        || !isFenced
        || binder.isCheckpointDue()
        || isInspectionDue()
        || claim != null
        || failedClaims.isClaimDue(nowMs)
        || isBacklogDue();
  }

  private boolean isBacklogDue() {
    return backlog.isBatchDue(
        window.getCostLimit(), retryBackoff.hasElapsed(context.nowMs), context.nowMs);
  }

  private boolean isInspectionDue() {
    return serverId != Attachments.NO_SERVER && context.nowMs >= nextInspectionMs;
  }

  private boolean isRetryDue() {
    if (isProbeDue || binder.isCheckpointDue()) {
      return false;
    }
    return claim != null
        ? claim.retryCount() > 0
        : backlog.orders.hasBlockedOrders() && retryBackoff.hasElapsed(context.nowMs);
  }

  /** This leader may have been replaced. The instance finds that out before it applies (R8). */
  private void deliverBatch(Request poll) {
    if (!binder.hasSession(poll.session())) {
      return;
    }
    SentBatch sent =
        !binder.mayReceiveOrders(poll.session())
            ? null
            : batch != null ? batch : createBatch(poll.session());
    if (sent == null) {
      handlePoll(poll);
      return;
    }
    long slowTimeoutMs =
        batch == null ? SLOW_TIMEOUT_FACTOR * Math.min(lastLatencyMs, REPORT_TIMEOUT_MS) : 0;
    batch = sent;
    sent.sendTimesMs.put(poll.session(), context.nowMs);
    sent.deadlineMs = context.nowMs + Math.max(REPORT_TIMEOUT_MS, slowTimeoutMs);
    sent.isOverdue = false;
    if (sent.claim != null) {

      context.counters.add(Counter.ORDERS_DELIVERED, sent.claim.getOrderCount());
    }
    poll.reply(Reply.newBuilder().setOrders(sent.message));
  }

  /** Returns null if the work that was due has been settled meanwhile. */
  private @Nullable SentBatch createBatch(ClientSession session) {
    boolean isEmpty = isProbeDue || binder.isCheckpointDue();
    boolean isInspection = false;
    if (claim == null) {
      claim = failedClaims.takeDueClaim(isEmpty || isBacklogDue(), context.nowMs);
    }
    if (claim == null && !isEmpty) {
      Claim next =
          backlog.claimWork(
              window.getCostLimit(), retryBackoff.hasElapsed(context.nowMs), context.nowMs);
      if (next.getOrderCount() > 0) {
        window.recordClaim(next.getCost());
        claim = next;
      } else if (isFenced) {
        if (!isInspectionDue()) {
          return null;
        }
        isInspection = true;
      }
    }
    Claim content = isEmpty ? null : claim;
    OrderBatch.Builder message =
        content == null ? OrderBatch.newBuilder() : backlog.encodeClaim(content);
    if (serverId != Attachments.NO_SERVER && !isInspection) {
      addCheckpoints(message, content);
      message.setPosition(session.getPosition());
    }
    return new SentBatch(
        binder.addBinding(message).setBatchId(nextBatchId++).setTerm(fencingTerm), content);
  }

  /** A server without the first has had no deletion. One with the second has every undo. */
  private void addCheckpoints(OrderBatch.Builder message, @Nullable Claim content) {
    boolean hasOrders = content != null && !content.orders().isEmpty();
    if (!hasOrders
        || message.getCleanupTransactionIdsCount() > 0
        || message.getEndedBranchesCount() > 0) {
      message.setNewCheckpoint(binder.issueCheckpoint());
    }
    if (hasOrders) {
      message.setFinalCheckpoint(binder.issueCheckpoint());
    }
  }

  private void completeBatch(
      SentBatch sent, ClientSession session, OrderReport report, long latencyMs) {
    batch = null;
    isFenced = true;
    writes.recordCompletion(report.getWriteRefusal(), context.nowMs);
    nextInspectionMs = context.nowMs + Timeouts.OUTAGE_MS;
    // Otherwise a slow instance would get every probe, and a failing one every repetition.
    boolean precedesRepetition = sent.claim == null && claim != null;
    boolean isPreferred =
        precedesRepetition
            || (report.getBlockedTransactionIdsCount() == 0 && latencyMs <= Timeouts.SILENCE_MS);
    polls.setPreferredSession(isPreferred ? session : null);
    binder.onCheckpointStored(
        Math.max(sent.message.getNewCheckpoint(), sent.message.getFinalCheckpoint()));
    if (sent.claim != null) {
      claim = null;
      failedClaims.recordSuccess();
      lastLatencyMs = latencyMs;
      logResults(sent.claim, session, report, latencyMs);
      return;
    }
    isProbeDue = false;

    if (claim == null && !backlog.orders.hasBlockedOrders()) {
      recordProgress();
    }
  }

  private void logResults(
      Claim reported, ClientSession session, OrderReport report, long latencyMs) {
    long oldestAgeMs = context.nowMs - backlog.getOldestArrivalMs(context.nowMs);
    PhaseTwoBacklog.Completion completion = backlog.completeClaim(reported, report);
    PhaseTwoDone result = completion.command();
    // A client of release 0.3 reports no time.
    long applyTimeUs =
        report.getApplyTimeUs() == 0
            ? TimeUnit.MILLISECONDS.toMicros(latencyMs)
            : Integer.toUnsignedLong(report.getApplyTimeUs());
    window.recordMessageTime(TimeUnit.MILLISECONDS.toMicros(latencyMs) - applyTimeUs);
    // Orders that fail at once cost no more than others, and healthy ones may be behind them.
    int processedCost =
        completion.appliedCost() + (latencyMs <= Timeouts.SILENCE_MS ? completion.failedCost() : 0);
    window.recordReport(reported.isFull(), processedCost, applyTimeUs, context.nowMs);
    drain.recordBatch(
        backlog.isLagging(reported, completion, applyTimeUs, oldestAgeMs),
        backlog.countTransactions(reported),
        backlog.countUnblockedTransactions(),
        latencyMs,
        context.nowMs);
    // Another instance must be able to take these orders at the rate at which they arrive.
    recordArrivals(completion.returnedCost());
    // A late callback settles only by a repetition.
    window.recordArrivals(
        Integer.toUnsignedLong(report.getLateSuccessCount()) * PhaseTwoWindow.ORDER_COST);
    if (report.getLateSuccessCount() != 0
        || countAppliedOrders(reported, report) > completion.succeededRetryCount()) {
      polls.recordAppliedFirstAttempt(session);
    } else if (reported.getFirstAttemptCount() > 0) {
      polls.recordFailedFirstAttempts(session);
    }
    if (reported.retryCount() > 0 && completion.succeededRetryCount() == reported.retryCount()) {
      polls.recordCompleteRetry(session);
    }
    if (completion.succeededRetryCount() > 0) {
      retryBackoff.recordProgress();
    } else if (reported.retryCount() > 0) {
      // The retries may have waited for lock timeouts, so other orders get as much time.
      retryBackoff.recordFailure(countInstances() + 1, context.nowMs + latencyMs);
    }
    if (completion.appliedCost() > 0) {
      recordProgress();
    } else {
      lastFailure = "all " + reported.getOrderCount() + " commands of the batch were blocked";
      // The orders behind a batch that first attempts have filled may be healthy.
      if (!reported.isFull()
          || reported.getFirstAttemptCount() <= reported.retryCount()
          || !backlog.orders.hasNewOrders()) {
        batchBackoff.recordFailure(countInstances() + 1, context.nowMs);
      }
    }
    context.proposals.addDeferrable(result.getSerializedSize()).addPhaseTwoResults(result);
    if (result.getVerification().getRequeuedElementsCount()
            + result.getCleanup().getRequeuedElementsCount()
        > 0) {
      isRequeueUnapplied = true;
      context.proposals.runAfterApply(() -> isRequeueUnapplied = false);
    }
    for (Conflict conflict : result.getConflictsList()) {
      raiseAlert(Counter.UNDO_CONFLICTS, conflict.getTransactionId(), "is parked on a conflict");
    }
    for (long transactionId : report.getMissingRecordTransactionIdsList()) {
      raiseAlert(
          Counter.MISSING_UNDO_RECORDS,
          transactionId,
          "has a prepared branch without an undo record; the database may have lost a commit");
    }
  }

  private static long countAppliedOrders(Claim reported, OrderReport report) {
    if (report.getBlockedTransactionIdsCount() == 0) {
      return reported.orders().size();
    }
    LongSet blockedIds = new LongOpenHashSet(report.getBlockedTransactionIdsList());
    return reported.orders().stream()
        .filter(order -> !blockedIds.contains(order.transactionId()))
        .count();
  }

  private void recordProgress() {
    lastFailure = null;
    batchBackoff.recordProgress();
  }

  private void failDelivery(SentBatch sent, ClientSession session, String cause) {
    recordFailure(session.connection.getName(), cause);
    batchBackoff.recordFailure(countInstances() + 1, context.nowMs);
    sent.isOverdue = true;
    if (sent.sendTimesMs.isEmpty()) {
      drain.recordFailure();
      batch = null;
      isProbeDue = true;
      if (sent.claim != null && failedClaims.recordFailure(sent.claim, context.nowMs)) {
        claim = null;
      }
    }
  }

  private void recordFailure(String instanceName, String cause) {
    context.counters.increment(Counter.ORDER_BATCH_FAILURES);
    if (lastFailure == null) {
      context.alerts.raise(
          context.nowMs,
          "Phase two of %s failed at %s and will be repeated: %s"
              .formatted(resource.getName(), instanceName, cause));
    }
    lastFailure = cause;
    writes.recordFailure(cause, context.nowMs);
    lastLatencyMs = 0;
    polls.setPreferredSession(null);
    polls.clearDemotions();
    window.recordFailure();
  }

  private void raiseAlert(Counter counter, long transactionId, String problem) {
    context.counters.increment(counter);
    context.alerts.raise(
        context.nowMs,
        "Transaction %s in %s %s"
            .formatted(TransactionIds.format(transactionId), resource.getName(), problem));
  }
}
