package dev.quorate.testkit.participant.sql;

import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.workload.Table;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** MariaDB. The audit context lives in user variables. */
final class MariadbProduct implements SqlProduct {
  private static final int DUPLICATE_ENTRY_ERROR = 1062;

  @Override
  public String getDialectName() {
    return "mariadb";
  }

  @Override
  public Connection openConnection(String jdbcUrl, DatabaseSync sync, boolean isExclusive)
      throws SQLException {
    return DriverManager.getConnection(jdbcUrl + "&useServerPrepStmts=true");
  }

  @Override
  public boolean isPoolAutoCommit() {
    return false;
  }

  @Override
  public String quoteTable(Table table) {
    return '`' + table.name() + '`';
  }

  @Override
  public String getSequenceColumnType() {
    return "BIGINT AUTO_INCREMENT PRIMARY KEY";
  }

  @Override
  public String formatSeries(long count) {
    return "seq_0_to_" + (count - 1);
  }

  @Override
  public String getAuditExpressions() {
    return "@bench_transaction_id, @bench_branch_index, @bench_term, UNIX_TIMESTAMP(SYSDATE(6)) * 1000000 + "
        + HistoryClock.OFFSET_US;
  }

  @Override
  public void setAuditContext(Connection connection, AuditContext context) throws SQLException {
    SqlProduct.executeSessionSql(
        connection,
        "SET @bench_transaction_id = %s, @bench_branch_index = %s, @bench_term = %s"
            .formatted(context.transactionId(), context.branchIndex(), context.term()));
  }

  @Override
  public boolean isDuplicateKey(SQLException failure) {
    return failure.getErrorCode() == DUPLICATE_ENTRY_ERROR;
  }
}
