import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.RowKey;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.sqlite.Function;
import org.sqlite.SQLiteDataSource;

/** A SQLite file with one table of counters, and a trigger that records every change to them. */
record SqliteDatabase(String name, Path file, String synchronousMode) implements Database {
  static final int ROW_COUNT = 2000;

  /** A few amounts only, so that debits reach the lower bound. */
  static final long INITIAL_QUANTITY = 6 * Workload.FIRST_AMOUNT;

  void createTables() throws SQLException {
    try (Connection connection = openConnection();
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

  @Override
  public HikariDataSource openPool() {
    HikariConfig config = new HikariConfig();
    config.setDataSource(createDataSource());
    config.setMaximumPoolSize(4);
    return new HikariDataSource(config);
  }

  @Override
  public Connection openConnection() throws SQLException {
    return createDataSource().getConnection();
  }

  @Override
  public DataSourceOptions getOptions() {
    return DataSourceOptions.builder()
        .addReservableColumn("item", "quantity", 0)
        .requireVersionDeclarations(List.of("item"))
        .declareTriggersSafe("item")
        .setLockWaitTimeout(Duration.ofSeconds(1))
        .skipDurabilityCheck()
        .build();
  }

  @Override
  public List<RowKey> listRowKeys() {
    return IntStream.range(0, ROW_COUNT).mapToObj(id -> RowKey.of("item", id)).toList();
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
