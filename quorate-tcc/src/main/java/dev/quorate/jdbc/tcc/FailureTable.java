package dev.quorate.jdbc.tcc;

import dev.quorate.client.tcc.BranchRecord;
import dev.quorate.client.tcc.CallbackFailure;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The callbacks of one resource that are failing, or that an operator has skipped. Thread-safe. */
public final class FailureTable {
  private static final int MAX_EXCEPTION_LENGTH = 500;
  private static final String BRANCH_PREDICATE =
      " WHERE resource_name = ? AND transaction_id = ? AND branch_id = ?";

  /** One row of the table. */
  public record Entry(
      long transactionId, long branchId, String actionName, CallbackFailure failure) {}

  private final JdbcTccStore store;
  private final String resourceName;

  FailureTable(JdbcTccStore store, String resourceName) {
    this.store = store;
    this.resourceName = resourceName;
  }

  /** Returns up to {@code maxCount} entries by transaction id, those that are skipped last. */
  public List<Entry> listEntries(int maxCount) {
    return store.queryRows(
        "SELECT * FROM quorate_tcc_failure WHERE resource_name = ?"
            + " ORDER BY CASE WHEN state = 'SKIPPED' THEN 1 ELSE 0 END, transaction_id, branch_id LIMIT ?",
        List.of(resourceName, maxCount),
        row ->
            new Entry(
                row.getLong("transaction_id"),
                row.getLong("branch_id"),
                row.getString("action_name"),
                TccTables.readFailure(row)));
  }

  /**
   * Makes the failing callbacks of a transaction due now, or those of all if {@code transactionId}
   * is 0. Returns their number.
   */
  public int retryCallbacks(long transactionId) {
    return store.updateRows(
        "UPDATE quorate_tcc_failure SET state = 'RETRYING', retry_time_ms = 0"
            + " WHERE resource_name = ? AND state <> 'SKIPPED' AND ? IN (0, transaction_id)",
        List.of(resourceName, transactionId));
  }

  /**
   * Makes the failing callbacks of a transaction count as done, and returns their number. Its later
   * callbacks still run, and so does an attempt that has started.
   */
  public int skipCallbacks(long transactionId) {
    return store.updateRows(
        "UPDATE quorate_tcc_failure SET state = 'SKIPPED'"
            + " WHERE resource_name = ? AND state <> 'SKIPPED' AND transaction_id = ?",
        List.of(resourceName, transactionId));
  }

  @Nullable CallbackFailure findFailure(BranchRecord record) {
    return store
        .queryRows(
            "SELECT * FROM quorate_tcc_failure" + BRANCH_PREDICATE,
            listKeyValues(record),
            TccTables::readFailure)
        .stream()
        .findAny()
        .orElse(null);
  }

  void saveFailure(BranchRecord record, CallbackFailure failure) {
    // Every character set can store printable ASCII.
    String exception = failure.exception().replaceAll("[^ -~]", "?");
    List<Object> values =
        new ArrayList<>(
            List.of(
                record.actionName(),
                failure.tryState().name(),
                failure.callback().name(),
                failure.state().name(),
                failure.failureCount(),
                failure.retryTimeMs(),
                exception.substring(0, Math.min(exception.length(), MAX_EXCEPTION_LENGTH))));
    values.addAll(listKeyValues(record));
    List<Object> updateValues = new ArrayList<>(values);
    updateValues.add(failure.tryState().name());
    String update =
        "UPDATE quorate_tcc_failure SET action_name = ?, try_state = ?, callback = ?, state = ?,"
            + " failure_count = ?, retry_time_ms = ?, last_failure = ?"
            + BRANCH_PREDICATE
            + " AND (state <> 'SKIPPED' OR try_state <> ?)";
    if (store.updateRows(update, updateValues) == 0) {
      store.insertRow(
          "INSERT INTO quorate_tcc_failure (action_name, try_state, callback, state, failure_count,"
              + " retry_time_ms, last_failure, resource_name, transaction_id, branch_id)"
              + " VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
          values);
    }
  }

  void deleteFailure(BranchRecord record) {
    store.updateRows("DELETE FROM quorate_tcc_failure" + BRANCH_PREDICATE, listKeyValues(record));
  }

  private List<Object> listKeyValues(BranchRecord record) {
    return List.of(resourceName, record.transactionId(), record.branchId());
  }
}
