package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.format.Conflict;
import dev.quorate.coordinator.format.PhaseTwoDone;
import dev.quorate.coordinator.leader.PhaseTwoBacklog.Claim;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Hands one database's phase two to the instances that poll for it. An order leaves the replicated
 * state only when a report about it is logged, so a batch is repeated until some instance applies
 * it.
 */
final class PhaseTwoDispatcher {
  private static final int MAX_POLL_COUNT = 10_000;

  /** After a slower batch the next instance is tried, since the cause may not be the database. */
  private static final long MAX_PREFERRED_LATENCY_MS = 250;

  private final LeaderContext context;
  private final Resource resource;
  private final PhaseTwoBacklog backlog;
  private final PhaseTwoPacer pacer;
  private final ArrayDeque<Request> polls = new ArrayDeque<>();
  private final List<SentBatch> inFlight = new ArrayList<>();
  private long nextBatchId = 1;
  private boolean isAwaitingQuorum;

  /** Whether the database has seen this leader's term, and so refuses earlier leaders (R8). */
  private boolean isFenced;

  /** Batches stay with an instance that works, so a broken one delays few of them. */
  private @Nullable ClientSession preferredSession;

  private @Nullable String lastFailure;

  private record SentBatch(
      long id, ClientSession session, Claim claim, boolean isFull, long sentMs, long deadlineMs) {}

  PhaseTwoDispatcher(LeaderContext context, Resource resource) {
    this.context = context;
    this.resource = resource;
    this.backlog = new PhaseTwoBacklog(resource);
    this.pacer = new PhaseTwoPacer(context.random);
  }

  int getInstanceCount() {
    return polls.size() + inFlight.size() + (isAwaitingQuorum ? 1 : 0);
  }

  @Nullable String getLastFailure() {
    return lastFailure;
  }

  void handlePoll(Request poll) {
    if (polls.size() >= MAX_POLL_COUNT) {
      poll.refuse(Status.LIMIT_EXCEEDED, "A resource has at most " + MAX_POLL_COUNT + " instances");
    } else if (poll.session().equals(preferredSession)) {
      polls.addFirst(poll);
    } else {
      polls.addLast(poll);
    }
  }

  /** Handles a report. One for a batch that has timed out is ignored, as the batch is repeated. */
  void handleReport(ClientSession session, OrderReport report) {
    SentBatch batch =
        removeBatch(sent -> sent.id() == report.getBatchId() && sent.session().equals(session));
    if (batch == null) {
      return;
    }
    if (report.getFencingTerm() != 0) {
      pacer.recordFailure(context.nowMs);
      fail(batch, "the database has seen term " + report.getFencingTerm());
    } else if (!report.getFailure().isEmpty()) {
      pacer.recordFailure(context.nowMs);
      fail(batch, AlertLog.truncate(report.getFailure()));
    } else {
      complete(batch, report);
    }
  }

  void handleSessionClosed(ClientSession session) {
    polls.removeIf(poll -> poll.session().equals(session));
    while (removeBatch(sent -> sent.session().equals(session)) instanceof SentBatch batch) {
      pacer.recordFailure(context.nowMs);
      fail(batch, "the connection closed");
    }
  }

  void expedite(long transactionId) {
    backlog.orders.expedite(transactionId);
  }

  void onOrderPending(long transactionId, boolean isFirstDelivery) {
    backlog.orders.add(transactionId, isFirstDelivery);
    pacer.recordArrivals(PhaseTwoPacer.ORDER_COST);
  }

  void onApplied(PhaseTwoDone result) {
    backlog.onApplied(result);
  }

  void flush() {
    if (!inFlight.isEmpty()
        && removeBatch(sent -> sent.deadlineMs() <= context.nowMs) instanceof SentBatch batch) {
      pacer.recordTimeout(context.nowMs);
      fail(batch, "no report within " + (context.nowMs - batch.sentMs()) + " ms");
    }
    pacer.recordArrivals(backlog.takeCleanupArrivalCount());
    if (!isAwaitingQuorum
        && !polls.isEmpty()
        && pacer.maySend(inFlight.size(), context.nowMs)
        && (isFenceDue() || backlog.isBatchDue(pacer.getBatchLimit(), context.nowMs))) {
      // A quorum confirms this leader after the poll arrived and just before the orders leave (R8).
      Request poll = polls.remove();
      isAwaitingQuorum = true;
      context.runtime.runAfterReadBarrier(() -> send(poll));
    }
  }

  private boolean isFenceDue() {
    return !isFenced && inFlight.isEmpty();
  }

  private void send(Request poll) {
    isAwaitingQuorum = false;
    if (poll.session().isClosed()) {
      return;
    }
    context.updateTime();
    int costLimit = pacer.getBatchLimit();
    Claim claim = backlog.claim(costLimit, context.nowMs);
    if (claim.getOrderCount() == 0 && !isFenceDue()) {
      polls.addFirst(poll);
      return;
    }
    SentBatch batch =
        new SentBatch(
            nextBatchId++,
            poll.session(),
            claim,
            PhaseTwoBacklog.isFull(claim, costLimit),
            context.nowMs,
            context.nowMs + pacer.getTimeoutMs());
    inFlight.add(batch);
    pacer.recordSend(claim.getCost());
    context.counters.add(Counter.ORDERS_DELIVERED, claim.getOrderCount());
    poll.reply(
        Reply.newBuilder()
            .setOrders(backlog.encode(claim).setBatchId(batch.id()).setTerm(context.term)));
  }

  private void complete(SentBatch batch, OrderReport report) {
    isFenced = true;
    lastFailure = null;
    long latencyMs = context.nowMs - batch.sentMs();
    preferredSession = latencyMs <= MAX_PREFERRED_LATENCY_MS ? batch.session() : null;
    pacer.recordSuccess(batch.isFull(), latencyMs, context.nowMs);
    if (batch.claim().getOrderCount() == 0) {
      return;
    }
    PhaseTwoDone result = backlog.complete(batch.claim(), report, context.nowMs);
    context.proposals.add(result.getSerializedSize()).addPhaseTwoResults(result);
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

  private void fail(SentBatch batch, String cause) {
    context.counters.increment(Counter.ORDER_BATCH_FAILURES);
    if (lastFailure == null) {
      context.alerts.raise(
          context.nowMs,
          "Phase two of %s failed at %s and will be repeated: %s"
              .formatted(resource.getName(), batch.session().connection.getName(), cause));
    }
    lastFailure = cause;
    preferredSession = null;
    backlog.repeat(batch.claim());
  }

  private void raiseAlert(Counter counter, long transactionId, String problem) {
    context.counters.increment(counter);
    context.alerts.raise(
        context.nowMs,
        "Transaction %s in %s %s"
            .formatted(TransactionIds.format(transactionId), resource.getName(), problem));
  }

  private @Nullable SentBatch removeBatch(Predicate<SentBatch> condition) {
    for (int index = 0; index < inFlight.size(); index++) {
      if (condition.test(inFlight.get(index))) {
        return inFlight.remove(index);
      }
    }
    return null;
  }
}
