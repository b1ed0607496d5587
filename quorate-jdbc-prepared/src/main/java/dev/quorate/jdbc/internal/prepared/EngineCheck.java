package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.SqlStates;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses a branch's write of a MySQL table that no rollback restores, before it changes a row. The
 * startup's check misses other schemas and later tables. Thread-safe.
 */
final class EngineCheck {
  private static final long CACHE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_CACHE_SIZE = 10_000;
  private static final Pattern ENGINE = Pattern.compile("\\n\\) [^\\n']*?ENGINE=(\\w++)");

  /** The errors of a missing privilege, schema or table, which the write reports itself. */
  private static final Set<String> LOOKUP_STATES = Set.of("42000", "42S02", "3D000");

  private final Map<String, Long> checkNanosByTable = new ConcurrentHashMap<>();

  void checkTables(Connection connection, Set<String> quotedNames) throws SQLException {
    for (String quotedName : quotedNames) {
      String key = connection.getCatalog() + "/" + quotedName;
      long nowNanos = System.nanoTime();
      Long checkNanos = checkNanosByTable.get(key);
      if (checkNanos == null || nowNanos - checkNanos > CACHE_TIMEOUT_NANOS) {
        checkTable(connection, quotedName);
        if (checkNanosByTable.size() >= MAX_CACHE_SIZE) {
          checkNanosByTable.clear();
        }
        checkNanosByTable.put(key, nowNanos);
      }
    }
  }

  /** A query of {@code information_schema} could take the branch's snapshot too early. */
  private static void checkTable(Connection connection, String quotedName) throws SQLException {
    String definition;
    try {
      definition =
          Queries.queryRows(connection, "SHOW CREATE TABLE " + quotedName, row -> row.getString(2))
              .get(0);
    } catch (SQLException failure) {
      if (LOOKUP_STATES.contains(String.valueOf(failure.getSQLState()))) {
        return;
      }
      throw failure;
    }
    Matcher engine = ENGINE.matcher(definition);
    if (definition.startsWith("CREATE TABLE")
        && engine.find()
        && !engine.group(1).equals("InnoDB")) {
      throw SqlStates.createRefusal(
          "a write of table %s, whose engine %s has no rollback. Convert it to InnoDB"
              .formatted(quotedName, engine.group(1)));
    }
  }
}
