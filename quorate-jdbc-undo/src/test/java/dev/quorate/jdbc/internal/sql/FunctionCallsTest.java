package dev.quorate.jdbc.internal.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FunctionCallsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      emptyValue = "",
      textBlock =
          """
          SELECT a, b FROM t x, s.u WHERE c IN (d, e) ORDER BY f, g              | t s.u   | ''
          SELECT * FROM (t JOIN u USING (id, code)) LEFT JOIN v ON f(a, b), w    | t u v w | f
          SELECT (SELECT max(a) FROM t), extract(YEAR FROM b) FROM s.f(c, d), u  | t u     | max extract f
          SELECT * FROM t USE INDEX FOR ORDER BY (i), u                          | t u     | BY
          SELECT * FROM f() WITH ORDINALITY, ONLY t, LATERAL (TABLE u) x         | ONLY t u | f LATERAL
          SELECT * FROM t JOIN u ON a = b AT TIME ZONE c, v FOR UPDATE OF t      | t u v   | ''
          WITH c AS (SELECT * FROM t), d AS (SELECT 1) SELECT * FROM c           | t c     | ''
          UPDATE t, u SET a = 1, b = 2 WHERE a IS DISTINCT FROM b                | t u     | ''
          UPDATE t SET a = 1, b = 2 FROM u, v                                    | t u v   | ''
          DELETE FROM t USING u, v WHERE EXISTS (SELECT 1)                       | t u v   | ''
          INSERT INTO t (a) VALUES (1) ON CONFLICT (a) DO UPDATE SET a = 1, b = 2 | ''     | ''
          SELECT "in"(1), s.in(1)                                                | ''      | in in
          """)
  void findsRelationsAndCalls(String sql, String expectedRelations, String expectedCalls)
      throws SQLException {
    FunctionCalls calls = FunctionCalls.findCalls(sql, new SqlSyntax(Set.of()));
    assertThat(calls.relations().stream().map(Object::toString).collect(joining(" ")))
        .isEqualTo(expectedRelations);
    assertThat(calls.calls().stream().map(call -> call.name().text()).collect(joining(" ")))
        .isEqualTo(expectedCalls);
  }
}
