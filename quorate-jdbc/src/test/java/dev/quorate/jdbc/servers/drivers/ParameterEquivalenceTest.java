package dev.quorate.jdbc.servers.drivers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Each setter that the bare driver accepts stores the same value through the wrapper. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
class ParameterEquivalenceTest extends EngineTest {
  private interface Setter {
    void setParameter(PreparedStatement statement, Connection connection) throws SQLException;
  }

  @Test
  void streamsKeepTheirLength() throws Exception {
    List<Setter> setters = new ArrayList<>();
    // SQLite's driver stores the result of the stream's toString.
    for (int type :
        engine == Engine.SQLITE
            ? List.<Integer>of()
            : List.of(Types.BLOB, Types.LONGVARBINARY, Types.VARCHAR, Types.OTHER)) {
      setters.add((insert, connection) -> insert.setObject(1, createStream(), type));
      setters.add((insert, connection) -> insert.setObject(1, createStream(), type, 3_000));
    }
    setters.add((insert, connection) -> insert.setBlob(1, createStream(), 3_000));
    setters.add((insert, connection) -> insert.setBinaryStream(1, createStream(), 3_000));

    compareSetters(
        chooseSql("BLOB", "oid", "BLOB"),
        chooseSql("length(content)", "length(lo_get(content))", "length(content)"),
        setters);
  }

  @Test
  void arraysKeepElementsThatTheDriverCannotDecode() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has arrays");
    List<Setter> setters = new ArrayList<>();
    Map.of("timestamptz", Instant.EPOCH, "time", LocalTime.NOON, "money", "$5.00")
        .forEach(
            (type, element) ->
                setters.add(
                    (insert, connection) ->
                        insert.setArray(
                            1, connection.createArrayOf(type, new Object[] {element}))));

    compareSetters("text", "content", setters);
  }

  @Test
  void bytesThatTheDriverSerializesAreUndone() throws Exception {
    assumeTrue(engine.usesConnectorJ(), "Only Connector/J serializes a value of Types.OTHER");
    database.execute("CREATE TABLE document (id INT PRIMARY KEY, content VARBINARY(200))");
    wrapped.assertUndone(
        List.of("document"),
        connection -> {
          try (PreparedStatement insert =
              connection.prepareStatement("INSERT INTO document VALUES (1, ?)")) {
            insert.setObject(1, new byte[] {1, 2}, Types.OTHER);
            insert.executeUpdate();
          }
        });
  }

  private void compareSetters(String type, String expression, List<Setter> setters)
      throws Exception {
    database.execute("CREATE TABLE document (id INT PRIMARY KEY, content " + type + ")");
    int comparedCount = 0;
    for (Setter setter : setters) {
      List<String> expected;
      try {
        expected = storeValue(database.createDataSource(""), setter, expression);
      } catch (SQLException unsupported) {
        continue;
      }
      assertThat(storeValue(wrapped.getInstance().getDataSource(), setter, expression))
          .as("setter " + setters.indexOf(setter))
          .isEqualTo(expected);
      comparedCount++;
    }
    assertThat(comparedCount).isPositive();
  }

  private List<String> storeValue(DataSource source, Setter setter, String expression)
      throws SQLException {
    database.execute("DELETE FROM document");
    try (Connection connection = source.getConnection();
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO document VALUES (1, ?)")) {
      connection.setAutoCommit(false);
      setter.setParameter(insert, connection);
      insert.executeUpdate();
      connection.commit();
    }
    return database.queryRows("SELECT " + expression + " FROM document");
  }

  private static InputStream createStream() {
    return new ByteArrayInputStream(new byte[5_000]);
  }
}
