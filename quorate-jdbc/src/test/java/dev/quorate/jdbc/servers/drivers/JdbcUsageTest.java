package dev.quorate.jdbc.servers.drivers;

import static org.junit.jupiter.api.Assertions.assertAll;

import dev.quorate.jdbc.QuorateConnection;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.undo.ReferenceTest;
import java.io.ByteArrayInputStream;
import java.io.StringReader;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.JDBCType;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.Calendar;
import java.util.List;
import java.util.TimeZone;
import java.util.stream.IntStream;
import javax.sql.rowset.serial.SerialBlob;
import javax.sql.rowset.serial.SerialClob;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Calls of the JDBC API have the same effect as without Quorate, and are undone. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
final class JdbcUsageTest extends ReferenceTest {
  private static final String SET_NAME = "UPDATE item SET name = ? WHERE id = 1";
  private static final String SET_PRICE = "UPDATE item SET price = ? WHERE id = 1";
  private static final String SET_DATA = "UPDATE item SET data = ? WHERE id = 1";
  private static final String SET_TIME = "UPDATE item SET sold_at = ? WHERE id = 1";
  private static final String ADD_VISITS = "UPDATE member SET visits = visits + ? WHERE id = 1";
  private static final String DELETE_ITEM = "DELETE FROM item WHERE id = ?";

  private interface Binder {
    void bindParameters(PreparedStatement statement) throws SQLException;
  }

  @Test
  void objectsOfAnyClassAreBound() {
    List<Object> numbers =
        List.of(
            (byte) 2,
            (short) 2,
            2L,
            2f,
            2.0,
            1.6,
            BigInteger.TWO,
            new BigDecimal("2.00"),
            new BigDecimal("1.505"),
            new BigDecimal("2E+1"));
    assertAll(
        List.of(SET_NAME, SET_PRICE, ADD_VISITS, DELETE_ITEM).stream()
            .flatMap(
                sql ->
                    numbers.stream()
                        .map(
                            number ->
                                () -> checkUpdate(sql, update -> update.setObject(1, number)))));
  }

  @Test
  void convertedAndStreamedParametersAreBound() {
    byte[] bytes = {0, 39, 92, -1};
    assertAll(
        () -> checkUpdate(SET_NAME, update -> update.setBoolean(1, true)),
        () -> checkUpdate(SET_NAME, update -> update.setString(1, "it's \\ ? \ud800")),
        () -> checkUpdate(SET_NAME, update -> update.setNull(1, Types.VARCHAR, "varchar")),
        () -> checkUpdate(SET_NAME, update -> update.setObject(1, 12, Types.VARCHAR)),
        () ->
            checkUpdate(
                SET_NAME, update -> update.setCharacterStream(1, new StringReader("abcd"), 2)),
        () -> checkUpdate(SET_PRICE, update -> update.setObject(1, 1.239, Types.DECIMAL, 1)),
        () -> checkUpdate(DELETE_ITEM, update -> update.setObject(1, "2", Types.INTEGER)),
        () -> checkUpdate(DELETE_ITEM, update -> update.setNull(1, Types.INTEGER)),
        () -> checkUpdate(SET_DATA, update -> update.setBytes(1, new byte[0])),
        () ->
            checkUpdate(
                SET_DATA, update -> update.setBinaryStream(1, new ByteArrayInputStream(bytes), 3)),
        () ->
            checkUpdate(
                SET_TIME,
                update ->
                    update.setObject(1, LocalDateTime.of(2024, 3, 31, 2, 30, 0, 999_999_999))));
    if (engine.isMysqlFamily()) {
      assertAll(
          () -> checkUpdate(SET_DATA, update -> update.setBlob(1, new SerialBlob(bytes))),
          () ->
              checkUpdate(SET_NAME, update -> update.setClob(1, new SerialClob(new char[] {'a'}))),
          () -> checkUpdate(SET_NAME, update -> update.setNString(1, "\u00e9")),
          () -> checkUpdate(SET_NAME, update -> update.setBytes(1, new byte[] {65})),
          () -> checkUpdate(DELETE_ITEM, update -> update.setString(1, "2 ")),
          () -> checkUpdate(DELETE_ITEM, update -> update.setObject(1, 2, JDBCType.BIGINT)));
    } else if (engine == Engine.SQLITE) {
      assertAll(
          () ->
              checkUpdate(
                  "UPDATE item SET price = :n, owner_id = :n WHERE id > :n",
                  update -> update.setInt(1, 2)),
          () ->
              checkUpdate(
                  "UPDATE item SET price = ?1 + 1 WHERE id = ?1", update -> update.setInt(1, 2)));
    }
  }

  @Test
  void batchKeepsValuesOfReusedObjects() throws Exception {
    checkBatch(
        "UPDATE item SET sold_at = ? WHERE id = ?",
        update -> {
          Calendar shared = Calendar.getInstance();
          for (int id = 1; id <= 2; id++) {
            // The MariaDB driver reads a calendar only when it executes the batch.
            boolean isWrapped = update.getConnection() instanceof QuorateConnection;
            Calendar calendar = isWrapped ? shared : Calendar.getInstance();
            calendar.setTimeZone(TimeZone.getTimeZone(ZoneId.of("GMT+" + id)));
            update.setTimestamp(1, new Timestamp(1_700_000_000_000L), calendar);
            update.setInt(2, id);
            update.addBatch();
          }
        });
    if (engine == Engine.POSTGRESQL) {
      checkBatch(
          "DELETE FROM item WHERE id = ANY (?)",
          delete -> {
            int[] ids = {0};
            for (int id = 1; id <= 2; id++) {
              ids[0] = id;
              delete.setObject(1, ids);
              delete.addBatch();
            }
          });
    }
  }

  @Test
  void localTransactionsAndSavepointsShareOneGlobalTransaction() throws Exception {
    assertMatchesReference(
        "three local transactions",
        (connection, results) -> {
          try (Statement statement = connection.createStatement()) {
            connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
            connection.setAutoCommit(false);
            results.add(statement.executeLargeUpdate("UPDATE member SET visits = 5"));
            Savepoint outer = connection.setSavepoint("outer_point");
            statement.executeUpdate("DELETE FROM member WHERE id = 1");
            connection.setSavepoint();
            statement.executeUpdate("DELETE FROM item");
            connection.rollback(outer);
            statement.executeUpdate("DELETE FROM member WHERE id = 2");
            connection.rollback(outer);
            connection.releaseSavepoint(outer);
            connection.commit();
            connection.setReadOnly(engine != Engine.SQLITE);
            results.add(readRows(statement.executeQuery("SELECT * FROM member")));
            connection.rollback();
            connection.setReadOnly(false);
            statement.addBatch("UPDATE member SET visits = visits * 2 WHERE id = 1");
            statement.addBatch("INSERT INTO member (id) VALUES (3)");
            results.add(IntStream.of(statement.executeBatch()).boxed().toList());
            connection.setAutoCommit(true);
          }
        });
  }

  @Test
  void generatedKeysMatchThoseOfDriver() throws Exception {
    assertMatchesReference(
        "generated keys",
        (connection, results) -> {
          String sql = "INSERT INTO event (note) VALUES ('a')";
          try (PreparedStatement byName = connection.prepareStatement(sql, new String[] {"id"});
              PreparedStatement byFlag =
                  connection.prepareStatement(sql, Statement.RETURN_GENERATED_KEYS)) {
            for (PreparedStatement insert : List.of(byName, byFlag)) {
              results.add(insert.execute());
              results.add(readRows(insert.getGeneratedKeys()));
              results.add(insert.getUpdateCount());
            }
          }
        });
  }

  @Test
  void rowLimitOfQueryDoesNotLimitImages() throws Exception {
    assertMatchesReference(
        "setMaxRows",
        (connection, results) -> {
          try (Statement query = connection.createStatement();
              Statement delete = connection.createStatement()) {
            query.setMaxRows(1);
            results.add(readRows(query.executeQuery("SELECT id FROM item ORDER BY id")));
            results.add(delete.executeUpdate("DELETE FROM item WHERE price > 0"));
          }
        });
  }

  private void checkUpdate(String sql, Binder binder) throws Exception {
    assertMatchesReference(
        sql,
        (connection, results) -> {
          try (PreparedStatement statement = connection.prepareStatement(sql)) {
            binder.bindParameters(statement);
            results.add(statement.executeUpdate());
          }
        });
  }

  private void checkBatch(String sql, Binder binder) throws Exception {
    assertMatchesReference(
        sql,
        (connection, results) -> {
          try (PreparedStatement statement = connection.prepareStatement(sql)) {
            binder.bindParameters(statement);
            results.add(statement.executeBatch().length);
          }
        });
  }
}
