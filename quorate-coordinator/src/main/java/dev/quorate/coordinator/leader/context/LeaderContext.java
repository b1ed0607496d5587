package dev.quorate.coordinator.leader.context;

import dev.quorate.coordinator.CoordinatorSettings;
import dev.quorate.coordinator.GroupRuntime;
import dev.quorate.coordinator.command.Enlistment;
import dev.quorate.coordinator.diagnosis.DiagnosticLog;
import dev.quorate.coordinator.leader.channel.GroupChannel;
import dev.quorate.coordinator.leader.channel.GroupChannels;
import dev.quorate.coordinator.state.GroupState;
import dev.quorate.protocol.TransactionIds;
import java.util.random.RandomGenerator;

/** What the parts of one leader share for the length of its term. */
public final class LeaderContext {
  public final int groupId;

  /** The number of groups by which names and business keys are assigned. */
  public final int foundingGroupCount;

  public final long term;
  public final CoordinatorSettings settings;
  public final GroupRuntime runtime;
  final RandomGenerator random;
  public final Counters counters;
  public final DiagnosticLog diagnostics;
  public final GroupState state;
  public final Proposals proposals;
  public final GroupChannels channels;
  public final MemoryAdmission memory;
  public final ContentionSignal contention = new ContentionSignal(this);
  public final EnlistedBranches enlistedBranches = new EnlistedBranches();
  public final AlertLog alerts = new AlertLog();

  /** The group time, read once per batch of work. */
  public long nowMs;

  /** Receives the results of prefetches, whose loads the compiler would otherwise remove. */
  public long prefetchChecksum;

  /** The number of groups, which can rise during the term (G1). */
  public int groupCount;

  /** What every leader of one replica is created with. */
  public record Environment(
      int groupId,
      int groupCount,
      CoordinatorSettings settings,
      GroupRuntime runtime,
      RandomGenerator random,
      Counters counters) {}

  public LeaderContext(Environment environment, GroupState state, long term) {
    this.groupId = environment.groupId();
    this.foundingGroupCount = environment.groupCount();
    this.groupCount =
        Math.max(Math.max(foundingGroupCount, groupId + 1), environment.runtime().getGroupCount());
    this.term = term;
    this.settings = environment.settings();
    this.runtime = environment.runtime();
    this.random = environment.random();
    this.counters = environment.counters();
    this.diagnostics = runtime.getDiagnosticLog();
    this.state = state;
    this.proposals =
        new Proposals(
            groupId,
            runtime,
            Math.max(state.getFormatVersion(), runtime.getClusterFormatVersion()));
    this.channels = new GroupChannels(groupId, groupCount, term, runtime);
    this.memory = new MemoryAdmission(this, runtime.getMemoryBudget());
    this.nowMs = runtime.getTimeMs();
  }

  public void updateTime() {
    nowMs = runtime.getTimeMs();
    groupCount = Math.max(groupCount, runtime.getGroupCount());
  }

  /** Returns whether some group of this cluster could have issued {@code transactionId}. */
  public boolean isWellFormed(long transactionId) {
    return TransactionIds.getGroupId(transactionId) < groupCount
        && TransactionIds.getSequence(transactionId) > 0;
  }

  /** Frees what the transaction holds in a resource that no outcome will reach (R5). */
  public void discardBranches(Enlistment nonMember) {
    enlistedBranches.removeDiscardedBranches(nonMember.resourceId(), nonMember.transactionId());
    proposals.addDiscardedBranch(nonMember.toBranch());
  }

  public GroupChannel getHomeChannel(long transactionId) {
    return channels.get(TransactionIds.getGroupId(transactionId));
  }
}
