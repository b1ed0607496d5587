package dev.quorate.jdbc.servers.sessions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The locks of one resource do not protect the tables of another on the same server. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
class OtherResourceTest extends EngineTest {
  @Test
  void functionOfTheSameNameInAnotherResourceIsIgnored() throws Exception {
    try (WrappedDatabase other = new WrappedDatabase(engine)) {
      for (ScratchDatabase each : List.of(database, other.getDatabase())) {
        each.execute(
            "CREATE TABLE sale (id INT PRIMARY KEY)",
            "CREATE FUNCTION count_sales() RETURNS BIGINT %s RETURN (SELECT count(*) FROM sale)"
                .formatted(chooseSql("", "READS SQL DATA")));
      }
      wrapped.assertUndone("sale", "SELECT count_sales()", "INSERT INTO sale VALUES (1)");
    }
  }

  @Test
  void useOfASchemaThatAnotherResourceHasClaimedIsRefused() throws Exception {
    try (ScratchDatabase second = new ScratchDatabase(engine);
        WrappedDatabase other = new WrappedDatabase(engine);
        Connection ownerConnection = wrapped.getInstance().getDataSource().getConnection();
        Connection otherConnection = other.getInstance().getDataSource().getConnection()) {
      second.execute("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)");
      other.getDatabase().execute("CREATE TABLE copy (id INT PRIMARY KEY)");
      String table = second.getName() + ".stock";
      GlobalTransaction claim = wrapped.beginTransaction();
      wrapped.execute(claim, "INSERT INTO " + table + " VALUES (1, 7)");
      String update = "UPDATE " + table + " SET quantity = 0";

      assertThatThrownBy(() -> Queries.executeSql(otherConnection, update))
          .hasMessageContaining("writes that schema");
      other.assertRefused("copy", "INSERT INTO copy SELECT id FROM " + table, "writes that schema");

      wrapped.rollBack(claim);
      Queries.executeSql(ownerConnection, update);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT quantity FROM %s", "UPDATE %s SET quantity = quantity + 1"})
  void instanceThatAlreadyUsesASchemaNoticesItsFirstClaim(String sqlFormat) throws Exception {
    try (ScratchDatabase second = new ScratchDatabase(engine);
        WrappedDatabase other = new WrappedDatabase(engine);
        Connection otherConnection = other.getInstance().getDataSource().getConnection()) {
      second.execute(
          "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
          "INSERT INTO stock VALUES (1, 7)");
      String table = second.getName() + ".stock";
      String sql = sqlFormat.formatted(table);
      Queries.executeSql(otherConnection, sql);
      GlobalTransaction claim = wrapped.beginTransaction();
      wrapped.execute(claim, "UPDATE " + table + " SET quantity = 100");

      try {
        for (int attempt = 0; attempt < 2; attempt++) {
          assertThatThrownBy(() -> Queries.executeSql(otherConnection, sql))
              .hasMessageContaining("writes that schema");
        }
        assertThat(second.queryRows("SELECT quantity FROM stock")).containsExactly("100");
      } finally {
        claim.commit();
        wrapped.waitUntilSettled();
      }
      assertThat(second.queryRows("SELECT id FROM quorate_owner"))
          .containsExactlyInAnyOrder("1", "2");
    }
  }

  @Test
  void replicaNoticesTheFirstClaimOfASchema() throws Exception {
    try (ScratchDatabase second = new ScratchDatabase(engine);
        WrappedDatabase other = new WrappedDatabase(engine);
        Connection replica =
            other
                .getInstance()
                .getDataSource()
                .wrapReplica(other.getDatabase().createDataSource(""))
                .getConnection()) {
      second.execute(
          "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
          "INSERT INTO stock VALUES (1, 7)");
      String query = "SELECT quantity FROM " + second.getName() + ".stock";
      assertThat(Queries.queryStrings(replica, query)).containsExactly("7");
      GlobalTransaction claim = wrapped.beginTransaction();
      wrapped.execute(claim, "UPDATE " + second.getName() + ".stock SET quantity = 100");

      Throwable failure = catchThrowable(() -> Queries.queryStrings(replica, query));
      wrapped.rollBack(claim);

      assertThat(failure).hasMessageContaining("writes that schema");
    }
  }

  @Test
  void writeToSchemaOfAnotherResourceIsRefused() throws Exception {
    createStock();
    String table = database.getName() + ".stock";
    String update = "UPDATE " + table + " SET quantity = 0 WHERE id = 1";
    try (WrappedDatabase other = new WrappedDatabase(engine);
        Connection local = other.getInstance().getDataSource().getConnection()) {
      other.assertRefused(table, update, "belongs to another resource");
      assertThatThrownBy(() -> Queries.executeSql(local, update))
          .hasMessageContaining("belongs to another resource");
      String query = "SELECT quantity FROM " + table + " WHERE id = 1";
      assertThatThrownBy(() -> Queries.queryStrings(local, query))
          .hasMessageContaining("belongs to another resource");
      assertThat(Queries.queryStrings(local, query + " /* quorate:unvalidated */"))
          .containsExactly("10");
      other.getDatabase().execute("CREATE TABLE copy (id INT PRIMARY KEY)");
      String copy = "INSERT INTO copy SELECT id FROM " + table;
      other.assertRefused("copy", copy, "belongs to another resource");
      assertThatThrownBy(() -> Queries.executeSql(local, copy))
          .hasMessageContaining("belongs to another resource");
      assertThat(other.getDatabase().dumpTable("copy")).isEmpty();
    }
  }
}
