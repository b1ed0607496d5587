package dev.quorate.jdbc.internal.prepared;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.internal.prepared.StatementEffects.Access;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only SQL that is recognized as harmless counts as such. */
class StatementScannerTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          true  | READ    | false | (SELECT count(*), lower(name) FROM item WHERE id IN (1, 2))
          true  | READ    | false | /* a /* DELETE */ b() */ SELECT 'debit(); DELETE' -- c()
          true  | READ    | false | WITH recent AS (SELECT 1) SELECT * FROM recent
          false | READ    | false | SELECT `update` FROM item # debit()
          true  | LOCK    | false | SELECT * FROM item FOR NO KEY UPDATE
          false | LOCK    | false | SELECT * FROM item LOCK IN SHARE MODE
          true  | LOCK    | false | SET LOCAL ROLE tenant
          true  | LOCK    | false | SELECT set_config('app.tenant', lower(?), true)
          true  | LOCK    | true  | SELECT set_config('app.tenant', ?, false)
          true  | LOCK    | true  | SELECT pg_catalog.pg_advisory_lock(7)
          false | LOCK    | true  | DO GET_LOCK('import', 1)
          false | LOCK    | true  | SELECT @total := sum(amount) FROM item
          false | LOCK    | true  | SET foreign_key_checks = 0
          true  | UNKNOWN | false | SELECT debit(1)
          true  | UNKNOWN | false | SELECT shop.count(1)
          true  | UNKNOWN | false | SELECT "debit" /* comment */ (1)
          true  | UNKNOWN | false | SELECT $$'$$, debit(1), $$'$$
          false | UNKNOWN | false | SELECT 'a\\'', debit(1), ''
          false | UNKNOWN | false | SELECT 1 /*!50000 , debit(1) */
          false | UNKNOWN | false | SELECT 1--debit(1)
          false | UNKNOWN | false | {call debit(1)}
          true  | UNKNOWN | false | EXPLAIN ANALYZE DELETE FROM item
          true  | WRITE   | false | WITH moved AS (DELETE FROM item RETURNING id) SELECT * FROM moved
          true  | WRITE   | false | SELECT 1; DELETE FROM item
          true  | WRITE   | false | SELECT pg_notify('orders', '7')
          """)
  void findsAccessAndSessionChange(
      boolean isPostgresql, Access expectedAccess, boolean changesSession, String sql) {
    StatementEffects effects = StatementScanner.scanSql(sql, isPostgresql);
    assertThat(effects.access()).isEqualTo(expectedAccess);
    assertThat(effects.changesSession()).isEqualTo(changesSession);
  }
}
