package dev.quorate.jdbc.tcc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class SerializableStoreTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void statementIsRepeatedAfterASerializationFailure() throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
        HikariDataSource pool = new HikariDataSource()) {
      pool.setJdbcUrl(database.getUrl());
      pool.setTransactionIsolation("TRANSACTION_SERIALIZABLE");
      JdbcTccStore store = JdbcTccStore.open("payments", pool);
      store.registerCluster("cluster");
      try (Connection other = pool.getConnection();
          Statement statement = other.createStatement()) {
        other.setAutoCommit(false);
        statement.executeUpdate("UPDATE quorate_tcc_resource SET term = 1");
        CompletableFuture<Long> storedTerm =
            CompletableFuture.supplyAsync(
                () -> store.raiseTerm(2), task -> new Thread(task).start());
        await().atMost(TIMEOUT).until(() -> isBlockingAnotherSession(statement));

        other.commit();

        assertThat(storedTerm).succeedsWithin(TIMEOUT).isEqualTo(2L);
      }
    }
  }

  private static boolean isBlockingAnotherSession(Statement statement) throws SQLException {
    try (ResultSet rows =
        statement.executeQuery(
            "SELECT 1 FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))")) {
      return rows.next();
    }
  }
}
