package dev.quorate.jdbc.internal.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each statement that may change the isolation level costs the next borrower one query. */
final class SessionEffectsTest {
  private static final SqlSyntax SYNTAX = SqlSyntax.of(SqlSyntax.Feature.MYSQL_COMMENTS);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DISCARD ALL",
        "RESET default_transaction_isolation",
        "UPDATE pg_catalog.pg_settings SET setting = 'x' WHERE name = level_name",
        "PERFORM set_config('default_transaction_isolation', 'read committed', false)",
        "PERFORM set_config(setting_name, 'x', false)",
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED",
        "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED",
        "SET @@session.tx_isolation = 'READ-COMMITTED'",
        "SET row_count = 1, transaction_isolation = 'READ-COMMITTED'"
      })
  void bodyMayChangeIsolation(String body) throws SQLException {
    assertThat(SessionEffects.findBodyEffects(body, SYNTAX).mayChangeIsolation()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET TRANSACTION READ ONLY",
        "SET LOCAL statement_timeout = 1000",
        "SELECT set_config('app.tenant', ?, true)",
        "SELECT @@transaction_isolation",
        "UPDATE ward SET tx_isolation = 1 WHERE id = ?"
      })
  void statementNeedsNoIsolationCheck(String sql) throws SQLException {
    assertThat(FunctionCalls.findCalls(sql, SYNTAX).sessionEffects().mayChangeIsolation())
        .isFalse();
  }
}
