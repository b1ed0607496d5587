package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.internal.dialect.support.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Known differences between guarded DDL and the bare driver. */
@EnumSource(names = "POSTGRESQL")
final class MigrationKnownIssueTest extends EngineTest {
  /** The guard holds EXCLUSIVE while the DDL waits for the reader's ACCESS SHARE. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void readerCanWriteWhileDdlWaitsForIt() throws SQLException {
    createStock();
    String waitersSql = "SELECT 1 FROM pg_locks WHERE relation = 'stock'::regclass AND NOT granted";
    try (Connection reader = DriverManager.getConnection(database.getUrl())) {
      reader.setAutoCommit(false);
      executeSql(reader, "SELECT quantity FROM stock");
      CompletableFuture<Void> migration = CompletableFuture.runAsync(this::alterStock);
      createWait().until(() -> !database.queryRows(waitersSql).isEmpty());
      Throwable failure = catchThrowable(() -> executeSql(reader, "UPDATE stock SET quantity = 9"));
      reader.rollback();
      migration.join();
      assertThat(failure).isNull();
    }
  }

  private void alterStock() {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      executeSql(connection, "ALTER TABLE stock ALTER quantity SET DEFAULT 1");
    } catch (SQLException failure) {
      throw new CompletionException(failure);
    }
  }
}
