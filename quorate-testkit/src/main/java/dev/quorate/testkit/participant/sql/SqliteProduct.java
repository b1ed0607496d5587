package dev.quorate.testkit.participant.sql;

import static java.util.Objects.requireNonNull;

import dev.quorate.testkit.history.HistoryClock;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.sqlite.Function;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;
import org.sqlite.SQLiteOpenMode;

/** SQLite in WAL mode. It has no session variables, so triggers call a function instead. */
final class SqliteProduct implements SqlProduct {
  /** A commit appends every changed page to the WAL, so small pages mean little disk traffic. */
  private static final int PAGE_BYTES = 1024;

  /** The size at which a commit checkpoints because {@link SqliteCheckpointer} fell behind. */
  private static final int MAX_WAL_PAGE_COUNT = 3 * SqliteCheckpointer.THRESHOLD_PAGE_COUNT;

  private static final int BUSY_TIMEOUT_MS = 5_000;

  private final Map<SQLiteConnection, AtomicReference<AuditContext>> auditContexts =
      new WeakHashMap<>();

  @Override
  public String getDialectName() {
    return "sqlite";
  }

  /** The VFS unix-excl locks the file once, which saves each commit six system calls. */
  @Override
  public Connection openConnection(String jdbcUrl, DatabaseSync sync, boolean isExclusive)
      throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.setBusyTimeout(BUSY_TIMEOUT_MS);
    config.setGetGeneratedKeys(false);
    config.setOpenMode(SQLiteOpenMode.NOMUTEX); // The driver serializes the calls itself.
    Connection connection =
        DriverManager.getConnection(
            isExclusive ? jdbcUrl + "?vfs=unix-excl" : jdbcUrl, config.toProperties());
    try (var statement = connection.createStatement()) {
      // The page size applies only before the first write, which the change of journal mode is.
      statement.execute("PRAGMA page_size = " + PAGE_BYTES);
      statement.execute("PRAGMA journal_mode = WAL");
      statement.execute("PRAGMA synchronous = " + sync);
      statement.execute("PRAGMA wal_autocheckpoint = " + MAX_WAL_PAGE_COUNT);

      // A large statement with triggers would otherwise write its rollback journal to a new file.
      statement.execute("PRAGMA temp_store = MEMORY");
      return connection;
    } catch (SQLException failure) {
      connection.close();
      throw failure;
    }
  }

  /** There is one writer at a time, and each write empties the page caches of other connections. */
  @Override
  public int getPoolSize() {
    return 1;
  }

  @Override
  public String getKeyColumnType() {
    return "INTEGER PRIMARY KEY";
  }

  @Override
  public String getSequenceColumnType() {
    return getKeyColumnType();
  }

  @Override
  public String formatSeries(long count) {
    return "(WITH RECURSIVE series(seq) AS (SELECT 0 UNION ALL SELECT seq + 1 FROM series LIMIT %s) SELECT seq FROM series)"
        .formatted(count);
  }

  @Override
  public String getAuditExpressions() {
    return "bench_context(0), bench_context(1), bench_context(2), bench_context(3)";
  }

  @Override
  public synchronized void setAuditContext(Connection connection, AuditContext context)
      throws SQLException {
    SQLiteConnection physicalConnection = connection.unwrap(SQLiteConnection.class);
    AtomicReference<AuditContext> reference = auditContexts.get(physicalConnection);
    if (reference == null) {
      reference = new AtomicReference<>();
      Function.create(physicalConnection, "bench_context", new ContextFunction(reference));
      auditContexts.put(physicalConnection, reference);
    }
    reference.set(context);
  }

  @Override
  public boolean isDuplicateKey(SQLException failure) {
    return failure instanceof SQLiteException exception
        && exception.getResultCode() == SQLiteErrorCode.SQLITE_CONSTRAINT_PRIMARYKEY;
  }

  private static final class ContextFunction extends Function {
    private final AtomicReference<AuditContext> reference;

    ContextFunction(AtomicReference<AuditContext> reference) {
      this.reference = reference;
    }

    @Override
    protected void xFunc() throws SQLException {
      AuditContext context = requireNonNull(reference.get());
      result(
          switch (value_int(0)) {
            case 0 -> context.transactionId();
            case 1 -> context.branchIndex();
            case 2 -> context.term();
            default -> HistoryClock.getTimeUs();
          });
    }
  }
}
