package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Row-level security applies to one instance's account, and another account bypasses it. */
@EnumSource(names = "POSTGRESQL")
final class RowSecurityTest extends UndecidedWriteTest {
  private ServiceInstance restricted;

  @BeforeEach
  void startRestrictedInstance() throws SQLException {
    String account = database.getName();
    database.execute(
        "CREATE TABLE item (id INT PRIMARY KEY, quantity INT)",
        "INSERT INTO item VALUES (1, 10)",
        "ALTER TABLE item ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY all_rows ON item USING (true)",
        "CREATE USER %s PASSWORD 'secret'".formatted(account),
        "GRANT USAGE ON SCHEMA %1$s TO %1$s".formatted(account),
        "GRANT ALL ON ALL TABLES IN SCHEMA %1$s TO %1$s".formatted(account));
    String url =
        database
            .getUrl()
            .replaceFirst("user=[^&]+(&password=[^&]+)?", "password=secret&user=" + account);
    restricted =
        new ServiceInstance(
            database,
            pool -> pool.setJdbcUrl(url),
            createOptions().setLockWaitTimeout(Duration.ofMillis(200)).build());
  }

  @AfterEach
  void stopRestrictedInstance() {
    restricted.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DELETE FROM item WHERE id = 1 | INSERT INTO item VALUES (1, 3)",
        "DELETE FROM item WHERE id = 1 | DELETE FROM item",
        "UPDATE item SET quantity = 7 | SELECT id, quantity FROM item WHERE id = 1"
      })
  void localStatementWaitsForTheOtherAccount(String writerSql, String sql) throws SQLException {
    GlobalTransaction writer = beginWriter(writerSql);
    try (Connection connection = restricted.getDataSource().getConnection()) {
      assertSerializationFailure(() -> executeSql(connection, sql));
    } finally {
      writer.commit();
    }
  }

  @Test
  void globalLockingReadExcludesTheWritesOfTheOtherAccount() throws SQLException {
    GlobalTransaction reader = wrapped.beginTransaction();
    try (TransactionContext.Scope ignored = reader.getContext().bind();
        Connection connection = restricted.getDataSource().getConnection()) {
      executeSql(connection, "SELECT quantity FROM item WHERE id = 1 FOR UPDATE");
    }

    CompletableFuture<Void> writer;
    try {
      writer =
          startWaiter(
              Scope.GLOBAL, connection -> executeSql(connection, "UPDATE item SET quantity = 7"));
    } finally {
      reader.commit();
    }

    writer.join();
  }
}
