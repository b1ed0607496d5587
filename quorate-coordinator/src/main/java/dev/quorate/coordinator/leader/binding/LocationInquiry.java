package dev.quorate.coordinator.leader.binding;

import dev.quorate.coordinator.format.ResourceLocation;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.protocol.Timeouts;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Asks the other groups whether a resource has left this one in entries that a forced recovery has
 * lost. Its database shows that only once the new owner has applied a batch there (G6). Any group
 * can be that owner, so the inquiry needs the answers of all.
 */
public final class LocationInquiry {
  /** After this time, the unanswered groups are reported to the instances and the operator. */
  private static final long REPORT_DELAY_MS = 5_000;

  private final LeaderContext context;
  private final long resourceId;
  private final BitSet unansweredGroupIds = new BitSet();
  private final long reportTimeMs;
  private int askedGroupCount;
  private long retransmitMs;
  private int latestEpoch;
  private int redirectGroupId;

  public LocationInquiry(LeaderContext context, long resourceId) {
    this.context = context;
    this.resourceId = resourceId;
    reportTimeMs = context.nowMs + REPORT_DELAY_MS;
    addUnaskedGroups();
  }

  /** A node that was restored from a backup learns of later groups only from its peers. */
  private void addUnaskedGroups() {
    unansweredGroupIds.set(askedGroupCount, context.groupCount);
    unansweredGroupIds.clear(context.groupId);
    askedGroupCount = context.groupCount;
  }

  public boolean hasLaterEpoch() {
    return latestEpoch > context.state.getLocations().getEpoch(resourceId);
  }

  /**
   * Returns the group that has answered with the highest epoch, because the owner that it names may
   * not have installed the resource yet. If that owner is this group, the result is this group.
   */
  public int getRedirectGroupId() {
    return redirectGroupId;
  }

  public boolean isOverdue() {
    return context.nowMs >= reportTimeMs;
  }

  /** Returns why the inquiry cannot finish without an operator, or null. */
  @Nullable String findObstacle() {
    if (hasLaterEpoch()) {
      return DatabaseBinder.describeLostMove(context.groupId);
    }
    return unansweredGroupIds.isEmpty() || !isOverdue()
        ? null
        : "Group %d was recovered by force, and the groups %s have not answered whether they own the resource; start or recover them"
            .formatted(context.groupId, unansweredGroupIds.stream().boxed().toList());
  }

  /** Returns whether the inquiry has ended, and otherwise repeats the unanswered queries. */
  public boolean tryFinish() {
    addUnaskedGroups();
    if (unansweredGroupIds.isEmpty()) {
      return true;
    } else if (context.nowMs >= retransmitMs) {
      retransmitMs = context.nowMs + Timeouts.PROBE_MS;
      unansweredGroupIds.stream()
          .forEach(id -> context.channels.get(id).getMessage().addLocationQueries(resourceId));
    }
    return false;
  }

  public void handleAnswer(int groupId, ResourceLocation answer) {
    unansweredGroupIds.clear(groupId);
    if (answer.getEpoch() > latestEpoch) {
      latestEpoch = answer.getEpoch();
      redirectGroupId = answer.getOwnerGroupId() == context.groupId ? context.groupId : groupId;
    }
  }
}
