package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;

import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ScratchDatabase;
import java.sql.Savepoint;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** An unqualified name is captured in the schema that SQL text has made the default. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
final class NamespaceSwitchTest extends EngineTest {
  private static final String DEBIT = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1";

  @Test
  void writeFollowsDefaultSchema() throws Exception {
    createStock();
    try (ScratchDatabase other = new ScratchDatabase(engine)) {
      other.execute(
          "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
          "INSERT INTO stock VALUES (1, 500)");
      List<String> tables = List.of("stock", other.getName() + ".stock");
      String switchSql = chooseSql("SET search_path TO ", "USE ") + other.getName();
      wrapped.assertUndone(
          tables,
          connection -> {
            executeSql(connection, DEBIT);
            executeSql(connection, switchSql);
            executeSql(connection, DEBIT);
          });
      wrapped.assertUndone(
          tables,
          connection -> {
            connection.setAutoCommit(false);
            Savepoint savepoint = connection.setSavepoint();
            executeSql(connection, switchSql);
            executeSql(connection, DEBIT);
            connection.rollback(savepoint); // On PostgreSQL, this also reverts SET.
            executeSql(connection, DEBIT);
            connection.commit();
          });
      if (engine == Engine.POSTGRESQL) {
        assertRoleSelectsSchema(other, tables);
        for (String format :
            List.of(
                "SET LOCAL search_path TO %s", "SELECT set_config('search_path', '%s', true)")) {
          wrapped.assertUndone(
              tables,
              connection -> {
                connection.setAutoCommit(false);
                executeSql(connection, format.formatted(other.getName()));
                executeSql(connection, DEBIT);
                connection.commit();
                executeSql(connection, DEBIT);
                connection.commit();
              });
        }
      }
    }
  }

  private void assertRoleSelectsSchema(ScratchDatabase other, List<String> tables)
      throws Exception {
    database.execute("CREATE ROLE " + other.getName() + " SUPERUSER");
    wrapped.assertUndone(
        tables,
        connection -> {
          executeSql(connection, "SET search_path TO \"$user\", " + database.getName());
          executeSql(connection, DEBIT);
          executeSql(connection, "SET ROLE " + other.getName());
          executeSql(connection, DEBIT);
        });
  }
}
