package dev.quorate.testkit.bench.worker;

import dev.quorate.server.config.Address;
import dev.quorate.testkit.workload.Phase;
import java.util.List;
import java.util.Map;

/** The steps of a load, which the controller drives on every load machine. */
public interface LoadControl {
  /** Directs branch calls to {@code addresses}, by instance index. */
  void setInstanceAddresses(Map<Integer, Address> addresses);

  /** Schedules the arrivals and returns at once. */
  void startLoad(List<Phase> phases, long startTimeUs);

  /** Cancels the remaining arrivals. */
  void stopLoad();

  /** Returns whether every initiator finished within {@code timeoutMs} of the last arrival. */
  boolean awaitIdle(long timeoutMs);

  /** Records final outcomes and lock probes. */
  void probeCluster();
}
