package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadStatus;
import dev.quorate.jdbc.internal.reads.QueryKeys;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.reads.ReadPredictions;
import dev.quorate.jdbc.internal.reads.ReadPredictions.Prediction;
import dev.quorate.jdbc.internal.session.Parameters;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The later queries that one REPEATABLE READ transaction will probably run. Their keys are
 * validated before its first query, while it can replace its snapshot without a replay. See
 * journal/decisions/reads/predicted-reads.md.
 */
public final class PredictedReads {
  private static final int MAX_PAUSE_COUNT = 4;

  private final Participant participant;
  private final String firstSql;
  private final boolean isGlobal;

  /** Null if {@link #firstSql} has no prediction. */
  private final @Nullable Integer callSite;

  /** The predictions that no query of the transaction has matched yet. */
  private final List<Prediction> openPredictions = new ArrayList<>(0);

  private int attemptCount;

  public PredictedReads(Participant participant, String firstSql, boolean isGlobal) {
    this.participant = participant;
    this.firstSql = firstSql;
    this.isGlobal = isGlobal;
    List<Prediction> known = getPredictions().listPredictions(firstSql, isGlobal);
    if (known.isEmpty()) {
      callSite = null;
      return;
    }
    int currentCallSite = ReadPredictions.computeCallSite();
    callSite = currentCallSite;
    known.stream().filter(each -> each.isEnabled(currentCallSite)).forEach(openPredictions::add);
  }

  /**
   * Precedes each run of the first query, and tries to open a snapshot in which the predicted keys
   * are valid. Otherwise the transaction continues without a snapshot, so a wrong prediction fails
   * nothing.
   */
  public void prepareSnapshot(
      SessionHolder holder,
      LocalTransaction transaction,
      QueryWait wait,
      ReadPlan plan,
      QueryKeys keys)
      throws SQLException {
    if (openPredictions.isEmpty()) {
      return;
    }
    // The rows of the first query may narrow its keys, so it then validates them itself.
    QueryKeys allKeys = keys.needsRows() ? QueryKeys.NONE : keys;
    for (Prediction prediction : openPredictions) {
      allKeys = allKeys.withKeysOf(prediction.getKeys());
    }
    try (ReadPause pause = new ReadPause(participant)) {
      while (mayAttempt(wait) && holder.getSnapshotValidation().tryTakeSnapshot()) {
        attemptCount++;
        if (tryValidateSnapshot(holder, wait, plan, allKeys)) {
          return;
        }
        pause.close();
        transaction.suspendForReplay();
        if (mayAttempt(wait)) {
          if (!holder.isPinned()) {
            holder.releaseSession();
          }
          wait.awaitPause(pause, allKeys.keys());
        }
      }
    }
  }

  /** Precedes each later query. */
  public void recordQuery(ReadPlan plan, QueryKeys keys) {
    for (int index = openPredictions.size() - 1; index >= 0; index--) {
      if (openPredictions.get(index).getKeys().keys().equals(keys.keys())) {
        openPredictions.remove(index).recordHit(callSite, plan);
      }
    }
  }

  /** Follows a later query for which the transaction had to give up its snapshot. */
  public void recordLostSnapshot(ReadPlan plan, QueryKeys keys) {
    getPredictions().addPrediction(firstSql, isGlobal, callSite, plan, keys);
  }

  void recordTransactionEnd() {
    if (callSite != null) {
      openPredictions.forEach(prediction -> prediction.recordMiss(callSite));
    }
  }

  /** Leaves half of the timeout to the first query itself. */
  private boolean mayAttempt(QueryWait wait) {
    return attemptCount <= MAX_PAUSE_COUNT && !wait.hasIgnoredWriter() && !wait.isHalfExpired();
  }

  private boolean tryValidateSnapshot(
      SessionHolder holder, QueryWait wait, ReadPlan plan, QueryKeys allKeys) throws SQLException {
    RecordedRead read = RecordedRead.createForSnapshot(holder, plan);
    for (Prediction prediction : openPredictions) {
      var unused = read.addStatement(prediction.getPlan(), Parameters.NONE);
    }
    read.addRelatedKeys(allKeys.debitKeys());
    Set<ReadKey> keys = allKeys.keys();
    ReadStatus status = wait.checkKeys(read, keys);
    if (status == ReadStatus.UNDECIDED && attemptCount == 1) {
      // Writers that commit one branch leave the snapshot valid, and need no pause.
      status = wait.tryAwaitWithConnection(read, keys, /* keepsSnapshot= */ false);
    }
    if (status != ReadStatus.VALID || wait.hasIgnoredWriter()) {
      return false;
    }
    holder.getSnapshotValidation().recordMaxGrantIndex(read);
    holder.getSnapshotValidation().recordValidKeys(keys);
    return true;
  }

  private ReadPredictions getPredictions() {
    return participant.readAnalyzer().getPredictions();
  }
}
