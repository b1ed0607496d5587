package dev.quorate.jdbc.internal.core;

import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.util.List;

/** An operator's access to the stored branches of a data source, or of a store of actions. */
public interface BranchRepair extends AutoCloseable {

  /** Another cluster would take every record for an orphan. */
  void checkCluster(String expectedClusterId) throws SQLException;

  /** Lists the branches that only an order or {@link #resolveRecords} can end. */
  List<EndedBranch> listBranches() throws SQLException;

  /** Describes each recorded change or action of a transaction, in the order of the calls. */
  List<String> describeChanges(long transactionId) throws SQLException;

  /** Describes each row that would keep the transaction from being undone now, with its values. */
  List<String> describeConflicts(long transactionId) throws SQLException;

  /**
   * Ends the records of a transaction for which the coordinator will give no order.
   *
   * @throws SQLException on a conflict, which leaves the rows and the records
   */
  void resolveRecords(long transactionId, Resolution resolution) throws SQLException;

  /** Like {@link #resolveRecords}, for a transaction whose group reports that it has committed. */
  default void applyKnownCommit(long transactionId) throws SQLException {
    resolveRecords(transactionId, Resolution.COMMIT);
  }

  @Override
  default void close() {}

  static void checkIdentity(String kind, String stored, String expected) throws SQLException {
    if (!stored.equals(expected)) {
      throw new SQLNonTransientException(
          "The database belongs to " + kind + " " + stored + ", not to " + expected, "55000");
    }
  }
}
