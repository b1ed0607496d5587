package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.zaxxer.hikari.util.DriverDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.proxy.MigrationConnection;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Migrations that read the table {@code price} of another resource, or do not. */
@MethodSource("listEngines")
final class OtherResourceMigrationTest extends EngineTest {
  private static final String TIMEOUT_MESSAGE = "could invalidate the undo";
  private static final String COPY_SQL = "INSERT INTO stock SELECT id, 0, 0 FROM ";

  private WrappedDatabase other;
  private String otherSchema;

  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(engine -> engine != Engine.SQLITE);
  }

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().setLockWaitTimeout(Duration.ofMillis(500));
  }

  @BeforeEach
  void createTables() throws Exception {
    createStock();
    other = new WrappedDatabase(engine);
    otherSchema = other.getDatabase().getName();
    other
        .getDatabase()
        .execute(
            "CREATE TABLE price (id INT PRIMARY KEY)", "CREATE TABLE tax (id INT PRIMARY KEY)");
  }

  @AfterEach
  void closeOtherResource() throws Exception {
    other.close();
  }

  @Test
  void copyThroughStoredCodeWaitsForWriters() throws Exception {
    other.getDatabase().execute("CREATE VIEW public_price AS SELECT id FROM price");
    String countSql = "SELECT count(*) FROM " + otherSchema + ".price";
    database.execute(
        "CREATE VIEW offer AS SELECT id FROM " + otherSchema + ".public_price",
        chooseSql(
            "CREATE FUNCTION count_prices() RETURNS int LANGUAGE sql AS '" + countSql + "'",
            "CREATE FUNCTION count_prices() RETURNS int READS SQL DATA RETURN (" + countSql + ")"),
        chooseSql(
            "CREATE PROCEDURE copy_offers() LANGUAGE sql AS '" + COPY_SQL + "offer'",
            "CREATE PROCEDURE copy_offers() " + COPY_SQL + "offer"),
        chooseSql(
            "CREATE TABLE report (id INT PRIMARY KEY, total INT DEFAULT count_prices())",
            "CREATE TABLE report (id INT PRIMARY KEY, total INT)"),
        chooseSql(
            "SELECT 1",
            "CREATE TRIGGER fill BEFORE INSERT ON report FOR EACH ROW SET NEW.total = count_prices()"));

    assertScriptsWait(
        "price",
        COPY_SQL + "offer",
        COPY_SQL + otherSchema + ".public_price",
        "UPDATE stock SET depot = count_prices()",
        "CALL copy_offers()",
        "INSERT INTO report (id) VALUES (1)",
        "PREPARE copy "
            + chooseSql("AS %s", "FROM '%s'").formatted(COPY_SQL + "offer")
            + "\nEXECUTE copy");
  }

  @Test
  void anonymousBlockWaitsForWriters() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has DO blocks");
    other
        .getDatabase()
        .execute(
            "CREATE TABLE fee (id INT PRIMARY KEY) PARTITION BY RANGE (id)",
            "CREATE TABLE fee_1 PARTITION OF fee DEFAULT");
    String copySql = "DO $$ BEGIN " + COPY_SQL + otherSchema + ".price; END $$";

    assertScriptsWait(
        "price",
        copySql,
        "DO $$ BEGIN SET LOCAL search_path = %s; PERFORM * FROM price; END $$"
            .formatted(otherSchema),
        "DO $$ BEGIN EXECUTE format('TABLE %%I.%%I', 'scr' || '%s', 'pri' || 'ce'); END $$"
            .formatted(otherSchema.substring("scr".length())));
    assertScriptsWait("fee", COPY_SQL + otherSchema + ".fee_1");
  }

  @Test
  void wrapperRefusesAnonymousBlockThatReadsAnotherResource() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has DO blocks");
    database.execute("CREATE VIEW offer AS SELECT id FROM " + otherSchema + ".price");
    String format = "DO $$ BEGIN " + COPY_SQL + "%s WHERE id = 9; END $$";

    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      for (String table : List.of(otherSchema + ".price", "offer")) {
        assertThatThrownBy(
                () ->
                    TransactionContext.runLocal(
                        () -> executeSql(connection, format.formatted(table))))
            .hasMessageContaining("another resource");
      }
      TransactionContext.runLocal(() -> executeSql(connection, format.formatted("stock")));
    }
  }

  @Test
  void copyFromSecondSchemaWaitsForWriters() throws Exception {
    try (ScratchDatabase second = new ScratchDatabase(engine)) {
      second.execute("CREATE TABLE fee (id INT PRIMARY KEY)");
      String table = second.getName() + ".fee";
      database.execute("CREATE VIEW offer AS SELECT id FROM " + table);

      assertScriptsWait(table, COPY_SQL + table, COPY_SQL + "offer");
    }
  }

  @Test
  void copyFromSchemaWithoutResourceNeedsOnlySelect() throws Exception {
    try (ScratchDatabase legacy = new ScratchDatabase(engine)) {
      DataSource source = createAccount();
      String table = legacy.getName() + ".fee";
      String grantSql =
          chooseSql(
              "GRANT USAGE ON SCHEMA %1$s TO %2$s; GRANT SELECT ON %1$s.fee TO %2$s",
              "GRANT SELECT, LOCK TABLES ON %s.* TO %s");
      legacy.execute(
          "CREATE TABLE fee (id INT PRIMARY KEY)",
          grantSql.formatted(legacy.getName(), database.getName()));
      String lockSql = chooseSql("LOCK TABLE stock", "LOCK TABLES stock WRITE, " + table + " READ");

      runScript(source, COPY_SQL + table);
      runScript(source, lockSql + "\n" + COPY_SQL + table);
    }
  }

  @Test
  void storedCodeDoesNotWaitForTablesThatItDoesNotUse() throws Exception {
    database.execute(
        "CREATE TABLE price (id INT PRIMARY KEY)",
        "CREATE VIEW own_price AS SELECT id FROM price",
        "CREATE VIEW other_tax AS SELECT id FROM " + otherSchema + ".tax");
    GlobalTransaction writer = insertRow("price");

    runScript(database.createDataSource(""), COPY_SQL + "own_price");
    runScript(database.createDataSource(""), COPY_SQL + "other_tax");
    runScript(
        database.createDataSource(""),
        chooseSql("DO $$ BEGIN EXECUTE 'TABLE ' || 'price'; END $$", "SELECT * FROM own_price"));

    other.rollBack(writer);
  }

  @Test
  void copyIsRefusedWithoutPrivilegeOnUndoTable() throws Exception {
    DataSource source = createAccount();
    database.execute(
        "GRANT SELECT ON %s.price TO %s".formatted(otherSchema, database.getName()),
        "CREATE VIEW own_stock AS SELECT id FROM stock",
        "GRANT SELECT ON own_stock TO " + database.getName());

    assertThatThrownBy(() -> runScript(source, COPY_SQL + otherSchema + ".price"))
        .hasMessageContaining(otherSchema + ".quorate_undo")
        .extracting("SQLState")
        .isEqualTo("0A000");
    runScript(source, "SELECT * FROM own_stock");
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "CREATE VIEW offer AS SELECT id FROM " + otherSchema + ".tax",
          "GRANT SELECT ON offer TO " + database.getName());
      assertThatThrownBy(() -> runScript(source, COPY_SQL + "offer"))
          .hasMessageContaining(otherSchema + ".quorate_undo");
      runScript(source, "DO $$ BEGIN PERFORM 1 AS tax, 2 AS " + otherSchema + "; END $$");
    }
  }

  @Test
  void columnWithNameOfOtherTableIsNotRefused() throws Exception {
    database.execute(
        "CREATE TABLE item (id INT PRIMARY KEY, price INT, %s INT, FOREIGN KEY (id) REFERENCES stock (id))"
            .formatted(otherSchema));
    DataSource source = createAccount();
    database.execute("GRANT SELECT ON %s.price TO %s".formatted(otherSchema, database.getName()));

    runScript(source, "UPDATE item SET price = 1, %s = 1".formatted(otherSchema));
    assertThatThrownBy(
            () ->
                runScript(
                    source,
                    "UPDATE item SET price = (SELECT max(id) FROM %s.price)"
                        .formatted(otherSchema)))
        .hasMessageContaining(otherSchema + ".quorate_undo");
  }

  @Test
  void ownDefinerRoutineIgnoresInaccessibleTable() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has a search path");
    database.execute("CREATE TABLE price (id INT PRIMARY KEY)");
    DataSource source = createAccount();
    database.execute(
        "CREATE FUNCTION count_prices() RETURNS bigint LANGUAGE sql SECURITY DEFINER SET search_path = %s, %s AS 'SELECT count(*) FROM price'"
            .formatted(database.getName(), otherSchema));
    String sql = "UPDATE stock SET depot = count_prices()";

    assertThatThrownBy(() -> runScript(source, sql))
        .hasMessageContaining(otherSchema + ".quorate_undo");
    database.execute("ALTER FUNCTION count_prices OWNER TO " + database.getName());
    runScript(source, sql);
  }

  @Test
  void replacedFunctionIgnoresEqualNameOfOtherAccount() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "The others hide another account's triggers");
    String sql =
        "CREATE OR REPLACE FUNCTION touch_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'";
    String triggerFormat =
        "CREATE TRIGGER touch BEFORE UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION touch_row()";
    other.getDatabase().execute(sql, triggerFormat.formatted("price"));
    DataSource source = createAccount();
    database.execute("GRANT CREATE ON SCHEMA %1$s TO %1$s".formatted(database.getName()));

    runScript(source, sql + "\n" + triggerFormat.formatted("stock"));
    GlobalTransaction writer = wrapped.beginTransaction();
    wrapped.execute(writer, "DELETE FROM stock WHERE id = 1");
    assertThatThrownBy(() -> runScript(source, sql)).hasMessageContaining(TIMEOUT_MESSAGE);
    wrapped.rollBack(writer);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void copyFromHiddenTableFailsBesideItsWriter() throws Exception {
    String table = otherSchema + ".price";
    database.execute(
        "CREATE VIEW offer AS SELECT id FROM " + table,
        "CREATE TABLE source (name TEXT)",
        "INSERT INTO source VALUES ('" + table + "')");
    DataSource source = engine.isMysqlFamily() ? createAccount() : database.createDataSource("");
    String sql =
        chooseSql(
            "DO $$ BEGIN EXECUTE '" + COPY_SQL + "' || (TABLE source); END $$", COPY_SQL + "offer");
    GlobalTransaction writer = insertRow("price");

    try {
      assertThatThrownBy(() -> runScript(source, sql)).isInstanceOf(SQLException.class);
    } finally {
      other.rollBack(writer);
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void dynamicSqlOnWrappedDataSourceCopiesNoUndoneRow() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has DO blocks");
    String sql =
        "DO $$ BEGIN EXECUTE format('%s%%I.%%I', '%s', 'price'); END $$"
            .formatted(COPY_SQL, otherSchema);
    GlobalTransaction writer = insertRow("price");

    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      TransactionContext.runLocal(() -> executeSql(connection, sql));
    } catch (SQLException ignored) {
      // A refusal or a lock wait timeout is a correct result.
    } finally {
      other.rollBack(writer);
    }

    assertThat(database.queryRows("SELECT id FROM stock WHERE id = 9")).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void copyFromSchemaWithoutResourceNeedsOnlyTableGrant() throws Exception {
    assumeTrue(engine.isMysqlFamily(), "PostgreSQL lists tables without a privilege on them");
    try (ScratchDatabase legacy = new ScratchDatabase(engine)) {
      DataSource source = createAccount();
      String table = legacy.getName() + ".fee";
      legacy.execute(
          "CREATE TABLE fee (id INT PRIMARY KEY)",
          "GRANT SELECT ON %s TO %s".formatted(table, database.getName()));

      assertThatCode(() -> runScript(source, COPY_SQL + table)).doesNotThrowAnyException();
    }
  }

  /** Returns the connections of an account with all privileges on the own schema. */
  private DataSource createAccount() throws SQLException {
    String account = database.getName();
    database.execute(
        chooseSql("CREATE USER %s PASSWORD 'secret'", "CREATE USER %s IDENTIFIED BY 'secret'")
            .formatted(account),
        chooseSql(
                "GRANT USAGE ON SCHEMA %1$s, %2$s TO %1$s; GRANT ALL ON ALL TABLES IN SCHEMA %1$s TO %1$s",
                "GRANT ALL ON %1$s.* TO %1$s")
            .formatted(account, otherSchema));
    String url =
        database
                .getUrl()
                .replaceFirst("user=[^&]+(&password=[^&]+)?", "password=secret&user=" + account)
            + chooseSql("", "&allowPublicKeyRetrieval=true");
    return new DriverDataSource(url, null, new Properties(), null, null);
  }

  private GlobalTransaction insertRow(String table) throws SQLException {
    GlobalTransaction writer = other.beginTransaction();
    other.execute(writer, "INSERT INTO " + table + " VALUES (9)");
    return writer;
  }

  private void assertScriptsWait(String writtenTable, String... scripts) throws SQLException {
    DataSource source = database.createDataSource("");
    GlobalTransaction writer = insertRow(writtenTable);
    try {
      for (String sql : scripts) {
        assertThatThrownBy(() -> runScript(source, sql), "%s", sql)
            .hasMessageContaining(TIMEOUT_MESSAGE);
      }
    } finally {
      other.rollBack(writer);
    }
    for (String sql : List.of(scripts)) {
      runScript(source, sql);
    }
    assertThat(database.queryRows("SELECT id FROM stock WHERE id = 9")).isEmpty();
  }

  private static void runScript(DataSource source, String sql) throws SQLException {
    try (Connection connection =
        MigrationConnection.wrapConnection(
            source,
            source.getConnection(),
            MigrationConnection.findResourceDialect(source),
            Duration.ZERO)) {
      connection.setAutoCommit(false);
      for (String line : sql.lines().toList()) {
        executeSql(connection, line);
      }
      connection.commit();
    }
  }
}
