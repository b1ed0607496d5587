package dev.quorate.testkit.participant.sql;

import dev.quorate.testkit.history.HistoryClock;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** PostgreSQL. The audit context lives in custom session settings. */
final class PostgresqlProduct implements SqlProduct {
  @Override
  public String getDialectName() {
    return "postgresql";
  }

  @Override
  public String getSequenceColumnType() {
    return "BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY";
  }

  @Override
  public String formatSeries(long count) {
    return "generate_series(0::bigint, %s) AS seq".formatted(count - 1);
  }

  @Override
  public String getAuditExpressions() {
    return """
        current_setting('bench.transaction_id')::bigint, current_setting('bench.branch_index')::int,
        current_setting('bench.term')::bigint, (extract(epoch FROM clock_timestamp()) * 1e6)::bigint + %s"""
        .formatted(HistoryClock.OFFSET_US);
  }

  @Override
  public List<String> formatTrigger(
      String name, String event, String quotedTable, String statement) {
    return List.of(
        "CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NULL; END $$"
            .formatted(name, statement),
        "CREATE TRIGGER %s AFTER %s ON %s FOR EACH ROW EXECUTE FUNCTION %s()"
            .formatted(name, event, quotedTable, name));
  }

  @Override
  public void setAuditContext(Connection connection, AuditContext context) throws SQLException {
    SqlProduct.executeSessionSql(
        connection,
        "SET bench.transaction_id = '%s'; SET bench.branch_index = '%s'; SET bench.term = '%s'"
            .formatted(context.transactionId(), context.branchIndex(), context.term()));
  }

  @Override
  public boolean isDuplicateKey(SQLException failure) {
    return "23505".equals(failure.getSQLState());
  }
}
