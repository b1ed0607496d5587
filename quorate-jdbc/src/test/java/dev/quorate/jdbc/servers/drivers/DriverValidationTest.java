package dev.quorate.jdbc.servers.drivers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The wrapper rejects a surplus parameter or a read-only write exactly if the driver does. */
final class DriverValidationTest {
  private static final String CREATE_TABLE = "CREATE TABLE item (id INT PRIMARY KEY, amount INT)";
  private static final String INSERT = "INSERT INTO item VALUES (1, 0)";
  private static final String INCREMENT = "UPDATE item SET amount = amount + 1";

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
  void surplusParameterHasResultOfBareDriver(Engine engine) throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(engine)) {
      ScratchDatabase database = wrapped.getDatabase();
      database.execute(CREATE_TABLE);
      assertThat(bindSurplusParameter(database, wrapped.getInstance().getDataSource()))
          .isEqualTo(bindSurplusParameter(database, database.createDataSource("")));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "POSTGRESQL, ''",
    "POSTGRESQL, &readOnlyMode=always",
    "POSTGRESQL, &readOnlyMode=ignore",
    "MARIADB, ''",
    "MYSQL, ''"
  })
  void writeOnReadOnlyConnectionHasResultOfBareDriver(Engine engine, String urlOptions)
      throws Exception {
    try (WrappedDatabase wrapped = WrappedDatabase.createWithUrlOptions(engine, urlOptions)) {
      ScratchDatabase database = wrapped.getDatabase();
      database.execute(CREATE_TABLE);
      assertThat(runReadOnlyWrites(database, wrapped.getInstance().getDataSource()))
          .isEqualTo(runReadOnlyWrites(database, database.createDataSource(urlOptions)));
    }
  }

  @Test
  void sqlCommitAfterFailedReadOnlyWriteHasResultOfBareDriver() throws Exception {
    String urlOptions = "&readOnlyMode=always";
    try (WrappedDatabase wrapped =
        WrappedDatabase.createWithUrlOptions(Engine.POSTGRESQL, urlOptions)) {
      ScratchDatabase database = wrapped.getDatabase();
      database.execute(CREATE_TABLE, INSERT);
      assertThat(runReadOnlySqlTransaction(wrapped.getInstance().getDataSource()))
          .isEqualTo(runReadOnlySqlTransaction(database.createDataSource(urlOptions)));
    }
  }

  @Test
  void commitAfterFailedFirstWriteSucceedsOnlyOutsideAGlobalTransaction() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.POSTGRESQL)) {
      wrapped.getDatabase().execute(CREATE_TABLE, INSERT);
      WrappedDatabase.ConnectionAction action =
          UndecidedWriteTest.inTransaction(
              connection ->
                  assertThatThrownBy(() -> UndecidedWriteTest.executeUpdate(connection, INSERT))
                      .hasFieldOrPropertyWithValue("SQLState", "23505"));
      try (Connection bare = wrapped.getDatabase().createDataSource("").getConnection();
          Connection local = wrapped.getInstance().getDataSource().getConnection()) {
        action.runAction(bare);
        action.runAction(local);
      }
      GlobalTransaction transaction = wrapped.beginTransaction();
      assertThatThrownBy(() -> wrapped.runInTransaction(transaction, action))
          .hasFieldOrPropertyWithValue("SQLState", "25P02");
      assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
    }
  }

  @Test
  void paddingOfCharactersIsRefusedOnMysql() throws Exception {
    assumeTrue(Engine.listAll().anyMatch(Engine::isMysql), "MySQL is not installed");
    try (ScratchDatabase database = new ScratchDatabase(Engine.MYSQL)) {
      assertThatThrownBy(
              () ->
                  new ServiceInstance(
                          database,
                          pool -> pool.addDataSourceProperty("padCharsWithSpace", "true"),
                          DataSourceOptions.DEFAULTS)
                      .close())
          .hasMessageContaining("padCharsWithSpace");
    }
  }

  @Test
  void autocommitWriteOnReadOnlyConnectionIsUndone() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.POSTGRESQL)) {
      wrapped.getDatabase().execute(CREATE_TABLE, INSERT);
      wrapped.assertUndone(
          List.of("item"),
          connection -> {
            connection.setReadOnly(true);
            assertThat(UndecidedWriteTest.executeUpdate(connection, INCREMENT)).isOne();
          });
    }
  }

  /** Returns the SQL state of each statement. */
  private static List<String> runReadOnlySqlTransaction(DataSource source) throws SQLException {
    List<String> states = new ArrayList<>();
    try (Connection connection = source.getConnection();
        Statement statement = connection.createStatement()) {
      connection.setReadOnly(true);
      for (String sql : List.of("BEGIN", INCREMENT, "COMMIT", "SELECT 1")) {
        try {
          statement.execute(sql);
          states.add("00000");
        } catch (SQLException failure) {
          states.add(String.valueOf(failure.getSQLState()));
        }
      }
    }
    return states;
  }

  private static String bindSurplusParameter(ScratchDatabase database, DataSource source)
      throws SQLException {
    database.execute("DELETE FROM item", INSERT);
    try (Connection connection = source.getConnection();
        PreparedStatement update =
            connection.prepareStatement("UPDATE item SET amount = ? /* ? */ WHERE '?' <> ''")) {
      update.setInt(1, 5);
      Throwable failure = catchThrowable(() -> update.setInt(2, 6));
      if (failure != null && source instanceof QuorateDataSource) {
        assertThat(failure).isInstanceOf(SQLException.class);
      }
      return (failure != null) + " " + update.executeUpdate() + database.dumpTable("item");
    }
  }

  private static List<String> runReadOnlyWrites(ScratchDatabase database, DataSource source)
      throws SQLException {
    database.execute("DELETE FROM item", INSERT);
    List<String> outcomes = new ArrayList<>();
    try (Connection connection = source.getConnection()) {
      connection.setReadOnly(true);
      for (boolean isAutoCommit : List.of(true, false, true)) {
        connection.setAutoCommit(isAutoCommit);
        Throwable failure =
            catchThrowable(() -> UndecidedWriteTest.executeUpdate(connection, INCREMENT));
        if (failure != null && !isAutoCommit) {
          connection.rollback();
        }
        connection.setAutoCommit(true);
        outcomes.add((failure instanceof SQLException) + " " + database.dumpTable("item"));
      }
    }
    return outcomes;
  }
}
