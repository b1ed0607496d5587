package dev.quorate.jdbc.servers.reads;

import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.AccountService;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** PostgreSQL 18 lets RETURNING name the whole row as {@code old} or {@code new}. */
final class ReturnedRowTest {
  @ParameterizedTest
  @ValueSource(strings = {"old", "new"})
  void debitThatReturnsItsRowWaitsForOtherDebits(String label) throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
    AccountService.createAccount(database.getUrl());
    boolean hasRowLabels = database.getConnection().getMetaData().getDatabaseMajorVersion() >= 18;
    if (!hasRowLabels) {
      database.execute("ALTER TABLE account ADD " + label + " TEXT"); // Makes the statement valid.
    }
    var options = DataSourceOptions.builder().addReservableColumn("account", "balance", 0);
    try (WrappedDatabase wrapped = new WrappedDatabase(database, pool -> {}, options)) {
      String debitSql = "UPDATE account SET balance = balance - 1 WHERE id = 1";

      wrapped.assertWaits(debitSql, debitSql + " RETURNING to_jsonb(" + label + ")");
      if (hasRowLabels) {
        wrapped.assertWaits(
            debitSql, debitSql + " RETURNING WITH (" + label + " AS r) to_jsonb(r)");
      }
    }
  }
}
