package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Blob;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** The keys that were valid in a REPEATABLE READ snapshot are checked again after its end. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class EndedSnapshotTest extends UndecidedWriteTest {
  private static final String QUERY = "SELECT quantity FROM stock WHERE id = 1";

  @Test
  void queryAfterARollbackToTheFirstSavepointReturnsNoUndecidedWrite() throws Exception {
    assumeTrue(engine != Engine.SQLITE && engine != Engine.POSTGRESQL);
    createStock();

    runInTransaction(
        reader -> {
          queryString(reader, QUERY); // It loads the table's definition.
          reader.commit();
          Savepoint savepoint = reader.setSavepoint();
          queryString(reader, QUERY);
          reader.rollback(savepoint);
          GlobalTransaction writer = beginWriter("UPDATE stock SET quantity = 99 WHERE id = 1");

          assertSerializationFailure(() -> queryString(reader, QUERY));
          wrapped.rollBack(writer);
        });
  }

  @Test
  void keysStayValidAfterARollbackToASavepointThatFollowsTheSnapshot() throws Exception {
    assumeTrue(engine != Engine.SQLITE);
    createStock();

    runInTransaction(
        reader -> {
          queryString(reader, QUERY); // It loads the table's definition.
          reader.commit();
          queryString(reader, QUERY);
          reader.rollback(reader.setSavepoint());
          GlobalTransaction writer = beginWriter("UPDATE stock SET quantity = 99 WHERE id = 1");

          assertThat(queryString(reader, QUERY)).isEqualTo("10");
          wrapped.rollBack(writer);
        });
  }

  @Test
  void queryAfterALargeObjectOfThePreviousTransactionReturnsNoUndecidedWrite() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL);
    createStock();
    database.execute(
        "CREATE TABLE document (id INT PRIMARY KEY, content OID)",
        "INSERT INTO document VALUES (1, lo_from_bytea(0, 'abc'))");

    runInTransaction(
        reader -> {
          queryString(reader, QUERY);
          Blob content;
          try (Statement statement = reader.createStatement();
              ResultSet rows =
                  statement.executeQuery("SELECT content FROM document WHERE id = 1")) {
            rows.next();
            content = rows.getBlob(1);
          }
          reader.commit();
          GlobalTransaction writer = beginWriter("UPDATE stock SET quantity = 99 WHERE id = 1");
          content.getBytes(1, 3);

          assertSerializationFailure(() -> queryString(reader, QUERY));
          wrapped.rollBack(writer);
        });
  }

  private void runInTransaction(ConnectionAction action) throws Exception {
    try (ServiceInstance instance =
            new ServiceInstance(
                database,
                pool -> {},
                DataSourceOptions.builder().setLockWaitTimeout(Duration.ofSeconds(3)).build());
        Connection reader = instance.getDataSource().getConnection()) {
      reader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      reader.setAutoCommit(false);
      action.runAction(reader);
    }
  }
}
