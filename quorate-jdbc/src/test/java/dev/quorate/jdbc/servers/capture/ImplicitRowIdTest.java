package dev.quorate.jdbc.servers.capture;

import static dev.quorate.jdbc.internal.product.Queries.queryStrings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** SQL cannot depend on an implicit row id, which the undo of a delete can change. */
@EnumSource(names = "SQLITE")
final class ImplicitRowIdTest extends EngineTest {
  private static final String REMEDY = "INTEGER PRIMARY KEY";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().excludeTable("audit");
  }

  @BeforeEach
  void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE product (sku TEXT PRIMARY KEY)",
        "CREATE TABLE depot (id INTEGER PRIMARY KEY)",
        "CREATE TABLE line (oid TEXT PRIMARY KEY)",
        "CREATE TABLE audit (note TEXT)",
        "CREATE VIEW numbered AS SELECT rowid AS id FROM product",
        "INSERT INTO product VALUES ('a')",
        "INSERT INTO depot VALUES (1)",
        "INSERT INTO line VALUES ('1')",
        "INSERT INTO audit VALUES ('a')");
  }

  @Test
  void queryOfAnImplicitIdIsRefusedInEveryScope() throws SQLException {
    for (String sql :
        List.of(
            "SELECT rowid FROM product WHERE sku = 'a'",
            "SELECT sku FROM product ORDER BY \"_ROWID_\"",
            "SELECT p.oid FROM depot JOIN product AS p",
            "SELECT (SELECT max(rowid) FROM product) FROM depot",
            "WITH ids AS (SELECT rowid AS id FROM product) SELECT id FROM ids",
            "WITH ids (id) AS (SELECT p.rowid FROM main.product p) SELECT id FROM ids",
            "WITH one AS (SELECT 1) SELECT rowid FROM product",
            "SELECT id FROM (SELECT [p].rowid id FROM \"product\" [p])",
            "SELECT (SELECT p.rowid FROM depot) FROM product p",
            "SELECT sku AS oid FROM product ORDER BY product.oid",
            "SELECT id FROM numbered")) {
      assertThatThrownBy(() -> queryLocally(sql), "%s", sql)
          .isInstanceOf(SQLFeatureNotSupportedException.class)
          .hasMessageContaining(REMEDY);
      wrapped.assertRefused("product", sql, REMEDY);
    }
  }

  @Test
  void writeThatUsesAnImplicitIdIsRefused() throws SQLException {
    wrapped.assertRefused("product", "DELETE FROM product WHERE rowid = 1", REMEDY);
    wrapped.assertRefused("product", "INSERT INTO product VALUES ('b') RETURNING rowid", REMEDY);
    wrapped.assertRefused("product", "DELETE FROM product WHERE sku = 'a' RETURNING rowid", REMEDY);
    wrapped.assertRefused("depot", "INSERT INTO depot SELECT rowid + 1 FROM product", REMEDY);
  }

  @Test
  void stableIdsAndOtherNamesAreAccepted() throws SQLException {
    for (String sql :
        List.of(
            "SELECT rowid FROM depot",
            "SELECT rowid FROM audit",
            "SELECT oid FROM line JOIN product",
            "SELECT d.rowid FROM depot d JOIN product",
            "SELECT 1 AS oid FROM product WHERE sku <> 'rowid'",
            "SELECT d.id oid FROM depot d JOIN product ORDER BY oid",
            "WITH ids AS (SELECT rowid AS id FROM depot) SELECT id FROM ids JOIN product",
            "SELECT (SELECT rowid FROM depot) FROM product",
            "SELECT /* quorate:unvalidated */ rowid FROM product")) {
      assertThat(queryLocally(sql)).as(sql).containsExactly("1");
    }
  }

  @Test
  void subqueryMayLimitAWriteByItsIds() throws SQLException {
    wrapped.assertUndone(
        "product",
        "DELETE FROM product WHERE rowid IN (SELECT p.rowid FROM product p ORDER BY sku LIMIT 1)");
  }

  private List<String> queryLocally(String sql) throws SQLException {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      return queryStrings(connection, sql);
    }
  }
}
