import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.sqlite.Function;
import org.sqlite.SQLiteDataSource;

/** A SQLite file with one table of counters, and a trigger that records every change to them. */
record Database(String name, Path file, String synchronousMode) {
  static final int ROW_COUNT = 2000;

  /** A few amounts only, so that debits reach the lower bound. */
  static final long INITIAL_QUANTITY = 6 * Workload.FIRST_AMOUNT;

  void createTables() throws SQLException {
    try (Connection connection = createDataSource().getConnection();
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(
          """
          CREATE TABLE item (
            id INTEGER PRIMARY KEY, quantity INTEGER NOT NULL, version INTEGER NOT NULL);
          CREATE TABLE audit (
            sequence_number INTEGER PRIMARY KEY, time_us, item_id, old_quantity, new_quantity);
          WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids WHERE id + 1 < %d)
            INSERT INTO item SELECT id, %d, 0 FROM ids;
          CREATE TRIGGER audit_item AFTER UPDATE ON item WHEN OLD.quantity <> NEW.quantity BEGIN
            INSERT INTO audit VALUES (NULL, get_time_us(), OLD.id, OLD.quantity, NEW.quantity);
          END;
          """
              .formatted(ROW_COUNT, INITIAL_QUANTITY));
    }
  }

  HikariDataSource openPool() {
    HikariConfig config = new HikariConfig();
    config.setDataSource(createDataSource());
    config.setMaximumPoolSize(4);
    return new HikariDataSource(config);
  }

  /** Counts undo records. A row without a payload is a barrier, which a killed instance leaves. */
  long countUndoRecords() throws SQLException {
    try (Connection connection = createDataSource().getConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT count(payload) FROM quorate_undo")) {
      return rows.getLong(1);
    }
  }

  private SQLiteDataSource createDataSource() {
    SQLiteDataSource source =
        new SQLiteDataSource() {
          @Override
          public Connection getConnection() throws SQLException {
            Connection connection = super.getConnection();
            Function.create(connection, "get_time_us", new TimeFunction());
            return connection;
          }
        };
    source.setUrl("jdbc:sqlite:" + file);
    source.setJournalMode("WAL");
    source.setSynchronous(synchronousMode);
    source.setBusyTimeout(10_000);
    return source;
  }

  private static final class TimeFunction extends Function {
    @Override
    protected void xFunc() throws SQLException {
      result(History.getTimeUs());
    }
  }
}
