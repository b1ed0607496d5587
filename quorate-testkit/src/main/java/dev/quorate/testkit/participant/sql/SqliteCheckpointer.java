package dev.quorate.testkit.participant.sql;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a SQLite database's WAL into its main file in the background, as a database server does.
 *
 * <p>SQLite's automatic checkpoint runs inside a commit and stalls the only writer for two fsyncs
 * of megabytes. See journal/decisions/verification/sqlite-stand-in.md.
 */
final class SqliteCheckpointer implements Runnable, AutoCloseable {
  static final long INTERVAL_MS = 250;
  static final int THRESHOLD_PAGE_COUNT = 20_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(SqliteCheckpointer.class);

  private final Connection connection;
  private final DataSource writerPool;
  private final FileChannel mainFile;
  private final Path walPath;

  /** Random at first, so that databases with equal traffic do not all checkpoint at once. */
  private int thresholdPageCount = 1 + ThreadLocalRandom.current().nextInt(THRESHOLD_PAGE_COUNT);

  /** Takes ownership of {@code connection}. */
  SqliteCheckpointer(Connection connection, DataSource writerPool) throws SQLException {
    this.connection = connection;
    this.writerPool = writerPool;
    try (var statement = connection.createStatement();
        ResultSet databases = statement.executeQuery("PRAGMA database_list")) {
      databases.next();
      String fileName = databases.getString("file");
      walPath = Path.of(fileName + "-wal");
      mainFile = FileChannel.open(Path.of(fileName), READ, WRITE);
    } catch (IOException failure) {
      throw new SQLException("Cannot open a database file for checkpoints", failure);
    }
  }

  @Override
  public void run() {
    try {
      if (runCheckpoint("NOOP") >= thresholdPageCount) {
        thresholdPageCount = THRESHOLD_PAGE_COUNT;
        restartWal();
      }
    } catch (SQLException | IOException failure) {
      LOGGER.warn("A background checkpoint failed: {}", failure.toString());
    }
  }

  /** Must follow the close of the other connections, because it drops the process's file locks. */
  @Override
  public void close() {
    try (mainFile) {
      connection.close();
    } catch (SQLException | IOException failure) {
      throw new IllegalStateException("Cannot close the checkpointer of " + walPath, failure);
    }
  }

  /**
   * The WAL restarts only if a write finds all of it copied. Each pass copies what was written
   * during the previous one, and the last and shortest holds the writers' connection. SQLite syncs
   * the WAL before each pass and the main file after the last, and then finds little to write.
   */
  private void restartWal() throws SQLException, IOException {
    try (FileChannel walFile = FileChannel.open(walPath, READ, WRITE)) {
      IncrementalSync.syncFile(walFile);
    }
    runCheckpoint("PASSIVE");
    IncrementalSync.syncFile(mainFile);
    runCheckpoint("PASSIVE");
    try (Connection writer = writerPool.getConnection()) {
      runCheckpoint("PASSIVE");
      // The write that restarts the WAL syncs its header, which a branch should not wait for.
      SqlProduct.executeSessionSql(writer, "PRAGMA user_version = 0");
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
