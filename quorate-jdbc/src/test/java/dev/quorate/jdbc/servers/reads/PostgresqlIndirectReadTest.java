package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ProvisionalReads;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** The reads of operators, casts, domains, aggregates and materialized views are validated. */
@EnumSource(value = Engine.class, names = "POSTGRESQL")
final class PostgresqlIndirectReadTest extends UndecidedWriteTest {
  private static final String WRITE = "UPDATE stock SET quantity = 7 WHERE id = 1";
  private static final String READ = "SELECT quantity FROM stock WHERE id = 1";
  private static final String BODY = " RETURNS INT LANGUAGE sql AS '" + READ + "'";

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
    database.execute("CREATE TABLE report (id INT PRIMARY KEY, total INT)");
  }

  @Test
  @ProvisionalReads
  void namedObjectsAreValidatedOnlyWhereTheyAreUsed() throws Exception {
    database.execute(
        "CREATE TABLE shop AS SELECT 1 AS id",
        "CREATE FUNCTION get_amount(INT, INT)" + BODY,
        "CREATE FUNCTION amount(shop)" + BODY,
        "CREATE OPERATOR <+> (LEFTARG = INT, RIGHTARG = INT, FUNCTION = get_amount)",
        "CREATE AGGREGATE last_amount(INT) (SFUNC = get_amount, STYPE = INT)",
        "CREATE VIEW operation AS SELECT 1 <+> 1 AS total");
    for (String query :
        List.of(
            "SELECT 1 <+> 1",
            "SELECT last_amount(1)",
            "SELECT s.amount FROM shop s",
            "SELECT total FROM operation")) {
      assertCopyOfUndoneValueFails(query);
    }
    wrapped.assertDoesNotWait(WRITE, "INSERT INTO report SELECT 1, id + 1 FROM shop");
  }

  @Test
  @ProvisionalReads
  void castIsValidated() throws Exception {
    database.execute(
        "CREATE TYPE article AS ENUM ('pen')",
        "CREATE FUNCTION get_amount(article)" + BODY,
        "CREATE CAST (article AS INT) WITH FUNCTION get_amount(article)");
    assertCopyOfUndoneValueFails("SELECT CAST(article 'pen' AS INT)");
  }

  @Test
  void domainConstraintIsValidated() throws Exception {
    database.execute(
        "CREATE FUNCTION get_amount()" + BODY,
        "CREATE DOMAIN available AS INT CHECK (VALUE <= get_amount())",
        "ALTER TABLE report ALTER total TYPE available");
    runAfterUndo(
        WRITE,
        Scope.GLOBAL,
        connection -> executeSql(connection, "INSERT INTO report VALUES (1, 9)"));
    assertThat(database.queryRows("SELECT total FROM report")).containsExactly("9");
  }

  @Test
  void materializedViewKeepsNoUndoneValue() throws Exception {
    for (String sql :
        List.of("CREATE MATERIALIZED VIEW amount AS " + READ, "REFRESH MATERIALIZED VIEW amount")) {
      runAfterUndo(WRITE, Scope.LOCAL, connection -> executeSql(connection, sql));
      assertThat(database.queryRows("TABLE amount")).containsExactly("10");
    }
  }

  private void assertCopyOfUndoneValueFails(String query) throws SQLException {
    for (Scope scope : Scope.values()) {
      assertSerializationFailure(
          () -> runAfterUndo(WRITE, scope, IndirectReadTest.createCopy(query)));
      assertThat(database.queryRows("SELECT * FROM report")).isEmpty();
    }
  }
}
