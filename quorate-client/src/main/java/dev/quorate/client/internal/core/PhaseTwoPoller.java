package dev.quorate.client.internal.core;

import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.internal.participant.FailureDescriptions;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.LeaderCheckRequest;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.PollRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Alternates between one long poll and one batch in a handler, for one resource. */
final class PhaseTwoPoller {
  private static final Logger LOGGER = LoggerFactory.getLogger(PhaseTwoPoller.class);
  private static final long REFUSAL_BACKOFF_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Timeouts.OUTAGE_MS);

  private static final long WRITE_REFUSAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Dispatcher dispatcher;
  private final ResourceRoute resource;

  /** Empty once the poller has stopped, which is final. */
  private final List<PhaseTwoHandler> handlers = new ArrayList<>();

  /** Where the one outstanding call is, or the batch in the handler came from. */
  private GroupSession session;

  private boolean isRefused;
  private String writeRefusal = "";
  private long writeRefusalNanos;

  PhaseTwoPoller(Dispatcher dispatcher, ResourceRoute resource) {
    this.dispatcher = dispatcher;
    this.resource = resource;
    session = dispatcher.getSession(resource.groupId());
  }

  void addHandler(PhaseTwoHandler handler) {
    handlers.add(handler);
    dispatcher.getCommitVisibility().addHandler(resource.name(), handler);
    if (handlers.size() == 1) {
      dispatcher.submit(new PollCall(null, session.getConnectionEpoch()));
    }
  }

  /** Removes {@code handler} and returns whether the poller still runs. */
  boolean removeHandler(PhaseTwoHandler handler) {
    handlers.remove(handler);
    dispatcher.getCommitVisibility().removeHandler(resource.name(), handler);
    if (handlers.isEmpty()) {
      // Only the end of its connection withdraws a poll, and returns a batch to the leader.
      session.removeCalls(call -> call.isLongPoll() && resource.equals(call.getResource()));
      session.getTracker().disconnect();
    }
    return !handlers.isEmpty();
  }

  /** Adds {@code reason} to the next reports. An idle resource has one every second. */
  void recordWriteRefusal(String reason, long nowNanos) {
    writeRefusal = reason;
    writeRefusalNanos = nowNanos;
  }

  private OrderReport addWriteRefusal(OrderReport report, long nowNanos) {
    return writeRefusal.isEmpty() || nowNanos - writeRefusalNanos >= WRITE_REFUSAL_NANOS
        ? report
        : report.toBuilder().setWriteRefusal(writeRefusal).build();
  }

  private void applyOrders(OrderBatch orders) {
    long connectionEpoch = session.getConnectionEpoch();
    session.addUnreportedBatches(1);
    long startNanos = dispatcher.getEnvironment().getTimeNanos();
    // Composing turns anything that the handler throws into a failed stage.
    CompletionStage<PhaseTwoReport> result =
        CompletableFuture.completedFuture(WireConversions.convertOrders(orders))
            .thenCompose(handlers.get(0)::applyBatch);
    result.whenComplete(
        (report, failure) -> {
          OrderReport.Builder wireReport =
              WireConversions.convertReport(report != null ? report : describeFailure(failure))
                  .setResourceId(resource.id())
                  .setBatchId(orders.getBatchId())
                  .setApplyTimeUs(measureElapsedUs(startNanos));
          dispatcher.submit(new PollCall(wireReport.build(), connectionEpoch));
        });
  }

  /** Rounds up, because 0 means that the time was not measured. */
  private int measureElapsedUs(long startNanos) {
    long elapsedNanos = dispatcher.getEnvironment().getTimeNanos() - startNanos;
    return (int) Math.min(TimeUnit.NANOSECONDS.toMicros(elapsedNanos) + 1, Integer.MAX_VALUE);
  }

  private PhaseTwoReport describeFailure(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    LOGGER.warn("The phase-two handler of {} failed", resource.name(), cause);
    return new PhaseTwoReport.Failed(
        cause == null
            ? "The handler returned a null report"
            : FailureDescriptions.describeFailure(cause));
  }

  /** A poll, with the report of the previous batch. */
  private class PollCall extends Call {
    private final @Nullable OrderReport report;
    private final long reportEpoch;

    PollCall(@Nullable OrderReport report, long reportEpoch) {
      super(resource.groupId(), NO_TIMEOUT);
      this.report = report;
      this.reportEpoch = reportEpoch;
    }

    @Override
    void routeToGroup(Dispatcher dispatcher, long nowNanos) {
      if (report != null) {
        session.addUnreportedBatches(-1);
      }
      if (!handlers.isEmpty()) {
        session.submit(this, nowNanos);
      }
    }

    @Override
    void repeatInSession(GroupSession owner, long nowNanos) {
      session = owner;
      new PollCall(null, owner.getConnectionEpoch()).start(dispatcher, nowNanos);
    }

    @Override
    ResourceRoute getResource() {
      return resource;
    }

    @Override
    boolean isLongPoll() {
      return true;
    }

    @Override
    void addTo(RequestFrame frame, long requestId, long nowNanos) {
      // On another connection, the batch id could name a batch that was not applied.
      if (report != null && reportEpoch == session.getConnectionEpoch()) {
        frame.addRequest(
            RequestBatch.ORDER_REPORTS_FIELD_NUMBER, addWriteRefusal(report, nowNanos));
      }
      frame.addRequest(
          RequestBatch.POLLS_FIELD_NUMBER,
          PollRequest.newBuilder().setRequestId(requestId).setResourceId(resource.id()).build());
    }

    @Override
    void handleReply(Reply reply) {
      if (reply.hasOrders()) {
        isRefused = false;
        dispatcher.submit(new LeaderCheckCall(reply.getOrders()));
        return;
      }
      if (!isRefused) {
        isRefused = true;
        LOGGER.warn(
            "{}; it is repeated every second",
            WireConversions.convertRefusal("The poll for " + resource.name(), reply).getMessage());
      }
      dispatcher
          .getEnvironment()
          .schedule(
              REFUSAL_BACKOFF_NANOS, () -> dispatcher.submit(new PollCall(null, reportEpoch)));
    }
  }

  /**
   * Applies a batch once its sender has proved that it still led when the batch arrived (R8). A
   * closed connection returns its batch to the leader, so on a later one this is a plain poll.
   */
  private final class LeaderCheckCall extends PollCall {
    private final OrderBatch orders;
    private final long ordersEpoch = session.getConnectionEpoch();

    LeaderCheckCall(OrderBatch orders) {
      super(null, session.getConnectionEpoch());
      this.orders = orders;
    }

    @Override
    void addTo(RequestFrame frame, long requestId, long nowNanos) {
      if (ordersEpoch == session.getConnectionEpoch()) {
        frame.addRequest(
            RequestBatch.LEADER_CHECKS_FIELD_NUMBER,
            LeaderCheckRequest.newBuilder().setRequestId(requestId).build());
      } else {
        super.addTo(frame, requestId, nowNanos);
      }
    }

    @Override
    void handleReply(Reply reply) {
      if (ordersEpoch == session.getConnectionEpoch() && reply.getStatus() == Status.OK) {
        applyOrders(orders);
      } else {
        super.handleReply(reply);
      }
    }
  }
}
