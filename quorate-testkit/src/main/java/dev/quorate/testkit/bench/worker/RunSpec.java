package dev.quorate.testkit.bench.worker;

import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.participant.sql.SqlSettings;
import dev.quorate.testkit.workload.WorkloadSource;

/** What all processes of a run, on all machines, must agree on. */
public record RunSpec(WorkloadSource source, ParticipantKind participants, SqlSettings settings) {

  public Catalog createCatalog() {
    return new Catalog(source.parseWorkload());
  }
}
