package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.StatementComparison;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The wrapper's own queries do not change which rows a statement selects, which error it raises, or
 * how often its side effects occur. Each form of statement is combined with each predicate.
 */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class PredicateEvaluationTest extends EngineTest {
  private static final List<String> TABLES = List.of("coupon", "tag", "copy");

  @BeforeEach
  void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE coupon (id INT PRIMARY KEY, code VARCHAR(9), cents INT)",
        "INSERT INTO coupon VALUES (1, '100', 1), (2, '200-B', 2), (3, 'abc', 3), (4, '4', 4)",
        "CREATE TABLE tag (id INT, code VARCHAR(9), cents INT)",
        "INSERT INTO tag SELECT * FROM coupon",
        "CREATE TABLE copy (copy_id INT PRIMARY KEY, copy_cents INT)");
  }

  @Test
  void resultsAndSideEffectsMatchDriver() throws SQLException {
    List<String> predicates =
        new ArrayList<>(List.of("cents > 2", "code = 100", "code = 200", "code = 0"));
    int plainCount = predicates.size();
    List<String> resets = List.of();
    List<String> queries = new ArrayList<>(TABLES.stream().map("SELECT * FROM "::concat).toList());
    if (engine == Engine.POSTGRESQL) {
      database.execute("CREATE SEQUENCE calls");
      predicates.add("nextval('calls') % 2 = 0");
      resets = List.of("SELECT setval('calls', 1)");
      queries.add("SELECT last_value FROM calls");
    } else if (engine.isMysqlFamily()) {
      predicates.add("(@calls := @calls + 1) % 3 = 0");
      resets = List.of("SET @calls = 1");
      queries.add("SELECT @calls");
    }
    StatementComparison comparison = new StatementComparison(wrapped, TABLES, resets, queries);
    List<Executable> checks = new ArrayList<>();
    for (String predicate : predicates) {
      boolean hasSideEffects = predicates.indexOf(predicate) >= plainCount;
      for (String form : listWriteForms()) {
        checks.add(() -> comparison.assertEquivalent(form.formatted(predicate), hasSideEffects));
      }
      for (String form :
          List.of(
              "INSERT INTO copy SELECT id, CASE WHEN %s THEN 1 END FROM coupon WHERE id > 0"
                  + getConflictClause(),
              "SELECT id FROM coupon WHERE %s FOR UPDATE",
              "SELECT id FROM coupon WHERE %s LIMIT 1 FOR UPDATE",
              "SELECT id, %s FROM coupon WHERE cents = 2 ORDER BY 1 LIMIT 1 FOR UPDATE")) {
        if (engine != Engine.SQLITE || form.startsWith("INSERT")) {
          checks.add(() -> comparison.assertEquivalent(form.formatted(predicate), false));
        }
      }
    }
    assertAll(checks);
  }

  @Test
  void joinWithRandomRowsChangesAllOfThem() throws SQLException {
    StatementComparison comparison = new StatementComparison(wrapped, TABLES, List.of(), List.of());
    for (int runIndex = 0; runIndex < 4; runIndex++) {
      comparison.assertEquivalent(
          getJoinForm().formatted("1 = 1 ORDER BY " + chooseSql("random()", "RAND()")), true);
    }
  }

  @Test
  void viewsAndFunctionsOfWriteSeeRowsThatAreNewerThanSnapshot() throws SQLException {
    database.execute(
        "CREATE TABLE redemption (coupon_id INT PRIMARY KEY)",
        "CREATE VIEW redeemed AS SELECT coupon_id, COUNT(*) AS use_count FROM redemption GROUP BY coupon_id");
    List<String> predicates = new ArrayList<>(List.of("id IN (SELECT coupon_id FROM redeemed)"));
    if (engine.isMysqlFamily()) {
      database.execute(
          "CREATE FUNCTION count_uses(sought_id INT) RETURNS INT READS SQL DATA RETURN (SELECT COUNT(*) FROM redemption WHERE coupon_id = sought_id)");
      predicates.add("count_uses(id) = 0");
    }
    try (Connection bare = database.createDataSource("").getConnection();
        Connection local = wrapped.getInstance().getDataSource().getConnection()) {
      for (String predicate : predicates) {
        for (String form : listWriteForms()) {
          String sql = form.formatted(predicate);
          assertThat(runAfterConcurrentUpdate(local, sql))
              .as(sql)
              .isEqualTo(runAfterConcurrentUpdate(bare, sql));
        }
      }
    }
  }

  private List<String> runAfterConcurrentUpdate(Connection connection, String sql)
      throws SQLException {
    database.execute("DELETE FROM redemption", "INSERT INTO redemption VALUES (1)");
    connection.setAutoCommit(false);
    if (engine != Engine.SQLITE) { // Its transactions cannot write from an old snapshot.
      Queries.executeSql(connection, "SELECT cents FROM coupon WHERE id = 4");
    }
    database.execute("UPDATE redemption SET coupon_id = 2");
    Queries.executeSql(connection, sql);
    List<String> rows = new ArrayList<>();
    for (String table : TABLES) {
      rows.addAll(
          Queries.queryRows(
              connection, "SELECT * FROM " + table + " ORDER BY 1", ScratchDatabase::formatRow));
    }
    connection.rollback();
    return rows;
  }

  private List<String> listWriteForms() {
    return List.of(
        "UPDATE coupon SET cents = 0 WHERE %s",
        "UPDATE coupon SET cents = 0 WHERE id IN (1, 2) AND %s",
        "DELETE FROM coupon WHERE %s",
        "UPDATE tag SET cents = 0 WHERE %s",
        getJoinForm(),
        "INSERT INTO copy SELECT id, cents FROM coupon WHERE %s",
        "INSERT INTO copy SELECT id, cents FROM coupon WHERE %s" + getConflictClause());
  }

  private String getJoinForm() {
    String source = "(SELECT id AS chosen_id FROM tag WHERE %s LIMIT 2) chosen";
    return chooseSql(
        "UPDATE coupon SET cents = 0 FROM " + source + " WHERE id = chosen_id",
        "UPDATE coupon JOIN " + source + " ON id = chosen_id SET cents = 0");
  }

  private String getConflictClause() {
    return chooseSql(" ON CONFLICT (copy_id) DO UPDATE SET", " ON DUPLICATE KEY UPDATE")
        + " copy_cents = 0";
  }
}
