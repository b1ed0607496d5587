package dev.quorate.jdbc.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.quorate.client.PhaseTwoTracing;
import dev.quorate.jdbc.internal.core.EventRow;
import dev.quorate.jdbc.internal.core.OutboxDatabase;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The statements of the relays. Each borrows a connection for itself alone. Numbers and UUIDs are
 * literals, because a plan that was cached for an empty table would scan a backlog.
 */
final class OutboxTables {
  private static final int MAX_CONNECTION_COUNT = 2;
  private static final int MAX_FAILURE_LENGTH = 500;

  /** Instances that start together can collide in PostgreSQL's catalog, despite IF NOT EXISTS. */
  private static final int MAX_CREATE_ATTEMPT_COUNT = 5;

  /**
   * An event without its content.
   *
   * @param isDue whether its transaction has committed, and no retry delay is running
   * @param isFirstOfKey whether the table has no earlier event with {@code keyHash}
   */
  record Entry(
      long sequenceNumber,
      UUID eventId,
      long keyHash,
      int failureCount,
      int sizeBytes,
      boolean isDue,
      boolean isFirstOfKey) {
    Entry postponeEntry() {
      return new Entry(
          sequenceNumber,
          eventId,
          keyHash,
          failureCount,
          sizeBytes,
          /* isDue= */ false,
          isFirstOfKey);
    }
  }

  @FunctionalInterface
  private interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  private final OutboxDatabase database;
  private final OutboxSchema schema;
  private final WithheldEvents withheldEvents;
  private final String eventTable;
  private final String leaseTable;
  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTION_COUNT, /* fair= */ true);

  OutboxTables(OutboxDatabase database) throws SQLException {
    this.database = database;
    withheldEvents = new WithheldEvents(database);
    String productName =
        database.readMetadata(connection -> connection.getMetaData().getDatabaseProductName());
    schema = OutboxSchema.forDialect(productName.toLowerCase(Locale.ROOT));
    eventTable = database.quoteTable(EventRow.TABLE_NAME);
    leaseTable = database.quoteTable(OutboxSchema.LEASE_TABLE_NAME);
  }

  /** An event without a {@code key} gets a random key hash, so that it follows no other. */
  static EventRow createRow(
      UUID id, String destination, String topic, @Nullable String key, byte[] payload) {
    byte[] keyBytes = key == null ? null : key.getBytes(UTF_8);
    String traceParent = PhaseTwoTracing.findTraceParent();
    return new EventRow(
        Arrays.<@Nullable Object>asList(
            computeHash(destination),
            key == null ? id.getLeastSignificantBits() : computeHash(destination + " " + key),
            id.toString(),
            destination,
            topic,
            keyBytes,
            payload.clone(),
            traceParent == null ? null : traceParent.getBytes(UTF_8)),
        1_024 + (keyBytes == null ? 0 : keyBytes.length) + payload.length);
  }

  static long computeHash(String text) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)))
          .getLong();
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** Runs DDL only if a table is missing, so the account needs no DDL privilege otherwise. */
  void ensureTables(boolean createsTables) throws SQLException {
    SQLException creationFailure = null;
    for (int attemptCount = 1;
        !database.hasTable(OutboxSchema.LEASE_TABLE_NAME)
            || !database.hasTable(EventRow.TABLE_NAME);
        attemptCount++) {
      if (!createsTables || attemptCount > MAX_CREATE_ATTEMPT_COUNT) {
        throw new SQLNonTransientException(
            "Events need the tables %s and %s; `quorate schema` prints their definitions"
                .formatted(eventTable, leaseTable),
            "42S02",
            creationFailure);
      }
      try {
        for (String statement : schema.listStatements()) {
          executeUpdate(statement);
        }
      } catch (SQLException failure) {
        creationFailure = failure;
      }
    }
  }

  /**
   * Like {@link #queryEntries}, but an event that follows an invisible one of its key is not due.
   */
  List<Entry> listEntries(long destinationHash, long cursor, int maxCount) throws SQLException {
    List<Entry> page = queryEntries(destinationHash, cursor, maxCount);
    Map<Long, Set<Long>> numbersByKeyHash = new HashMap<>();
    for (Entry entry : page) {
      if ((entry.isDue() && entry.isFirstOfKey())
          || numbersByKeyHash.containsKey(entry.keyHash())) {
        numbersByKeyHash
            .computeIfAbsent(entry.keyHash(), absent -> new HashSet<>())
            .add(entry.sequenceNumber());
      }
    }
    if (numbersByKeyHash.isEmpty()) {
      return page;
    }
    connectionPermits.acquireUninterruptibly();
    try {
      Map<Long, Long> hiddenNumbers = database.findHiddenEvents(numbersByKeyHash);
      return page.stream()
          .map(
              entry ->
                  entry.sequenceNumber()
                          > hiddenNumbers.getOrDefault(entry.keyHash(), Long.MAX_VALUE)
                      ? entry.postponeEntry()
                      : entry)
          .toList();
    } finally {
      connectionPermits.release();
    }
  }

  /**
   * Lists the events after {@code cursor} in order, from one snapshot. It looks up the first event
   * of each key only once, because that passes the index entries of all its deleted ones.
   */
  private List<Entry> queryEntries(long destinationHash, long cursor, int maxCount)
      throws SQLException {
    return queryRows(
        """
        SELECT e.sequence_number, e.event_id, e.key_hash, e.failure_count, e.size_bytes,
          e.retry_time_ms - %2$s, %3$s,
          CASE WHEN e.key_rank = 1 THEN (
            SELECT p.sequence_number FROM %1$s p%7$s WHERE p.key_hash = e.key_hash
            ORDER BY p.key_hash, p.sequence_number LIMIT 1) ELSE 0 END,
          e.transaction_id, %2$s - e.creation_time_ms
        FROM (
          SELECT b.*, row_number() OVER (PARTITION BY key_hash ORDER BY sequence_number) AS key_rank
          FROM (
            SELECT sequence_number, event_id, key_hash, failure_count, length(payload) AS size_bytes,
              retry_time_ms, transaction_id, creation_time_ms
            FROM %1$s WHERE destination_hash = %4$s AND sequence_number > %5$s
            ORDER BY sequence_number LIMIT %6$s) b) e
        ORDER BY e.sequence_number\
        """
            .formatted(
                eventTable,
                schema.timeSql,
                database.formatUnsettledCount("e.transaction_id"),
                destinationHash,
                cursor,
                maxCount,
                schema == OutboxSchema.MYSQL ? " FORCE INDEX (quorate_outbox_key)" : ""),
        row ->
            new Entry(
                row.getLong(1),
                UUID.fromString(row.getString(2)),
                row.getLong(3),
                row.getInt(4),
                row.getInt(5),
                row.getLong(6) <= 0
                    && (row.getLong(7) == 0
                        || withheldEvents.hasCommitted(row.getLong(9), row.getLong(10))),
                row.getLong(8) == row.getLong(1)));
  }

  long readLastSequenceNumber(long destinationHash) throws SQLException {
    return queryRows(
            "SELECT max(sequence_number) FROM %s WHERE destination_hash = %s"
                .formatted(eventTable, destinationHash),
            row -> row.getLong(1))
        .get(0);
  }

  /** Returns whether an event up to {@code sequenceNumber} still awaits its first result. */
  boolean hasUntriedEvent(long destinationHash, long sequenceNumber) throws SQLException {
    return !queryRows(
            "SELECT 1 FROM %s WHERE destination_hash = %s AND sequence_number <= %s AND failure_count = 0 LIMIT 1"
                .formatted(eventTable, destinationHash, sequenceNumber),
            row -> true)
        .isEmpty();
  }

  /** Returns those of {@code entries} that are still stored, in any order. */
  List<OutboxEvent> readEvents(long destinationHash, List<Entry> entries) throws SQLException {
    return queryRows(
        "SELECT event_id, transaction_id, topic, event_key, payload, failure_count, trace_parent FROM "
            + eventTable
            + formatCondition(destinationHash, entries),
        row -> {
          byte[] key = row.getBytes(4);
          byte[] traceParent = row.getBytes(7);
          return new OutboxEvent(
              UUID.fromString(row.getString(1)),
              row.getLong(2),
              row.getString(3),
              key == null ? null : new String(key, UTF_8),
              Objects.requireNonNullElse(row.getBytes(5), new byte[0]),
              row.getInt(6),
              traceParent == null ? null : new String(traceParent, UTF_8));
        });
  }

  void deleteEvents(long destinationHash, List<Entry> entries) throws SQLException {
    // MySQL accepts an index hint only in the form for several tables.
    executeUpdate(
        "DELETE %sFROM %s%s"
            .formatted(
                schema == OutboxSchema.MYSQL ? eventTable + " " : "",
                formatTarget(),
                formatCondition(destinationHash, entries)));
  }

  void recordFailure(long destinationHash, List<Entry> entries, long delayMs, String failure)
      throws SQLException {
    // Every character set can store printable ASCII.
    String text = failure.replaceAll("[^ -~]", "?");
    executeUpdate(
        "UPDATE %s SET failure_count = failure_count + 1, retry_time_ms = %s + %s, last_failure = ?%s"
            .formatted(
                formatTarget(), schema.timeSql, delayMs, formatCondition(destinationHash, entries)),
        text.substring(0, Math.min(text.length(), MAX_FAILURE_LENGTH)));
  }

  List<OutboxBacklog> listBacklogs() throws SQLException {
    return queryRows(
        """
        SELECT min(destination), count(*), count(last_failure), %s - min(creation_time_ms), max(last_failure)
        FROM %s GROUP BY destination_hash ORDER BY 1\
        """
            .formatted(schema.timeSql, eventTable),
        row ->
            new OutboxBacklog(
                row.getString(1),
                row.getLong(2),
                row.getLong(3),
                Duration.ofMillis(row.getLong(4)),
                row.getString(5)));
  }

  boolean hasOtherLeaseOwner(long destinationHash, long ownerId) throws SQLException {
    return !queryRows(
            "SELECT 1 FROM %s WHERE destination_hash = %s AND owner_id <> %s AND expiry_ms > %s"
                .formatted(leaseTable, destinationHash, ownerId, schema.timeSql),
            row -> true)
        .isEmpty();
  }

  /** Takes or renews a destination's lease, unless another owner has it. */
  boolean tryAcquireLease(long destinationHash, long ownerId, long durationMs) throws SQLException {
    String expirySql = schema.timeSql + " + " + durationMs;
    String update =
        "UPDATE %1$s SET owner_id = %2$s, expiry_ms = %3$s WHERE destination_hash = %4$s AND (owner_id = %2$s OR expiry_ms <= %5$s)"
            .formatted(leaseTable, ownerId, expirySql, destinationHash, schema.timeSql);
    String insert =
        "%s %s (destination_hash, owner_id, expiry_ms) VALUES (%s, %s, %s)%s"
            .formatted(
                schema.insertPrefix,
                leaseTable,
                destinationHash,
                ownerId,
                expirySql,
                schema.insertSuffix);
    return executeUpdate(update) > 0 || executeUpdate(insert) > 0;
  }

  void releaseLease(long destinationHash, long ownerId) throws SQLException {
    executeUpdate(
        "UPDATE %s SET expiry_ms = 0 WHERE destination_hash = %s AND owner_id = %s"
            .formatted(leaseTable, destinationHash, ownerId));
  }

  /** Without the hint, MySQL scans a small table, and waits for the row of a prepared branch. */
  private String formatTarget() {
    return schema == OutboxSchema.MYSQL ? eventTable + " FORCE INDEX (PRIMARY)" : eventTable;
  }

  /**
   * Without the range, PostgreSQL reads all of a destination's backlog until it has statistics on
   * it. The ids are needed because a rebuilt or restored table can reuse sequence numbers.
   */
  private static String formatCondition(long destinationHash, List<Entry> entries) {
    var range = entries.stream().mapToLong(Entry::sequenceNumber).summaryStatistics();
    return " WHERE destination_hash = %s AND sequence_number BETWEEN %s AND %s AND sequence_number IN (%s) AND event_id IN (%s)"
        .formatted(
            destinationHash,
            range.getMin(),
            range.getMax(),
            entries.stream()
                .map(entry -> Long.toString(entry.sequenceNumber))
                .collect(joining(", ")),
            entries.stream().map(entry -> "'" + entry.eventId + "'").collect(joining(", ")));
  }

  private <T> List<T> queryRows(String sql, RowMapper<T> mapper) throws SQLException {
    connectionPermits.acquireUninterruptibly();
    try {
      return database.runQuery(
          connection -> {
            try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
              List<T> results = new ArrayList<>();
              while (rows.next()) {
                results.add(mapper.mapRow(rows));
              }
              return results;
            }
          });
    } finally {
      connectionPermits.release();
    }
  }

  private int executeUpdate(String sql, String... parameters) throws SQLException {
    connectionPermits.acquireUninterruptibly();
    try {
      return database.runUpdate(
          connection -> {
            if (parameters.length == 0) {
              // A prepared statement would evict one of the application from the driver's cache.
              try (Statement statement = connection.createStatement()) {
                return statement.executeUpdate(sql);
              }
            }
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
              for (int index = 0; index < parameters.length; index++) {
                statement.setString(index + 1, parameters[index]);
              }
              return statement.executeUpdate();
            }
          });
    } finally {
      connectionPermits.release();
    }
  }
}
