package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.QuorateException;
import dev.quorate.client.ReadSet;
import dev.quorate.client.ReadStatus;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * An experiment: a local query returns only after the writers that it may have seen have committed.
 * See journal/bug-K16-plain-read-sees-undone-write.md.
 */
public final class DecidedReads {
  private DecidedReads() {}

  /** Returns false if the query that has just run is stale, and must run again. */
  public static boolean awaitWriters(
      Participant participant,
      SessionHolder holder,
      ReadPlan plan,
      Parameters parameters,
      RecordedRead read,
      long deadlineNanos)
      throws SQLException {
    // The values are "off", "all", and "keyed", which omits scans and debits.
    String mode = System.getProperty("quorate.decidedReads", "off");
    if (mode.equals("off") || plan.getReadTables().isEmpty()) {
      return true;
    }
    ReadKeys keys = plan.computeQueryKeys(null, parameters);
    if (mode.equals("all")) {
      keys = plan.includeUsedDebits(keys);
    } else if (keys.getRemedy() != null) {
      return true;
    }
    Duration timeout = Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime()));
    ReadStatus status;
    try {
      // The result is kept during the wait: a new run would depend on new writers.
      List<ReadSet> reads = List.of(new ReadSet(read.getSnapshot().position(), keys.getKeys()));
      status = participant.resource().check(List.of(), reads, timeout).readStatuses().get(0);
    } catch (QuorateException refusal) {
      throw CoordinatorErrors.translateRefusal(refusal);
    }
    if (status != ReadStatus.VALID
        && (System.nanoTime() - deadlineNanos > 0
            || (holder.isInTransaction() && !holder.hasStatementSnapshots()))) {
      throw SqlErrors.createSerializationFailure("its query is " + status, null);
    }
    return status == ReadStatus.VALID;
  }
}
