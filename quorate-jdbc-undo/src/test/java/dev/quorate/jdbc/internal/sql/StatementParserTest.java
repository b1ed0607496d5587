package dev.quorate.jdbc.internal.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.SqlSyntax.Feature;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Direct;
import dev.quorate.jdbc.internal.sql.ParsedStatement.LockingRead;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Unsupported;
import java.sql.SQLException;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StatementParserTest {
  private static final SqlSyntax POSTGRESQL =
      SqlSyntax.of(
          Feature.ESCAPE_STRINGS,
          Feature.DOLLAR_QUOTES,
          Feature.NESTED_COMMENTS,
          Feature.ESCAPED_QUESTION_MARKS);
  private static final SqlSyntax MYSQL =
      SqlSyntax.of(
          Feature.BACKSLASH_ESCAPES,
          Feature.DOUBLE_QUOTED_STRINGS,
          Feature.BACKTICK_IDENTIFIERS,
          Feature.MYSQL_COMMENTS,
          Feature.PIPES_AS_OR);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1; DELETE FROM t",
        "SELECT 1 --\r; DELETE FROM t",
        "SELECT 'a\\'; DELETE FROM t --'",
        "CREATE TABLE u (id INT); DELETE FROM t",
        "WITH d AS (DELETE FROM t RETURNING *) SELECT * FROM d",
        "WITH d AS MATERIALIZED (WITH e AS (SELECT 1) UPDATE t SET a = 1) SELECT 1",
        "(WITH d AS (INSERT INTO t VALUES (1)) SELECT 1)",
        "WITH d AS (SELECT 1) MERGE INTO t USING d ON true WHEN MATCHED THEN DELETE RETURNING 1",
        "SELECT * INTO u FROM t",
        "EXPLAIN (ANALYZE) DELETE FROM t",
        "INSERT ALL INTO t VALUES (1) SELECT 1",
        "DELETE FROM t WHERE CURRENT OF c",
        "SET STATEMENT max_statement_time = 1 FOR DELETE FROM t",
        "SET @@session.autocommit = 1",
        "DO $$ BEGIN DELETE FROM t; END $$",
        "COPY t FROM STDIN",
      })
  void hiddenWriteIsUnsupported(String sql) throws SQLException {
    assertThat(StatementParser.parseStatement(sql, POSTGRESQL)).isInstanceOf(Unsupported.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ';DELETE', \"FOR UPDATE\", $x$ ; $$ $x$, E'\\';' FROM t;",
        "/* a /* nested */ ; */ SELECT replace(a, 'x', 'y'), t.into FROM t -- ; DELETE",
        "WITH replace AS (SELECT 1) (SELECT * FROM replace)",
        "EXPLAIN UPDATE t SET a = 1",
      })
  void readIsNotMistakenForWrite(String sql) throws SQLException {
    assertThat(StatementParser.parseStatement(sql, POSTGRESQL))
        .isInstanceOfSatisfying(
            Direct.class, direct -> assertThat(direct.kind()).isEqualTo(Direct.Kind.READ));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id = 1 OR a = 2",
        "id = 1 AND a = 2 || b",
        "a BETWEEN 0 AND id = 1",
        "NOT id = 1",
        "id = 1 + a",
        "id = 1e3",
        "id = 1 IS NOT TRUE",
        "id >= 1",
        "id NOT IN (1)",
        "id = 'a' COLLATE utf8mb4_bin",
        "id = 'a\\n'",
        "id = 1--1",
        "CASE WHEN a AND id = 1 AND b THEN 0 ELSE 1 END",
      })
  void predicateThatMayMatchOtherKeysHasNoEquality(String predicate) throws SQLException {
    assertThat(
            parseModification("DELETE FROM t WHERE " + predicate, MYSQL).selection().equalities())
        .isEmpty();
  }

  @Test
  void equalitiesAreFoundInNestedConjunctions() throws SQLException {
    Modification delete =
        parseModification(
            "DELETE FROM t WHERE x BETWEEN ? AND ? AND (t.`a` = ? AND (y OR z)) AND b IN (-2, 'it''s')",
            MYSQL);

    assertThat(delete.selection().equalities())
        .extracting(ParsedStatement.Equality::values)
        .containsExactly(
            List.of(new Operand.Parameter(3)),
            List.of(new Operand.Literal(-2L), new Operand.Literal("it's")));
  }

  @Test
  void clausesKeepTheirTextAndParameterIndexes() throws SQLException {
    Modification update =
        parseModification(
            "UPDATE s.t x SET a = ARRAY[?, 2], b = c IS DISTINCT FROM ? FROM u WHERE j ?? /* ? */ ? RETURNING x.a -- end",
            POSTGRESQL);

    assertThat(update.assignments()).hasSize(2);
    assertThat(update.selection().sources())
        .extracting(SqlFragment::text)
        .containsExactly("s.t x", "u");
    assertThat(update.selection().predicate())
        .isEqualTo(new SqlFragment("j ?? /* ? */ ?", List.of(3)));
    assertThat(update.returningList().text()).isEqualTo("x.a");
  }

  @Test
  void lockingReadKeepsOrderAndLimit() throws SQLException {
    LockingRead read =
        (LockingRead)
            StatementParser.parseStatement(
                "SELECT a n FROM t WHERE b ORDER BY n FOR UPDATE SKIP LOCKED LIMIT 1", POSTGRESQL);

    assertThat(
            List.of(
                read.selectList(),
                read.selection().predicate(),
                read.selection().orderClause(),
                read.lockingClause(),
                read.selection().limitClause()))
        .extracting(SqlFragment::text)
        .containsExactly("a n", "b", "ORDER BY n", "FOR UPDATE SKIP LOCKED", "LIMIT 1");
  }

  @Test
  void malformedOrExcessiveTextIsRejected() {
    assertThatThrownBy(() -> StatementParser.parseStatement("SELECT 'a", MYSQL))
        .hasMessage("The quote at offset 7 is not closed");
    assertThatThrownBy(
            () -> StatementParser.parseStatement("SELECT 1 /*! ; DELETE FROM t */", MYSQL))
        .hasMessageContaining("executable comment");
    assertThatThrownBy(
            () -> StatementParser.parseStatement("SELECT " + "(".repeat(1_000_000), MYSQL))
        .hasMessageContaining("nested over 500");
  }

  @Property(tries = 20_000, seed = "3")
  void arbitraryTokensParseOrFailWithSqlException(@ForAll("createStatements") String sql) {
    assertThat(catchThrowable(() -> StatementParser.parseStatement(sql, MYSQL)))
        .matches(failure -> failure == null || failure instanceof SQLException);
  }

  @Provide
  Arbitrary<String> createStatements() {
    Arbitrary<String> tokens =
        Arbitraries.of(
            ("t a . , = ? 1 - 'x' * () (a) (?,1) (SELECT) AS SET FROM WHERE AND IN VALUES ON DUPLICATE"
                    + " UPDATE CONFLICT USING JOIN ORDER BY LIMIT RETURNING FOR INTO OR DEFAULT SELECT")
                .split(" ", -1));
    return Arbitraries.of(
            "INSERT INTO t ",
            "UPDATE t SET ",
            "UPDATE ",
            "DELETE FROM t ",
            "DELETE ",
            "SELECT a FROM ",
            "WITH ",
            "")
        .flatMap(verb -> tokens.list().ofMaxSize(8).map(tail -> verb + String.join(" ", tail)));
  }

  private static Modification parseModification(String sql, SqlSyntax syntax) throws SQLException {
    return (Modification) StatementParser.parseStatement(sql, syntax);
  }
}
