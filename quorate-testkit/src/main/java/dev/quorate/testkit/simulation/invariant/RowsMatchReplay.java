package dev.quorate.testkit.simulation.invariant;

import java.util.ArrayList;
import java.util.List;

/** Each row ends as a replay of the committed transactions, which never passes the lower bound. */
final class RowsMatchReplay implements Invariant {
  private final OutcomesAgree outcomes;
  private final List<Observation.LocallyCommitted> localCommits = new ArrayList<>();

  RowsMatchReplay(OutcomesAgree outcomes) {
    this.outcomes = outcomes;
  }

  @Override
  public void checkObservation(Observation observation, long nowNanos) {
    if (observation instanceof Observation.LocallyCommitted commit) {
      localCommits.add(commit);
    } else if (observation instanceof Observation.LocalCommitLost loss) {
      localCommits.remove(localCommits.lastIndexOf(loss.commit()));
    } else if (observation instanceof Observation.RowsReset) {
      localCommits.clear();
    } else if (observation instanceof Observation.FinalValue(Row row, long value)) {
      long expectedValue = replayRow(row);
      if (value != expectedValue) {
        throw createViolation("%s is %d, expected %d", row, value, expectedValue);
      }
    }
  }

  private long replayRow(Row row) {
    long value = Row.INITIAL_VALUE;
    for (Observation.LocallyCommitted commit : localCommits) {
      for (Change change : commit.changes()) {
        if (change.row().equals(row) && outcomes.isCommitted(commit.transactionId())) {
          value = change.applyTo(value);
          if (value < 0) {
            throw createViolation("%s takes %s to %d", commit, row, value);
          }
        }
      }
    }
    return value;
  }
}
