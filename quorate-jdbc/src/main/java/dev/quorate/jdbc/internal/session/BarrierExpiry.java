package dev.quorate.jdbc.internal.session;

import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.jdbc.internal.dialect.ServerInspector;
import dev.quorate.jdbc.internal.dialect.support.Queries;
import dev.quorate.protocol.Limits;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Ends the barriers of branches that never vote. A dead instance cannot be told from a paused one,
 * so the database itself refuses a branch's record after a deadline, by its own clock. A barrier is
 * needless after that. See journal/barrier-deletion.md. Thread-safe.
 */
public final class BarrierExpiry {
  /** No transaction is undecided for longer. */
  private static final Duration BRANCH_LIFETIME = Duration.ofMillis(Limits.MAX_TIMEOUT_MS);

  /** The second half tolerates a step of the database's clock, or of an instance's. */
  private static final Duration RETENTION = BRANCH_LIFETIME.multipliedBy(2);

  static final int MAX_BARRIER_COUNT = 10_000;

  private final String timeQuery;
  private final String barrierQuery;
  private final LongSupplier nanoClock;
  private volatile long clockOffsetS;
  private List<EndedBranch> listedBarriers = List.of();
  private long deletionTimeS;
  private long deletionNanos;

  /** {@code barrierQuery} selects the transaction id and the branch id of every barrier. */
  public BarrierExpiry(ServerInspector inspector, String barrierQuery, LongSupplier nanoClock) {
    this.timeQuery = "SELECT " + inspector.getTimeSql();
    this.barrierQuery = barrierQuery + " LIMIT " + MAX_BARRIER_COUNT;
    this.nanoClock = nanoClock;
    deletionNanos = nanoClock.getAsLong();
  }

  /** Returns the deadline, in the database's time, of a branch that has sent no request yet. */
  public long computeDeadlineS() {
    return Instant.now().getEpochSecond() + clockOffsetS + BRANCH_LIFETIME.toSeconds();
  }

  /**
   * Returns the barriers that were listed a retention ago by both the database's clock and this
   * process's, and lists the current ones.
   */
  public synchronized List<EndedBranch> takeExpiredBarriers(Connection connection)
      throws SQLException {
    if (nanoClock.getAsLong() - deletionNanos < 0 || readTimeS(connection) < deletionTimeS) {
      return List.of();
    }
    List<EndedBranch> expired = listedBarriers;
    List<EndedBranch> current =
        Queries.queryRows(
            connection, barrierQuery, row -> new EndedBranch(row.getLong(1), row.getLong(2)));
    deletionTimeS = readTimeS(connection) + RETENTION.toSeconds();
    deletionNanos = nanoClock.getAsLong() + RETENTION.toNanos();
    listedBarriers = current;
    return expired;
  }

  /** Returns the database's time, and uses it for later deadlines. */
  long readTimeS(Connection connection) throws SQLException {
    long timeS = Queries.queryRows(connection, timeQuery, row -> (long) row.getDouble(1)).get(0);
    clockOffsetS = timeS - Instant.now().getEpochSecond();
    return timeS;
  }
}
