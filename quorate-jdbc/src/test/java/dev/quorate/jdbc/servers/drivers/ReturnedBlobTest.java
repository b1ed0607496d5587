package dev.quorate.jdbc.servers.drivers;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.lang.reflect.Proxy;
import java.sql.Blob;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A {@code Blob} in the buffered rows of RETURNING. */
@MethodSource("listEngines")
final class ReturnedBlobTest extends EngineTest {
  private static final String COPY_SQL =
      "INSERT INTO archive SELECT id, content FROM document WHERE id = 1 RETURNING content";

  static List<Engine> listEngines() {
    return List.of(Engine.MARIADB);
  }

  @BeforeEach
  void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE document (id INT PRIMARY KEY, content LONGBLOB)",
        "CREATE TABLE archive (id INT PRIMARY KEY, content LONGBLOB)",
        "INSERT INTO document VALUES (1, x'80')");
  }

  /** Neither byte is valid UTF-8, so both have the same text. */
  @Test
  void replayComparesTheBytes() throws Exception {
    for (boolean returnsBlob : List.of(false, true)) {
      BufferedRows rows = readRows("x'80'", returnsBlob);

      assertThat(rows.hasSameValues(readRows("x'80'", returnsBlob))).isTrue();
      assertThat(rows.hasSameValues(readRows("x'81'", returnsBlob))).isFalse();
    }
  }

  @Test
  void replayIgnoresAChangeOfAReceivedBlob() throws Exception {
    BufferedRows rows = readRows("x'81'", /* returnsBlob= */ true);

    ((Blob) requireNonNull(rows.rows().get(0).get(0).value()))
        .setBytes(1, new byte[] {(byte) 0x80});

    assertThat(rows.hasSameValues(readRows("x'80'", /* returnsBlob= */ true))).isFalse();
  }

  @Test
  void eachGetterReturnsItsOwnBlob() throws Exception {
    wrapped.assertUndone(
        List.of("archive"),
        connection -> {
          try (Statement insert = connection.createStatement();
              ResultSet rows = insert.executeQuery(COPY_SQL)) {
            rows.next();
            Blob first = rows.getBlob(1);
            first.setBytes(1, new byte[] {1});
            first.free();
            assertThat(rows.getBlob(1).getBytes(1, 1)).containsExactly(0x80);
          }
        });
  }

  /** With {@code returnsBlob}, it imitates a driver whose {@code getObject} returns a Blob. */
  private BufferedRows readRows(String valueSql, boolean returnsBlob) throws SQLException {
    try (Statement query = database.getConnection().createStatement();
        ResultSet rows = query.executeQuery("SELECT " + valueSql)) {
      return BufferedRows.readAll(
          (ResultSet)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {ResultSet.class},
                  (proxy, method, arguments) ->
                      returnsBlob && method.getName().equals("getObject")
                          ? rows.getBlob(1)
                          : method.invoke(rows, arguments)));
    }
  }
}
