package dev.quorate.coordinator.leader.channel;

import dev.quorate.coordinator.GroupRuntime;
import dev.quorate.coordinator.command.Resolve;
import dev.quorate.protocol.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.IntFunction;

/** A leader's channel to every group. A flush visits only those that have something to do. */
public final class GroupChannels {
  /** How long an outcome waits before it is repeated to the group that has frozen its resource. */
  private static final long MOVE_RETRY_DELAY_MS = 10;

  private final IntFunction<GroupChannel> channelFactory;
  private final List<GroupChannel> channels = new ArrayList<>();
  private final Queue<Runnable> delayedResolves = new ArrayDeque<>();
  private final List<GroupChannel> active = new ArrayList<>();

  private long nextRetryMs;

  public GroupChannels(int groupId, int groupCount, long term, GroupRuntime runtime) {
    channelFactory =
        target ->
            new GroupChannel(
                groupId,
                term,
                target,
                runtime,
                active::add,
                (outcome, onLogged, nextGroupId) ->
                    repeatResolve(outcome, onLogged, target, nextGroupId));
    addChannels(groupCount);
  }

  /** A group that was added during this term gets its channel at the first use (G1). */
  public GroupChannel get(int groupId) {
    if (groupId >= channels.size()) {
      addChannels(Objects.checkIndex(groupId, Limits.MAX_GROUP_COUNT) + 1);
    }
    return channels.get(groupId);
  }

  /** Tells every group that this leader serves, so that they repeat their deliveries at once. */
  public void announceLeadership() {
    channels.forEach(GroupChannel::getMessage);
  }

  public void flush(long nowMs, int targetDelayMs) {
    if (!delayedResolves.isEmpty() && nowMs >= nextRetryMs) {
      nextRetryMs = nowMs + MOVE_RETRY_DELAY_MS;
      delayedResolves.forEach(Runnable::run);
      delayedResolves.clear();
    }
    active.removeIf(channel -> channel.flush(nowMs, targetDelayMs));
  }

  private void addChannels(int groupCount) {
    while (channels.size() < groupCount) {
      channels.add(channelFactory.apply(channels.size()));
    }
  }

  private void repeatResolve(Resolve outcome, Runnable onLogged, int lastGroupId, int nextGroupId) {
    if (nextGroupId == lastGroupId) {
      delayedResolves.add(() -> get(nextGroupId).sendResolve(outcome, onLogged));
    } else {
      get(nextGroupId).sendResolve(outcome, onLogged);
    }
  }
}
