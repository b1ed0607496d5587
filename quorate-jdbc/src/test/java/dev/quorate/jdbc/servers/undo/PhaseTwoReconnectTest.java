package dev.quorate.jdbc.servers.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import org.junit.jupiter.api.Test;

/** MariaDB's driver silently replaces a lost session if its URL has a failover scheme. */
final class PhaseTwoReconnectTest {
  @Test
  void undoAfterSilentReconnectRestoresZeroKeyAndInvalidDate() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.MARIADB);
    database.execute(
        "SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO,ALLOW_INVALID_DATES'",
        "CREATE TABLE purchase (id INT AUTO_INCREMENT PRIMARY KEY, due DATE)",
        "INSERT INTO purchase VALUES (0, '2020-02-31')");
    String url = database.getUrl().replace("jdbc:mariadb:", "jdbc:mariadb:sequential:");
    try (WrappedDatabase wrapped =
        new WrappedDatabase(database, pool -> pool.setJdbcUrl(url), DataSourceOptions.builder())) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, "DELETE FROM purchase");
      String sessionsSql =
          "SELECT id FROM information_schema.processlist WHERE db = database() AND id <> connection_id()";
      for (String sessionId : database.queryRows(sessionsSql)) {
        database.execute("KILL " + sessionId);
      }
      // The inspection of an idle database makes the driver reconnect.
      WrappedDatabase.createWait().until(() -> !database.queryRows(sessionsSql).isEmpty());

      wrapped.rollBack(transaction);

      assertThat(database.queryRows("SELECT id, CAST(due AS CHAR) FROM purchase"))
          .containsExactly("0,2020-02-31");
    }
  }
}
