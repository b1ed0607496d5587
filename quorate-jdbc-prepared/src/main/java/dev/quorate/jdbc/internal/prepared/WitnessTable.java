package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.core.CheckpointTable;
import dev.quorate.jdbc.internal.core.CoreSession;
import dev.quorate.jdbc.internal.product.CoreDialect;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.SQLException;
import java.util.List;

/**
 * {@code quorate_prepared}, with at most one row per branch. A branch inserts a <b>witness</b> just
 * before it prepares, so that row is visible only if it has committed. A rollback inserts a
 * <b>barrier</b> under the same key, which makes a late prepare fail (P3, P4).
 */
public final class WitnessTable {
  public static final String NAME = "quorate_prepared";

  private final CoreDialect core;
  private final String sqlName;

  WitnessTable(CoreDialect core) {
    this.core = core;
    sqlName = quoteName(core);
  }

  static String quoteName(CoreDialect core) {
    return core.quoteTable(new TableName(core.getHomeSchema(), NAME));
  }

  /** Returns the idempotent DDL of all tables of prepared mode. */
  public static List<String> getSchemaStatements(String dialectName) {
    if (!dialectName.equals("postgresql") && !dialectName.equals("mysql")) {
      throw new IllegalArgumentException(
          "Prepared mode needs the dialect postgresql or mysql, not " + dialectName);
    }
    String suffix = dialectName.equals("mysql") ? " ENGINE = InnoDB CHARACTER SET utf8mb4" : "";
    return List.of(
        """
        CREATE TABLE IF NOT EXISTS quorate_prepared (
          transaction_id BIGINT NOT NULL,
          branch_id BIGINT NOT NULL,
          is_barrier BOOLEAN NOT NULL,
          PRIMARY KEY (transaction_id, branch_id)
        )\
        """
            + suffix,
        """
        CREATE TABLE IF NOT EXISTS quorate_resource (
          id INTEGER PRIMARY KEY,
          resource_name VARCHAR(128) NOT NULL,
          cluster_id VARCHAR(128) NOT NULL,
          term BIGINT NOT NULL
        )\
        """
            + suffix,
        CheckpointTable.getSchemaStatement(dialectName));
  }

  /** Does nothing if the branch has a committed row, and times out while it has another. */
  void insertBarrier(CoreSession session, long transactionId, long branchId) throws SQLException {
    try {
      session.updateRows(
          "INSERT INTO " + sqlName + " VALUES (?, ?, true)", transactionId, branchId);
    } catch (SQLException failure) {
      if (core.classifyFailure(failure) != FailureKind.DUPLICATE_KEY) {
        throw failure;
      }
    }
  }

  /** Returns how many branches of the transaction have committed. */
  int countWitnesses(CoreSession session, long transactionId) throws SQLException {
    return session.queryRows(
        "SELECT COUNT(*) FROM " + sqlName + " WHERE transaction_id = ? AND NOT is_barrier",
        rows -> rows.next() ? rows.getInt(1) : 0,
        transactionId);
  }
}
