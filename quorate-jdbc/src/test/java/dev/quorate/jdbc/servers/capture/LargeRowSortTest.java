package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ordered writes of rows that exceed MySQL's {@code sort_buffer_size}. */
@MethodSource("listEngines")
final class LargeRowSortTest extends UndecidedWriteTest {
  private static final String UPDATE = "UPDATE document SET priority = 0 ORDER BY priority LIMIT 1";

  static List<Engine> listEngines() {
    return List.of(Engine.MYSQL);
  }

  @Test
  void orderedWriteSucceedsAndIsUndone() throws Exception {
    createDocuments("id INT PRIMARY KEY, position INT UNIQUE");
    for (String sql :
        List.of(
            UPDATE,
            "DELETE FROM document ORDER BY priority LIMIT 2",
            "UPDATE document SET position = position + 1 ORDER BY priority",
            "UPDATE document SET id = id + 10 ORDER BY priority")) {
      wrapped.assertUndone("document", sql);
    }
    wrapped.rollBack(beginWriter("SELECT id FROM document ORDER BY priority LIMIT 1 FOR UPDATE"));
    executeLocalUpdate();
    assertThat(database.queryRows("SELECT id FROM document WHERE priority = 0"))
        .containsExactly("3");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void orderedWriteWithoutKeySucceeds() throws Exception {
    createDocuments("id INT, position INT");
    database.execute(UPDATE);
    assertThatCode(this::executeLocalUpdate).doesNotThrowAnyException();
  }

  private void executeLocalUpdate() throws SQLException {
    try (Connection local = wrapped.getInstance().getDataSource().getConnection()) {
      assertThat(executeUpdate(local, UPDATE)).isOne();
    }
  }

  private void createDocuments(String firstColumns) throws SQLException {
    database.execute(
        "CREATE TABLE document (" + firstColumns + ", priority INT, body JSON)",
        "INSERT INTO document VALUES (1, 1, 30, '1'), (2, 2, 20, '2'),"
            + " (3, 3, 10, JSON_ARRAY(REPEAT('x', 3000000)))");
  }
}
