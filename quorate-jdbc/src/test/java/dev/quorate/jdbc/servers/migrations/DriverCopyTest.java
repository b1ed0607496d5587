package dev.quorate.jdbc.servers.migrations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.proxy.MigrationConnection;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import javax.sql.DataSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.core.BaseConnection;

/** A migration's {@code COPY} through pgJDBC's own objects, as Flyway runs it. */
final class DriverCopyTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyWaitsForTheWritersOfItsTable(boolean isAutoCommit) throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.POSTGRESQL)) {
      ScratchDatabase database = wrapped.getDatabase();
      database.execute(
          "CREATE TABLE coupon (code INT PRIMARY KEY)", "INSERT INTO coupon VALUES (1)");
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, "DELETE FROM coupon WHERE code = 1");
      DataSource pool = database.createDataSource("");
      try (Connection migration =
          MigrationConnection.wrapConnection(
              pool,
              pool.getConnection(),
              MigrationConnection.findResourceDialect(pool),
              Duration.ofMillis(100))) {
        migration.setAutoCommit(isAutoCommit);
        CopyManager manager = new CopyManager(migration.unwrap(BaseConnection.class));

        assertThatThrownBy(() -> copyCodes(manager, "1\n"))
            .hasMessageContaining("could invalidate the undo");

        wrapped.rollBack(transaction);
        assertThat(copyCodes(migration.unwrap(PGConnection.class).getCopyAPI(), "2\n")).isOne();
        assertThatThrownBy(() -> copyCodes(manager, "3\n1\n")).hasMessageContaining("duplicate");
        assertThat(migration.getAutoCommit()).isEqualTo(isAutoCommit);
      }
      assertThat(database.queryRows("SELECT count(*) FROM coupon"))
          .containsExactly(isAutoCommit ? "2" : "1");
    }
  }

  private static long copyCodes(CopyManager manager, String rows) throws SQLException, IOException {
    return manager.copyIn("COPY coupon (code) FROM stdin", new StringReader(rows));
  }
}
