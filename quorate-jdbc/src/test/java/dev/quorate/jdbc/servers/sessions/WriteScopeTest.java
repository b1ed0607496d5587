package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Which statements need a scope with the default options. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
class WriteScopeTest extends EngineTest {
  private static final String INCREMENT = "UPDATE counter SET total = total + 1";

  @Test
  void writesNeedScopeAndQueriesDoNot() throws SQLException {
    database.execute(
        "CREATE TABLE counter (id INT PRIMARY KEY, total INT)",
        "INSERT INTO counter VALUES (1, 0)",
        "CREATE PROCEDURE increment_total() " + formatBody(INCREMENT + ";"),
        "CREATE FUNCTION add_one() RETURNS INT " + formatBody(INCREMENT + "; RETURN 1;"),
        "CREATE FUNCTION get_total() RETURNS INT "
            + formatBody("RETURN (SELECT total FROM counter);"));
    List<String> queries =
        new ArrayList<>(List.of("SELECT get_total()", "SELECT * FROM counter FOR UPDATE"));
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "CREATE EXTENSION pg_trgm",
          "CREATE EXTENSION pgcrypto",
          "CREATE FUNCTION evaluate_query() RETURNS INT STABLE "
              + formatBody("EXECUTE 'SELECT 1'; RETURN 1;"));
      queries.addAll(
          List.of(
              "SELECT similarity('a', 'b') FROM counter",
              "SELECT digest('a', 'md5')",
              "SELECT evaluate_query()"));
    }
    DataSourceOptions options = DataSourceOptions.DEFAULTS;

    try (ServiceInstance instance =
            new ServiceInstance(database, pool -> {}, options, options.isStrict());
        Connection connection = instance.getDataSource().getConnection()) {
      for (String sql :
          List.of(
              INCREMENT,
              "CALL increment_total()",
              "SELECT add_one()",
              "SELECT add_one() FOR UPDATE")) {
        assertThatThrownBy(() -> executeSql(connection, sql), "%s", sql)
            .hasMessageContaining("without a declared scope");
        TransactionContext.runLocal(() -> executeSql(connection, sql));
      }
      for (String sql : queries) {
        assertThatCode(() -> executeSql(connection, sql)).as(sql).doesNotThrowAnyException();
      }
    }

    assertThat(database.queryRows("SELECT total FROM counter")).containsExactly("4");
  }

  @Test
  void excludedTableNeedsNoScopeBesideInstanceThatDoesNotExcludeIt() throws SQLException {
    database.execute("CREATE TABLE shedlock (id INT PRIMARY KEY)");
    DataSourceOptions options = DataSourceOptions.builder().excludeTable("shedlock").build();

    try (ServiceInstance updated =
            new ServiceInstance(database, pool -> {}, options, options.isStrict());
        ServiceInstance restarted =
            new ServiceInstance(database, pool -> {}, DataSourceOptions.DEFAULTS);
        Connection connection = updated.getDataSource().getConnection()) {
      await().atMost(TestCluster.TIMEOUT).until(restarted.getDataSource()::awaitDeclarations);

      executeSql(connection, "INSERT INTO shedlock VALUES (1)");
    }

    assertThat(database.queryRows("SELECT id FROM shedlock")).containsExactly("1");
  }

  private String formatBody(String statements) {
    return chooseSql("LANGUAGE plpgsql AS $$ BEGIN %s END $$", "READS SQL DATA BEGIN %s END")
        .formatted(statements);
  }
}
