package dev.quorate.jdbc.internal.tcc;

import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.client.tcc.BranchRecord;
import dev.quorate.client.tcc.BranchRecord.Progress;
import dev.quorate.client.tcc.BranchRecord.TryState;
import dev.quorate.client.tcc.TccStore;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.core.BranchRepair;
import dev.quorate.jdbc.internal.core.Resolution;
import dev.quorate.jdbc.internal.product.DatabaseProduct;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.tcc.JdbcTccStore;
import dev.quorate.protocol.TransactionIds;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;

/** Only a service has the callbacks of its actions, so a repair makes their records due there. */
public final class ActionRepair implements BranchRepair {
  private final DataSource database;
  private final String resourceName;
  private final TccStore store;

  public ActionRepair(DataSource database, String resourceName) throws SQLException {
    this.database = database;
    this.resourceName = resourceName;
    store =
        JdbcTccStore.open(
            resourceName,
            database,
            DataSourceOptions.builder().skipDurabilityCheck().skipTableCreation().build());
  }

  /** Returns the resources that store their actions in {@code database}. */
  public static List<String> listStoreNames(DataSource database) throws SQLException {
    try (Connection connection = database.getConnection()) {
      boolean hasTable =
          DatabaseProduct.findProduct(connection.getMetaData())
              .readDialect(connection)
              .resolveTable(connection, null, new Identifier("quorate_tcc_resource", true))
              .isPresent();
      return hasTable
          ? Queries.queryStrings(
              connection, "SELECT resource_name FROM quorate_tcc_resource ORDER BY 1")
          : List.of();
    }
  }

  @Override
  public void checkCluster(String expectedClusterId) throws SQLException {
    try (Connection connection = database.getConnection()) {
      String sql = "SELECT cluster_id FROM quorate_tcc_resource WHERE resource_name = ?";
      BranchRepair.checkIdentity(
          "cluster", Queries.queryString(connection, sql, resourceName), expectedClusterId);
    }
  }

  @Override
  public List<EndedBranch> listBranches() throws SQLException {
    try (Connection connection = database.getConnection()) {
      return Queries.queryRows(
          connection,
          "SELECT transaction_id, branch_id FROM quorate_tcc_branch WHERE resource_name = ? AND try_state <> 'BARRIER' AND repeat_time_ms = "
              + Progress.NEVER
              + " ORDER BY transaction_id, sequence_number",
          row -> new EndedBranch(row.getLong(1), row.getLong(2)),
          resourceName);
    }
  }

  @Override
  public List<String> describeChanges(long transactionId) {
    return readRecords(transactionId).stream()
        .map(
            record ->
                "%s\n  request: %s\n  result: %s"
                    .formatted(describeState(record), record.request(), record.result()))
        .toList();
  }

  @Override
  public List<String> describeConflicts(long transactionId) {
    return List.of();
  }

  @Override
  public void resolveRecords(long transactionId, Resolution resolution) throws SQLException {
    resolveRecords(
        readRecords(transactionId).stream()
            .filter(
                record ->
                    resolution != Resolution.DISCARD || record.tryState() != TryState.COMMITTED)
            .toList(),
        resolution);
  }

  /** A running try of a committed transaction shows that the store was restored. */
  @Override
  public void applyKnownCommit(long transactionId) throws SQLException {
    List<BranchRecord> records = new ArrayList<>(readRecords(transactionId));
    boolean hasLostResult = records.removeIf(record -> record.tryState() == TryState.RUNNING);
    resolveRecords(records, Resolution.COMMIT);
    if (hasLostResult) {
      throw new SQLNonTransientException(
          "The store has lost the result of each try that `recover show` lists as RUNNING. An instance confirms the other branches. Confirm those tries by hand, and choose discard",
          "55000");
    }
  }

  private void resolveRecords(List<BranchRecord> records, Resolution resolution)
      throws SQLException {
    for (BranchRecord record : records) {
      if (resolution != Resolution.DISCARD
          && !allowsOutcome(record, resolution == Resolution.COMMIT)) {
        throw new SQLNonTransientException(
            describeState(record) + ", which excludes " + resolution, "55000");
      }
    }
    for (int count = 0; count < records.size(); count++) {
      // The records become due in the order of their callbacks.
      BranchRecord record =
          records.get(resolution == Resolution.COMMIT ? count : records.size() - 1 - count);
      boolean isStored =
          resolution == Resolution.DISCARD
              ? store.deleteRecord(record)
              : store.replaceRecord(
                  makeDue(record, resolution == Resolution.COMMIT), TccStore.UNFENCED);
      if (!isStored) {
        throw new SQLNonTransientException(
            "An instance has changed a branch meanwhile; repeat the command", "55000");
      }
    }
  }

  private List<BranchRecord> readRecords(long transactionId) {
    return store.readRecords(transactionId).stream()
        .filter(record -> record.tryState() != TryState.BARRIER)
        .toList();
  }

  private static boolean allowsOutcome(BranchRecord record, boolean isCommit) {
    if (record.tryState() == TryState.COMMITTED) {
      return isCommit;
    }
    return !isCommit
        || (record.tryState() == TryState.SUCCEEDED
            && record.progress().repeatTimeMs() == Progress.NEVER);
  }

  private static BranchRecord makeDue(BranchRecord record, boolean isCommit) {
    return new BranchRecord(
        record.transactionId(),
        record.branchId(),
        record.version() + 1,
        record.sequenceNumber(),
        record.actionName(),
        record.request(),
        isCommit ? TryState.COMMITTED : record.tryState(),
        record.result(),
        new Progress(true, record.progress().leaseExpiryMs(), record.progress().cancelCount(), 0));
  }

  private static String describeState(BranchRecord record) {
    return "Branch %s of action %s has the try state %s and %s cancels%s"
        .formatted(
            TransactionIds.format(record.branchId()),
            record.actionName(),
            record.tryState(),
            record.progress().cancelCount(),
            record.progress().isClaimed() ? ", and a callback may have started" : "");
  }
}
