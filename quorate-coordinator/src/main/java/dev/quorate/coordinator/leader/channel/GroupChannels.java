package dev.quorate.coordinator.leader.channel;

import dev.quorate.coordinator.GroupRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A leader's channel to every group. A flush visits only those that have something to do. */
public final class GroupChannels {
  private final List<GroupChannel> channels;
  private final List<GroupChannel> active = new ArrayList<>();

  public GroupChannels(int groupId, int groupCount, long term, GroupRuntime runtime) {
    channels =
        IntStream.range(0, groupCount)
            .mapToObj(target -> new GroupChannel(groupId, term, target, runtime, active::add))
            .toList();
  }

  public GroupChannel get(int groupId) {
    return channels.get(groupId);
  }

  /** Tells every group that this leader serves, so that they repeat their deliveries at once. */
  public void announceLeadership() {
    channels.forEach(GroupChannel::getMessage);
  }

  public void flush(long nowMs, int targetDelayMs) {
    active.removeIf(channel -> channel.flush(nowMs, targetDelayMs));
  }
}
