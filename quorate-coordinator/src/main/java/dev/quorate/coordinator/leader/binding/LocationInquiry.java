package dev.quorate.coordinator.leader.binding;

import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.Timeouts;
import java.util.BitSet;

/**
 * Asks the other groups whether a resource has left this one in entries that a forced recovery has
 * lost. Its database shows that only once the new owner has applied a batch there (G6).
 */
final class LocationInquiry {
  /** A group that is down for longer must not keep the recovered one from serving. */
  static final long TIMEOUT_MS = 5_000;

  private final LeaderContext context;
  private final ResourceName name;
  private final BitSet unansweredGroupIds = new BitSet();
  private final long deadlineMs;
  private long retransmitMs;
  private boolean hasLaterEpoch;

  LocationInquiry(LeaderContext context, ResourceName name) {
    this.context = context;
    this.name = name;
    deadlineMs = context.nowMs + TIMEOUT_MS;
    unansweredGroupIds.set(0, context.groupCount);
    unansweredGroupIds.clear(context.groupId);
  }

  boolean hasLaterEpoch() {
    return hasLaterEpoch;
  }

  /** Returns whether the inquiry has ended, and otherwise repeats the unanswered queries. */
  boolean tryFinish() {
    if (unansweredGroupIds.isEmpty() || context.nowMs >= deadlineMs) {
      return true;
    } else if (context.nowMs >= retransmitMs) {
      retransmitMs = context.nowMs + Timeouts.PROBE_MS;
      unansweredGroupIds.stream()
          .forEach(id -> context.channels.get(id).getMessage().addLocationQueries(name.value()));
    }
    return false;
  }

  void handleAnswer(int groupId, int epoch) {
    unansweredGroupIds.clear(groupId);
    hasLaterEpoch |= epoch > context.state.getLocations().getEpoch(name.computeId());
  }
}
