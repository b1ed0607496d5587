package dev.quorate.jdbc.servers.drivers;

import static java.sql.Statement.RETURN_GENERATED_KEYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.io.Reader;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** The settings and results of a captured write are those of the bare driver. */
@EnumSource(value = Engine.class, names = "SQLITE")
final class WriteApiTest extends EngineTest {
  private static final String INSERT = "INSERT INTO note (body) VALUES ('a'), ('b')";

  private Connection connection;
  private Statement statement;

  @BeforeEach
  void openStatement() throws SQLException {
    database.execute("CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT)");
    connection = wrapped.getInstance().getDataSource().getConnection();
    statement = connection.createStatement();
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  @Test
  void generatedKeyIsLastRowIdWithOrWithoutRequest() throws SQLException {
    statement.executeUpdate(INSERT);
    assertThat(readRows(statement.getGeneratedKeys())).containsExactly("2");
    statement.executeUpdate(INSERT, RETURN_GENERATED_KEYS);
    assertThat(readRows(statement.getGeneratedKeys())).containsExactly("4");
  }

  @Test
  void returnedRowsAreNotGeneratedKeys() throws SQLException {
    assertThat(statement.execute(INSERT + " RETURNING body", RETURN_GENERATED_KEYS)).isTrue();
    assertThat(readRows(statement.getResultSet())).containsExactly("a", "b");
    assertThat(readRows(statement.getGeneratedKeys())).containsExactly("2");
  }

  @Test
  void maxRowsLimitsOnlyReturnedRows() throws SQLException {
    statement.setMaxRows(1);
    assertThat(readRows(statement.executeQuery(INSERT + " RETURNING body"))).containsExactly("a");
    assertThat(database.queryRows("SELECT body FROM note")).hasSize(2);
  }

  @Test
  void setterConsumesOnlyItsLengthOfReader() throws SQLException {
    Reader reader = new StringReader("aabb");
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO note (body) VALUES (?), (?)")) {
      insert.setCharacterStream(1, reader, 2);
      insert.setCharacterStream(2, reader, 2);
      insert.executeUpdate();
    }
    assertThat(database.queryRows("SELECT body FROM note ORDER BY id")).containsExactly("aa", "bb");
  }

  @Test
  void failedExecuteQueryWritesNothing() throws SQLException {
    assertThatThrownBy(() -> statement.executeQuery(INSERT)).isInstanceOf(SQLException.class);
    assertThat(database.queryRows("SELECT body FROM note")).isEmpty();
  }

  @Test
  void executeQueryClassifiesAWriteByItsTokens() throws SQLException {
    database.execute("ALTER TABLE note ADD is_returning INT");
    for (String sql :
        List.of(
            "/* save */ " + INSERT,
            INSERT + " -- RETURNING id",
            "INSERT INTO note (body) VALUES ('returning')",
            "INSERT INTO note (is_returning) VALUES (1)",
            "WITH source AS (SELECT 'a') INSERT INTO note (body) SELECT * FROM source")) {
      assertThatThrownBy(() -> statement.executeQuery(sql)).isInstanceOf(SQLException.class);
      assertThat(database.queryRows("SELECT id FROM note")).as(sql).isEmpty();
    }
    assertThat(readRows(statement.executeQuery("/* save */ " + INSERT + " RETURNING body")))
        .containsExactly("a", "b");
    assertThat(
            readRows(
                statement.executeQuery(
                    "WITH source AS (SELECT 1) SELECT REPLACE('a', 'a', 'c') FROM source")))
        .containsExactly("c");
  }

  private static List<String> readRows(ResultSet result) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      rows.add(result.getString(1));
    }
    return rows;
  }
}
