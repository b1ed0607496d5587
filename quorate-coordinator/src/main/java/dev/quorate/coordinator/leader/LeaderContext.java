package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.CoordinatorSettings;
import dev.quorate.coordinator.GroupRuntime;
import dev.quorate.coordinator.state.GroupState;
import dev.quorate.protocol.TransactionIds;
import java.util.random.RandomGenerator;

/** What the parts of one leader share for the length of its term. */
final class LeaderContext {
  final int groupId;
  final int groupCount;
  final long term;
  final CoordinatorSettings settings;
  final GroupRuntime runtime;
  final RandomGenerator random;
  final Counters counters;
  final GroupState state;
  final Proposals proposals;
  final UnloggedMembers members;
  final GroupChannels channels;
  final MemoryAdmission memory;
  final ContentionSignal contention = new ContentionSignal(this);
  final AlertLog alerts = new AlertLog();

  /** The group time, read once per batch of work. */
  long nowMs;

  LeaderContext(Leader.Environment environment, GroupState state, long term) {
    this.groupId = environment.groupId();
    this.groupCount = environment.groupCount();
    this.term = term;
    this.settings = environment.settings();
    this.runtime = environment.runtime();
    this.random = environment.random();
    this.counters = environment.counters();
    this.state = state;
    this.proposals = new Proposals(runtime);
    this.members = new UnloggedMembers(proposals);
    this.channels = new GroupChannels(groupId, groupCount, term, runtime);
    this.memory = new MemoryAdmission(this, runtime.getMemoryBudget());
    this.nowMs = runtime.getTimeMs();
  }

  void updateTime() {
    nowMs = runtime.getTimeMs();
  }

  /** Returns whether some group of this cluster could have issued {@code transactionId}. */
  boolean isWellFormed(long transactionId) {
    return TransactionIds.getGroupId(transactionId) < groupCount
        && TransactionIds.getSequence(transactionId) > 0;
  }

  GroupChannel getHomeChannel(long transactionId) {
    return channels.get(TransactionIds.getGroupId(transactionId));
  }
}
