package dev.quorate.testkit.bench.worker;

import dev.quorate.testkit.fault.InstanceState;
import dev.quorate.testkit.history.HistoryClock;
import java.util.List;

/** What a process that runs service instances does for its parent. */
public interface ParticipantControl {
  /** Applies the faults that need no signal. */
  void applyStates(List<InstanceState> states);

  /** Keeps the process's history on the controller's clock. */
  default void setClockOffsetUs(long offsetUs) {
    HistoryClock.setOffsetUs(offsetUs);
  }
}
