package dev.quorate.testkit.simulation.invariant;

import dev.quorate.protocol.ResourceName;
import java.util.HashSet;
import java.util.Set;

/**
 * A committed transaction of which a database has lost a branch settles there only after a report
 * of that.
 */
final class LostCommitsAreReported implements Invariant {
  private record Participation(long transactionId, ResourceName database) {}

  private final OutcomesAgree outcomes;
  private final Set<Participation> losses = new HashSet<>();
  private final Set<Participation> reportedLosses = new HashSet<>();

  LostCommitsAreReported(OutcomesAgree outcomes) {
    this.outcomes = outcomes;
  }

  boolean hasAnyLoss() {
    return !losses.isEmpty();
  }

  boolean hasLoss(long transactionId, ResourceName database) {
    return losses.contains(new Participation(transactionId, database));
  }

  @Override
  public void checkObservation(Observation observation, long nowNanos) {
    if (observation instanceof Observation.LocalCommitLost loss) {
      losses.add(new Participation(loss.commit().transactionId(), loss.database()));
    } else if (observation instanceof Observation.LossReported(long id, ResourceName database)) {
      reportedLosses.add(new Participation(id, database));
    } else if (observation instanceof Observation.Settled(long id, ResourceName database)
        && hasLoss(id, database)
        && outcomes.isCommitted(id)
        && !reportedLosses.contains(new Participation(id, database))) {
      throw createViolation("%s has lost a branch of %d without a report", database, id);
    }
  }
}
