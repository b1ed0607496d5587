package dev.quorate.testkit.fault;

import dev.quorate.testkit.workload.Fault;
import java.util.Collection;
import java.util.Comparator;

/** Whether a faulted process runs, in ascending order of severity. */
public enum Liveness {
  RUNNING,
  PAUSED,
  /** Stopped with its connections open, and killed only just before its restart. */
  POWERLESS,
  KILLED;

  /** Returns whether the process must be restarted when this state ends. */
  public boolean needsRestart() {
    return this == POWERLESS || this == KILLED;
  }

  /** Returns the state of a coordinator process under {@code faults}. */
  static Liveness computeForNode(Collection<Fault> faults) {
    return faults.stream()
        .map(
            fault ->
                switch (fault.kind()) {
                  case KILL, KILL_WITH_BACKLOG, ROLLING_RESTART, EMPTY_DISK, OLD_DISK -> KILLED;
                  case POWER_LOSS, MACHINE_LOSS -> POWERLESS;
                  case PAUSE -> PAUSED;
                  default -> RUNNING;
                })
        .max(Comparator.naturalOrder())
        .orElse(RUNNING);
  }
}
