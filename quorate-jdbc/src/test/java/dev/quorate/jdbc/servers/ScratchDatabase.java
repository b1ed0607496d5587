package dev.quorate.jdbc.servers;

import com.zaxxer.hikari.util.DriverDataSource;
import dev.quorate.jdbc.internal.product.Queries;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;

/**
 * An empty database for one test, with a connection that bypasses the wrapper and the DDL guard. On
 * PostgreSQL it is a schema, which is much quicker to create.
 */
public final class ScratchDatabase implements AutoCloseable {
  private static final AtomicInteger NEXT_NUMBER = new AtomicInteger();

  private final Engine engine;
  private final String name = "scratch_" + NEXT_NUMBER.incrementAndGet();
  private final String url;
  private final Connection connection;
  private Path sqliteDirectory;

  public ScratchDatabase(Engine engine) throws SQLException, IOException {
    this.engine = engine;
    if (engine == Engine.SQLITE) {
      sqliteDirectory = Files.createTempDirectory("quorate-sqlite-");
      url =
          "jdbc:sqlite:"
              + sqliteDirectory.resolve("scratch.db")
              + "?journal_mode=WAL&busy_timeout=30000&foreign_keys=true";
    } else if (engine == Engine.POSTGRESQL) {
      url = engine.getJdbcUrl("postgres") + "&currentSchema=" + name + ",public";
    } else {
      engine.getServer().createDatabase(name);
      url = engine.getJdbcUrl(name);
    }
    connection = DriverManager.getConnection(url);
    if (engine == Engine.POSTGRESQL) {
      execute("CREATE SCHEMA " + name, "SET TimeZone = 'UTC'", "SET quorate.guard = off");
    } else if (engine.isMysqlFamily()) {
      execute("SET time_zone = '+00:00'");
    }
  }

  public Engine getEngine() {
    return engine;
  }

  /** Returns the name of the schema. */
  public String getName() {
    return name;
  }

  /** Returns a URL with a query part. */
  public String getUrl() {
    return url;
  }

  public Connection getConnection() {
    return connection;
  }

  /** Returns a source of unpooled connections, with {@code urlOptions} appended to the URL. */
  public DataSource createDataSource(String urlOptions) {
    return new DriverDataSource(url + urlOptions, null, new Properties(), null, null);
  }

  public void execute(String... statements) throws SQLException {
    for (String sql : statements) {
      Queries.executeSql(connection, sql);
    }
  }

  /** Returns each row as its values, separated by commas. */
  public List<String> queryRows(String sql) throws SQLException {
    return Queries.queryRows(connection, sql, ScratchDatabase::formatRow);
  }

  /** Returns the sorted rows in a lossless text form that does not depend on the dialects. */
  public List<String> dumpTable(String tableSql) throws SQLException {
    StringJoiner selections = new StringJoiner(", ");
    try (Statement statement = connection.createStatement();
        ResultSet noRows = statement.executeQuery("SELECT * FROM " + tableSql + " WHERE 1 = 0")) {
      ResultSetMetaData columns = noRows.getMetaData();
      for (int index = 1; index <= columns.getColumnCount(); index++) {
        selections.add(formatExactSelection(columns, index));
      }
    }
    return queryRows("SELECT " + selections + " FROM " + tableSql).stream().sorted().toList();
  }

  public List<List<String>> dumpTables(List<String> tables) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    for (String table : tables) {
      rows.add(dumpTable(table));
    }
    return rows;
  }

  private String formatExactSelection(ResultSetMetaData columns, int index) throws SQLException {
    String name = columns.getColumnName(index);
    if (!engine.isMysqlFamily()) {
      return engine == Engine.SQLITE
          ? "quote(\"" + name + "\")"
          : "CAST(ROW(\"" + name + "\") AS text)";
    }
    return columns.getColumnTypeName(index).matches("FLOAT.*|DOUBLE.*")
        ? "CAST(`" + name + "` AS DOUBLE)"
        : "HEX(CAST(`" + name + "` AS BINARY))";
  }

  public static String formatRow(ResultSet row) throws SQLException {
    StringJoiner values = new StringJoiner(",");
    for (int index = 1; index <= row.getMetaData().getColumnCount(); index++) {
      values.add(row.getString(index));
    }
    return values.toString();
  }

  @Override
  public void close() throws SQLException, IOException {
    try (connection) {
      if (engine != Engine.SQLITE) {
        execute("DROP SCHEMA " + name + (engine == Engine.POSTGRESQL ? " CASCADE" : ""));
      }
    }
    if (engine == Engine.SQLITE) {
      deleteSqliteDirectory();
    }
  }

  /** A worker of a closed participant can still open a connection, which creates the files. */
  private void deleteSqliteDirectory() throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      for (String suffix : List.of("", "-wal", "-shm", "-journal", "-migrate")) {
        Files.deleteIfExists(sqliteDirectory.resolve("scratch.db" + suffix));
      }
      try {
        Files.delete(sqliteDirectory);
        return;
      } catch (DirectoryNotEmptyException failure) {
        if (attemptCount == 100) {
          throw failure;
        }
      }
    }
  }
}
