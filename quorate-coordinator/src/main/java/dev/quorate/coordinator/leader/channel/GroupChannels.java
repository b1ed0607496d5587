package dev.quorate.coordinator.leader.channel;

import dev.quorate.coordinator.GroupRuntime;
import dev.quorate.coordinator.command.Resolve;
import dev.quorate.protocol.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntFunction;

/** A leader's channel to every group. A flush visits only those that have something to do. */
public final class GroupChannels {
  /**
   * An outcome is repeated to the group that has frozen its resource after an eighth of the time
   * since its first refusal, within these bounds. That group logs every repetition.
   */
  private static final long MIN_MOVE_RETRY_DELAY_MS = 10;

  private static final long MAX_MOVE_RETRY_DELAY_MS = 5_000;

  /** The callback of an outcome that a frozen resource has refused since {@code startMs}. */
  private record RefusedOutcome(Runnable onLogged, long startMs) implements Runnable {
    @Override
    public void run() {
      onLogged.run();
    }
  }

  private record Repetition(long dueMs, int groupId, Resolve outcome, RefusedOutcome refusal) {}

  private final IntFunction<GroupChannel> channelFactory;
  private final List<GroupChannel> channels = new ArrayList<>();
  private final Queue<Repetition> repetitions =
      new PriorityQueue<>(Comparator.comparingLong(Repetition::dueMs));
  private final List<GroupChannel> active = new ArrayList<>();

  private long lastFlushMs;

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
    lastFlushMs = nowMs;
    while (repetitions.peek() instanceof Repetition due && due.dueMs <= nowMs) {
      repetitions.remove();
      get(due.groupId).sendResolve(due.outcome, due.refusal);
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
      RefusedOutcome refusal =
          onLogged instanceof RefusedOutcome earlier
              ? earlier
              : new RefusedOutcome(onLogged, lastFlushMs);
      long delayMs =
          Math.clamp(
              (lastFlushMs - refusal.startMs) / 8,
              MIN_MOVE_RETRY_DELAY_MS,
              MAX_MOVE_RETRY_DELAY_MS);
      repetitions.add(new Repetition(lastFlushMs + delayMs, nextGroupId, outcome, refusal));
    } else {
      get(nextGroupId).sendResolve(outcome, onLogged);
    }
  }
}
