package dev.quorate.testkit.bench.worker;

import dev.quorate.testkit.fault.InstanceState;
import dev.quorate.testkit.fault.inprocess.ClockStepAgent;
import dev.quorate.testkit.participant.InstanceFaults;
import dev.quorate.testkit.participant.ParticipantHost;
import java.util.List;

/** Applies instance states to the fault hooks and the wall clock of this process. */
final class InstanceHooks {
  private final ParticipantHost host;
  private long clockOffsetMs;

  InstanceHooks(ParticipantHost host) {
    this.host = host;
  }

  synchronized void applyStates(List<InstanceState> states) {
    for (InstanceState state : states) {
      InstanceFaults faults = host.getFaults(state.instanceIndex());
      faults.setPhaseTwoBlocked(state.isPhaseTwoBlocked());
      faults.setDatabaseUnreachable(state.isDatabaseUnreachable());
      faults.setCommitDelayMs(state.commitDelayMs());
      if (state.clockOffsetMs() != clockOffsetMs) {
        clockOffsetMs = state.clockOffsetMs();
        ClockStepAgent.stepClock(clockOffsetMs);
      }
    }
  }
}
