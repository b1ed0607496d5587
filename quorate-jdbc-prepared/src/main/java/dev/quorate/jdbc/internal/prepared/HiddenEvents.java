package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Shows a relay the events of undecided branches, which later events of their keys must not
 * overtake. MySQL returns them to a dirty read. On PostgreSQL, a branch announces them with
 * advisory locks, whose two numbers are a tag of the event's key and the low bits of its sequence
 * number.
 */
final class HiddenEvents {
  /** The server's lock table has room for 64 locks per transaction, on average. */
  private static final int MAX_LOCK_COUNT = 32;

  private static final int KEY_MASK = 0xffff;

  /** Stands for all keys, if there are more than {@link #MAX_LOCK_COUNT}. */
  private static final long ANY_KEY_HASH = KEY_MASK;

  private static final String LOCKS_SQL =
      """
      SELECT classid, objid FROM pg_catalog.pg_locks WHERE locktype = 'advisory' AND objsubid = 2
        AND database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database())
      """;

  private final boolean usesLocks;
  private final int resourceTag;

  HiddenEvents(PreparedDialect dialect, GlobalIds ids) {
    usesLocks = dialect instanceof PostgresqlPreparedDialect;
    // An application's own locks usually have small numbers.
    resourceTag = ((int) ids.resourceHash() & 0x3fff0000) | 0x40000000;
  }

  /** Returns whether a branch must call {@link #announceEvents}. */
  boolean usesLocks() {
    return usesLocks;
  }

  /** Follows the insert of events, of which it gets the first sequence number of each key. */
  void announceEvents(Connection connection, Map<Long, Long> firstNumbersByKeyHash)
      throws SQLException {
    Map<Long, Long> announced = firstNumbersByKeyHash;
    if (announced.size() > MAX_LOCK_COUNT) {
      announced = Map.of(ANY_KEY_HASH, announced.values().stream().reduce(Math::min).orElseThrow());
    }
    if (!announced.isEmpty()) {
      Queries.executeSql(
          connection,
          announced.entrySet().stream()
              .map(
                  entry ->
                      "pg_catalog.pg_advisory_xact_lock_shared("
                          + computeTag(entry.getKey())
                          + ", CAST('"
                          + entry.getValue().intValue()
                          + "' AS integer))")
              .collect(Collectors.joining(", ", "SELECT ", "")));
    }
  }

  /** See {@code OutboxDatabase.findHiddenEvents}. {@code connection} is in autocommit mode. */
  Map<Long, Long> findEvents(
      Connection connection, String tableSql, Map<Long, Set<Long>> listedNumbersByKeyHash)
      throws SQLException {
    long maxNumber =
        listedNumbersByKeyHash.values().stream().flatMap(Set::stream).reduce(0L, Math::max);
    Map<Long, Long> firstNumbersByKeyHash = new HashMap<>();
    if (usesLocks) {
      for (long[] lock : queryPairs(connection, LOCKS_SQL)) {
        long number = maxNumber + ((int) lock[1] - (int) maxNumber);
        for (long keyHash : listedNumbersByKeyHash.keySet()) {
          if (lock[0] == computeTag(keyHash) || lock[0] == computeTag(ANY_KEY_HASH)) {
            firstNumbersByKeyHash.merge(keyHash, number, Math::min);
          }
        }
      }
    } else {
      Queries.executeSql(connection, "SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED");
    }
    // It also finds the events that have committed since the relay's query.
    String sql =
        "SELECT key_hash, sequence_number FROM "
            + tableSql
            + listedNumbersByKeyHash.keySet().stream()
                .map(String::valueOf)
                .collect(Collectors.joining(",", " WHERE key_hash IN (", ")"))
            + " AND sequence_number < "
            + maxNumber;
    for (long[] event : queryPairs(connection, sql)) {
      if (!listedNumbersByKeyHash.getOrDefault(event[0], Set.of()).contains(event[1])) {
        firstNumbersByKeyHash.merge(event[0], event[1], Math::min);
      }
    }
    return firstNumbersByKeyHash;
  }

  private int computeTag(long keyHash) {
    return resourceTag | ((int) keyHash & KEY_MASK);
  }

  private static List<long[]> queryPairs(Connection connection, String sql) throws SQLException {
    return Queries.queryRows(connection, sql, row -> new long[] {row.getLong(1), row.getLong(2)});
  }
}
