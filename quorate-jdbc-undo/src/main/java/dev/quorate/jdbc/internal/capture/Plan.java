package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Direct;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How to run one statement against one generation of the schema. Immutable. */
public sealed interface Plan permits Plan.Unmodified, Plan.Uncaptured, Plan.Write, LockingReadPlan {
  /** A statement that changes no rows. */
  record Unmodified(Direct statement) implements Plan {}

  /**
   * A write to tables that global transactions cannot write, and so never lock.
   *
   * @param construct what a global transaction is told when it is refused; null if it may run the
   *     write
   */
  record Uncaptured(@Nullable String construct, boolean isExcluded) implements Plan {}

  /** A write whose rows are locked and captured. */
  non-sealed interface Write extends Plan {
    Table getTable();

    /**
     * Returns whether it is an addition, other than a debit, that selects by a reservable column.
     */
    default boolean dependsOnDebits(Parameters parameters) throws SQLException {
      return false;
    }

    /** Returns all tables that the statement names as its targets, from {@link #getTable} on. */
    default List<Table> listTables() {
      return List.of(getTable());
    }

    /**
     * Adds the locks that the statement will probably need. They are only a forecast, which lets a
     * branch wait before it holds database locks; {@link #execute} determines the real ones.
     *
     * @param mayRead whether to query for rows that the parameters do not determine
     */
    default void predictLocks(Capture capture, Parameters parameters, boolean mayRead)
        throws SQLException {}

    /** Runs the statement in an open write transaction. */
    WriteResult execute(Capture capture, Parameters parameters, KeyRequest keyRequest)
        throws SQLException;

    /**
     * Runs the statement once for each of {@code entries}. See journal/decisions/undo/batches.md.
     */
    default List<WriteResult> executeBatch(
        Capture capture, List<Parameters> entries, KeyRequest keyRequest) throws SQLException {
      List<WriteResult> results = new ArrayList<>(entries.size());
      for (Parameters parameters : entries) {
        results.add(execute(capture, parameters, keyRequest));
      }
      return results;
    }

    /** Returns the plan for a replay of an execution that gave {@code result}. */
    default Write createReplayPlan(WriteResult result) throws SQLException {
      return this;
    }
  }
}
