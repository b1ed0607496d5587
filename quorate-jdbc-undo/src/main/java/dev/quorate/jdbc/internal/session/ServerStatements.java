package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.dialect.StatementPreparer;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The frequent statements of one driver connection that the server keeps prepared. They are
 * prepared beneath the pool, which would close them at each return. See
 * journal/decisions/jdbc/server-prepared-writes.md.
 */
final class ServerStatements {
  /** A statement is prepared for this execution on a connection, as by pgJDBC. */
  private static final int PREPARE_THRESHOLD = 5;

  private static final int MAX_ENTRY_COUNT = 128;
  private static final int MAX_SQL_LENGTH = 8_192;

  /** A prepared statement yields to another after this many executions of others. */
  private static final int MAX_IDLE_EXECUTION_COUNT = 1_000;

  /** The server resolves an unqualified name once, so equal texts may denote different tables. */
  private record Key(TableName table, String sql) {}

  private static final class Entry {
    @Nullable PreparedStatement statement;

    /** The driver would switch to the database that it had when it prepared the statement. */
    @Nullable String catalog;

    int executionCount;
    long lastExecutionNumber;
  }

  private final StatementPreparer preparer;

  /** In order of use. */
  private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private int preparedCount;
  private long executionNumber;

  ServerStatements(StatementPreparer preparer) {
    this.preparer = preparer;
  }

  /** Returns null unless {@code sql} is frequent. The caller must not close the statement. */
  @Nullable PreparedStatement findStatement(TableName table, String sql) throws SQLException {
    if (sql.length() > MAX_SQL_LENGTH) {
      return null;
    }
    Entry entry = entries.computeIfAbsent(new Key(table, sql), absent -> new Entry());
    entry.lastExecutionNumber = ++executionNumber;
    if (entries.size() > MAX_ENTRY_COUNT) {
      Iterator<Entry> oldest = entries.values().iterator();
      closeStatement(oldest.next());
      oldest.remove();
    }
    String catalog = preparer.getCatalog();
    if (entry.statement != null
        && (entry.statement.isClosed() || !Objects.equals(catalog, entry.catalog))) {
      closeStatement(entry);
    }
    if (entry.statement == null && ++entry.executionCount >= PREPARE_THRESHOLD) {
      entry.executionCount = 0;
      entry.catalog = catalog;
      entry.statement = tryFreeSlot() ? preparer.tryPrepare(sql) : null;
      preparedCount += entry.statement == null ? 0 : 1;
    }
    return entry.statement;
  }

  /** Follows a failure of the statement. Returns whether it may run again unprepared. */
  boolean discardStatement(TableName table, String sql, SQLException failure) throws SQLException {
    Entry entry = entries.get(new Key(table, sql));
    if (entry == null || !preparer.isStatementLost(failure)) {
      return false;
    }
    closeStatement(entry);
    return true;
  }

  private boolean tryFreeSlot() throws SQLException {
    if (preparedCount < preparer.getMaxStatementCount()) {
      return true;
    }
    for (Entry entry : entries.values()) {
      if (executionNumber - entry.lastExecutionNumber <= MAX_IDLE_EXECUTION_COUNT) {
        break;
      } else if (entry.statement != null) {
        closeStatement(entry);
        return true;
      }
    }
    return false;
  }

  private void closeStatement(Entry entry) throws SQLException {
    PreparedStatement statement = entry.statement;
    if (statement != null) {
      entry.statement = null;
      preparedCount--;
      statement.close();
    }
  }
}
