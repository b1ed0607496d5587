package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.internal.dialect.support.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.FailureKind;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.proxy.MigrationConnection;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** In a transaction, MariaDB's catalog omits a table that DDL has locked. */
@EnumSource(names = {"MARIADB", "MARIADB_WITH_CONNECTOR_J"})
final class SkippedDefinitionTest extends EngineTest {
  @Test
  void tableThatDdlHasLockedIsNotTakenForDropped() throws Exception {
    createStock();
    database.execute("CREATE TABLE tag (id INT PRIMARY KEY)", "CREATE TABLE note (id INT)");
    Dialect dialect = MigrationConnection.findResourceDialect(database.createDataSource(""));
    TableName stock = new TableName(database.getName(), "stock");
    try (Connection reader = DriverManager.getConnection(database.getUrl());
        Connection blocker = DriverManager.getConnection(database.getUrl());
        Connection migrator = DriverManager.getConnection(database.getUrl())) {
      reader.setAutoCommit(false);
      executeSql(reader, "SELECT * FROM note");
      blocker.setAutoCommit(false);
      executeSql(blocker, "SELECT * FROM tag");
      // It locks the names in ascending order, so it holds stock while it waits for tag.
      String ddl = "RENAME TABLE stock TO swap, swap TO stock, tag TO topic";
      FutureTask<Boolean> migration =
          new FutureTask<>(() -> migrator.createStatement().execute(ddl));
      new Thread(migration).start();
      String waiterSql =
          "SELECT 1 FROM information_schema.processlist WHERE db = database() AND state LIKE '%metadata lock'";
      createWait().until(() -> !database.queryRows(waiterSql).isEmpty());

      try {
        // The locked table could have a foreign key to this one.
        TableName note = new TableName(database.getName(), "note");
        assertThatThrownBy(() -> dialect.loadTable(reader, note))
            .isInstanceOfSatisfying(
                SQLException.class,
                failure ->
                    assertThat(dialect.classifyFailure(failure))
                        .isEqualTo(FailureKind.LOCK_TIMEOUT));

        FutureTask<Optional<TableMetadata>> load =
            new FutureTask<>(() -> dialect.loadTable(reader, stock));
        new Thread(load).start();
        createWait().until(() -> load.isDone() || database.queryRows(waiterSql).size() == 2);
        blocker.commit();
        assertThat(load.get().orElseThrow().primaryKey()).containsExactly("id");
      } finally {
        blocker.commit();
        migration.get();
      }
    }
  }
}
