package dev.quorate.jdbc.internal.session;

import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.jdbc.internal.dialect.support.Queries;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Ends the barriers of a database whose instances are too short-lived for {@link BarrierExpiry}. A
 * barrier's sequence number orders nothing, so it stores the negated day on which the barrier was
 * listed. Only the database's clock measures this retention, which is therefore far longer.
 */
record BarrierDates(String tableSql, String barrierPredicate) {
  /** Days since 1970. No other sequence number is between their negations. */
  static final long MIN_DAY = 20_000;

  static final long MAX_DAY = 1_000_000;

  private static final int RETENTION_DAYS = 8;

  /** Dates the new barriers, and returns those that were dated a retention before {@code timeS}. */
  List<EndedBranch> takeExpiredBarriers(Connection connection, long timeS) throws SQLException {
    long day = TimeUnit.SECONDS.toDays(timeS);
    List<EndedBranch> undated = listBarriers(connection, "NOT BETWEEN", MAX_DAY);
    for (BranchPredicate predicate : BranchPredicate.splitBranches(undated)) {
      String sql =
          "UPDATE "
              + tableSql
              + " SET sequence_number = "
              + -day
              + " WHERE "
              + barrierPredicate
              + " AND "
              + predicate.sql();
      try (PreparedStatement update = connection.prepareStatement(sql)) {
        for (int index = 0; index < predicate.parameters().size(); index++) {
          update.setLong(index + 1, predicate.parameters().get(index));
        }
        update.executeUpdate();
      }
    }
    return listBarriers(connection, "BETWEEN", day - RETENTION_DAYS);
  }

  private List<EndedBranch> listBarriers(Connection connection, String operator, long lastDay)
      throws SQLException {
    String sql =
        "SELECT transaction_id, branch_id FROM %s WHERE %s AND sequence_number %s %s AND %s LIMIT %s"
            .formatted(
                tableSql,
                barrierPredicate,
                operator,
                -lastDay,
                -MIN_DAY,
                BarrierExpiry.MAX_BARRIER_COUNT);
    return Queries.queryRows(
        connection, sql, row -> new EndedBranch(row.getLong(1), row.getLong(2)));
  }
}
