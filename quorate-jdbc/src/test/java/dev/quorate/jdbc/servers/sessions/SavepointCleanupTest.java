package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Savepoint;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When pgJDBC releases its automatic savepoints, those of the application and the wrapper stay. */
final class SavepointCleanupTest {
  @ParameterizedTest
  @ValueSource(strings = {"always", "conservative"})
  void savepointSurvivesTheDriversCleanup(String autosave) throws Exception {
    try (WrappedDatabase wrapped =
        WrappedDatabase.createWithUrlOptions(
            Engine.POSTGRESQL, "&cleanupSavepoints=true&autosave=" + autosave)) {
      ScratchDatabase database = wrapped.getDatabase();
      database.execute("CREATE TABLE item (id INT PRIMARY KEY)");
      wrapped.assertUndone(
          List.of("item"),
          connection -> {
            connection.setAutoCommit(false);
            executeSql(connection, "INSERT INTO item VALUES (1)");
            Savepoint savepoint = connection.setSavepoint();
            executeSql(connection, "INSERT INTO item VALUES (2)");
            connection.rollback(savepoint);
            executeSql(connection, "INSERT INTO item VALUES (3)");
            connection.releaseSavepoint(savepoint);
            connection.commit();
            assertThat(database.queryRows("SELECT id FROM item")).containsExactly("1", "3");
          });
    }
  }
}
