package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.internal.dialect.support.Queries.executeSql;
import static dev.quorate.jdbc.internal.dialect.support.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import java.io.ByteArrayInputStream;
import java.sql.PreparedStatement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** PostgreSQL's large objects and deferrable unique keys. */
@EnumSource(value = Engine.class, names = "POSTGRESQL")
final class PostgresqlUndoTest extends EngineTest {
  @Test
  void swapAcrossStatementsIsUndoneButDeferrableRowKeyIsRefused() throws Exception {
    createStock();
    database.execute(
        "ALTER TABLE stock ADD UNIQUE (quantity) DEFERRABLE",
        "CREATE TABLE seat (id INT PRIMARY KEY DEFERRABLE)");

    wrapped.assertUndone(
        List.of("stock"),
        connection -> {
          connection.setAutoCommit(false);
          executeSql(connection, "SET CONSTRAINTS ALL DEFERRED");
          executeSql(connection, "UPDATE stock SET quantity = 20 WHERE id = 1");
          executeSql(connection, "UPDATE stock SET quantity = 10 WHERE id = 2");
          connection.commit();
        });
    wrapped.assertRefused("seat", "INSERT INTO seat VALUES (1)", "its key is deferrable");
  }

  @Test
  void undoDeletesOnlyLargeObjectsThatBranchCreated() throws Exception {
    database.execute("CREATE TABLE document (id INT PRIMARY KEY, content OID)");
    String sharedOid = queryString(database.getConnection(), "SELECT lo_from_bytea(0, 'shared')");
    database.execute("INSERT INTO document VALUES (1, " + sharedOid + ")");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          for (String sql :
              List.of(
                  "INSERT INTO document VALUES (2, ?)",
                  "UPDATE document SET content = ? WHERE id = 1")) {
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
              statement.setBlob(1, new ByteArrayInputStream(new byte[] {1, 2}));
              statement.executeUpdate();
            }
            connection.setSavepoint();
          }
          executeSql(connection, "INSERT INTO document VALUES (3, " + sharedOid + ")");
          connection.commit();
        });
    String objectQuery =
        "SELECT oid FROM pg_largeobject_metadata WHERE oid IN ("
            + String.join(",", database.queryRows("SELECT content FROM document"))
            + ")";
    assertThat(database.queryRows(objectQuery)).hasSize(3);
    wrapped.rollBack(transaction);

    assertThat(database.queryRows(objectQuery)).containsExactly(sharedOid);
    assertThat(database.queryRows("SELECT * FROM document")).containsExactly("1," + sharedOid);
  }
}
