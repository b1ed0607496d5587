package dev.quorate.testkit.bench.worker;

import dev.quorate.testkit.participant.sql.ServiceHostSpec;

/** What a service process does for its parent. */
public interface ServiceControl extends ParticipantControl {
  /** Returns once the instances accept branch calls. */
  void startInstances(WorkerSpec worker, ServiceHostSpec spec);
}
