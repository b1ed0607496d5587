package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write that also takes the global locks of its subqueries with a locking clause.
 *
 * @param source the part of the statement to whose parameters {@code reads} refer; null for all
 * @param refusal why some rows of a subquery cannot get global locks, or null
 */
record LockingWritePlan(
    Plan.Write write,
    List<LockingReadPlan> reads,
    @Nullable SqlFragment source,
    @Nullable String refusal)
    implements Plan.Write {
  @Override
  public Table getTable() {
    return write.getTable();
  }

  @Override
  public List<Table> listTables() {
    return write.listTables();
  }

  @Override
  public void predictLocks(Capture capture, Parameters parameters, boolean mayRead)
      throws SQLException {
    write.predictLocks(capture, parameters, mayRead);
  }

  /** The write may change which rows match, so the subqueries run before it. */
  @Override
  public WriteResult execute(Capture capture, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    Parameters readParameters = source == null ? parameters : parameters.selectArguments(source);
    for (LockingReadPlan read : reads) {
      read.collectLocks(capture, readParameters);
    }
    WriteResult result = write.execute(capture, parameters, keyRequest);
    for (LockingReadPlan read : reads) {
      if (read.getSelectors().stream()
          .map(RowSelector::getTable)
          .noneMatch(listTables()::contains)) {
        read.collectLocks(capture, readParameters); // Rows may have begun to match in between.
      }
    }
    return result;
  }

  @Override
  public Plan.Write createReplayPlan(WriteResult result) throws SQLException {
    return new LockingWritePlan(write.createReplayPlan(result), reads, source, refusal);
  }
}
