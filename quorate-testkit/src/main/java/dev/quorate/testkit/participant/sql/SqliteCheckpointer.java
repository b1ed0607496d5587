package dev.quorate.testkit.participant.sql;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a SQLite database's WAL into its main file in the background, as a database server does.
 *
 * <p>SQLite's automatic checkpoint runs inside a commit and stalls the only writer for two fsyncs
 * of megabytes. See journal/sqlite-stand-in.md.
 */
final class SqliteCheckpointer implements Runnable {
  static final long INTERVAL_MS = 250;
  static final int THRESHOLD_PAGE_COUNT = 20_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(SqliteCheckpointer.class);

  private final Connection connection;
  private final DataSource writerPool;

  /** {@code connection} is used by nothing else; the caller closes it. */
  SqliteCheckpointer(Connection connection, DataSource writerPool) {
    this.connection = connection;
    this.writerPool = writerPool;
  }

  /**
   * The WAL restarts only if a write finds all of it copied. Each pass copies what was written
   * during the previous one, and the last and shortest holds the writers' connection.
   */
  @Override
  public void run() {
    try {
      if (runCheckpoint("NOOP") >= THRESHOLD_PAGE_COUNT) {
        runCheckpoint("PASSIVE");
        runCheckpoint("PASSIVE");
        try (Connection writer = writerPool.getConnection()) {
          runCheckpoint("PASSIVE");
          // The write that restarts the WAL syncs its header, which a branch should not do.
          SqlProduct.executeSessionSql(writer, "PRAGMA user_version = 0");
        }
      }
    } catch (SQLException failure) {
      LOGGER.warn("A background checkpoint failed: {}", failure.toString());
    }
  }

  /** Returns the number of pages in the WAL. */
  private int runCheckpoint(String mode) throws SQLException {
    try (var statement = connection.createStatement();
        ResultSet result = statement.executeQuery("PRAGMA wal_checkpoint(" + mode + ")")) {
      return result.next() ? result.getInt(2) : 0;
    }
  }
}
