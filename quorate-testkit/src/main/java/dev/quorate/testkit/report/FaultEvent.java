package dev.quorate.testkit.report;

/** What the fault injector did or observed, in the terms that the expectations are stated in. */
public sealed interface FaultEvent {

  /** A fault of the workload took effect. A drain starts at {@code drainStartUs}. */
  record Injection(String label, Interval interval, long drainStartUs) implements FaultEvent {}

  /** A fault of the workload never took effect, or could not be undone. */
  record InjectionFailure(String message) implements FaultEvent {}

  /** A process that led at least one group was killed, paused or cut off. */
  record LeaderFailure(long timeUs) implements FaultEvent {}

  /** Some group had no reachable majority, or all coordinators had just been restarted. */
  record Exemption(Interval interval) implements FaultEvent {}

  /** An instance was down or paused. */
  record InstanceFault(int instanceIndex, Interval interval) implements FaultEvent {}

  /** A database was unavailable or, if {@code isPhaseTwoOnly}, failed its phase two. */
  record DatabaseFault(int databaseIndex, Interval interval, boolean isPhaseTwoOnly)
      implements FaultEvent {}

  /** A replica in a minority took {@code latencyUs} to answer a begin. */
  record MinorityResponse(int nodeId, int groupId, long latencyUs, boolean isGranted)
      implements FaultEvent {}
}
