package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import javax.sql.DataSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** One instance reads with a cached definition, and another writes after DDL on that table. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class CachedIdentityTest extends UndecidedWriteTest {
  private static final String QUERY_SQL = "SELECT quantity FROM stock WHERE id = 1";
  private static final String COPY_SQL =
      "INSERT INTO report SELECT 1, quantity FROM stock WHERE id = 1";

  private DataSource reader;

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().setLockWaitTimeout(Duration.ofMillis(500));
  }

  @BeforeEach
  void loadDefinitions() throws SQLException {
    createStock();
    database.execute("CREATE TABLE report (id INTEGER PRIMARY KEY, quantity INT)");
    reader = wrapped.startInstance().getDataSource();
    executeOnReader(COPY_SQL);
    executeOnReader(QUERY_SQL);
    database.execute("DELETE FROM report");
  }

  @Test
  void readWaitsAfterAChangeOfThePrimaryKey() throws SQLException {
    database.execute(
        "DROP TABLE stock",
        "CREATE TABLE stock (id INT, quantity INT, depot INT, PRIMARY KEY (id, depot))",
        "INSERT INTO stock VALUES (1, 10, 1)");

    assertReadsWaitFor("UPDATE stock SET quantity = 7 WHERE id = 1");
  }

  @Test
  void readWaitsAfterAViewHasTakenTheNameOfItsTable() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "Only its tables have an object id");
    database.execute(
        "ALTER TABLE stock RENAME TO inventory", "CREATE VIEW stock AS SELECT * FROM inventory");

    assertReadsWaitFor("UPDATE inventory SET quantity = 7 WHERE id = 1");
  }

  @Test
  void readOfAnotherRowIgnoresAWriterAfterOtherDdl() throws SQLException {
    database.execute(
        "ALTER TABLE stock ADD COLUMN note INT", "CREATE INDEX by_depot ON stock (depot)");
    GlobalTransaction writer = beginWriter("UPDATE stock SET quantity = 7 WHERE id = 2");

    executeOnReader(QUERY_SQL);

    wrapped.rollBack(writer);
  }

  private void assertReadsWaitFor(String writeSql) throws SQLException {
    GlobalTransaction writer = beginWriter(writeSql);
    assertSerializationFailure(() -> executeOnReader(QUERY_SQL));
    for (String sql : new String[] {QUERY_SQL, COPY_SQL}) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      try (TransactionContext.Scope ignored = transaction.getContext().bind()) {
        assertSerializationFailure(() -> executeOnReader(sql));
      }
      transaction.rollback();
    }
    wrapped.rollBack(writer);
  }

  private void executeOnReader(String sql) throws SQLException {
    try (Connection connection = reader.getConnection()) {
      executeSql(connection, sql);
    }
  }
}
