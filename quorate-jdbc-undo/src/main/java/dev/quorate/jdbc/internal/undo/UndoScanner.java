package dev.quorate.jdbc.internal.undo;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.core.CheckpointTable;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads from {@code quorate_undo} which writes may be undecided (V9). It lists the records only if
 * their count or the checksum of their random branch ids has changed. Thread-safe.
 */
public final class UndoScanner {
  public static final int MAX_RECORD_COUNT = 20_000;
  private static final int MAX_HASH_COUNT = 1 << 20;

  /** The listed part of each payload, which has the hashes of a branch with about 12 rows. */
  private static final int PREFIX_BYTES = 512;

  /** A prime that keeps the sum of {@link #MAX_RECORD_COUNT} remainders within 64 bits. */
  private static final long CHECKSUM_MODULUS = (1L << 48) - 59;

  /**
   * The result of one scan.
   *
   * @param epoch was read with the records or after them
   * @param hashes null if a record has none, or if a limit is exceeded
   */
  public record Scan(UndoEpoch epoch, long rowCount, @Nullable WriteHashes hashes) {
    public boolean matchesAnyKey(Collection<ReadKey> keys) {
      return hashes == null || hashes.matchesAnyKey(keys);
    }
  }

  private record RecordDigest(long count, long checksum) {}

  private record Summary(UndoEpoch epoch, RecordDigest records) {
    Scan createScan(@Nullable WriteHashes hashes) {
      return new Scan(epoch, records.count + epoch.barrierCount(), hashes);
    }
  }

  private record Listing(RecordDigest records, @Nullable WriteHashes hashes) {}

  private record LargeRecord(long transactionId, long branchId, int prefixBytes) {}

  private final String resourceName;
  private final String clusterId;
  private final String checkpointSql;
  private final String summarySql;
  private final String listingSql;
  private final String prefixSql;
  private volatile Listing cachedListing =
      new Listing(new RecordDigest(0, 0), new WriteHashes(new long[0]));

  public UndoScanner(Dialect dialect, String resourceName, String clusterId) {
    this.resourceName = resourceName;
    this.clusterId = clusterId;
    String undoTable = dialect.quoteTable(new TableName(dialect.getHomeSchema(), UndoTable.NAME));
    checkpointSql =
        "SELECT COALESCE(MAX(log_index), 0) FROM "
            + dialect.quoteTable(new TableName(dialect.getHomeSchema(), CheckpointTable.NAME))
            + " WHERE resource_name = ? AND cluster_id = ?";
    String remainder = "branch_id % " + CHECKSUM_MODULUS;
    summarySql =
        "SELECT (%1$s), COUNT(*) - COUNT(payload), SUM(CASE WHEN payload IS NULL THEN %2$s END), COUNT(payload), SUM(CASE WHEN payload IS NOT NULL THEN %2$s END) FROM %3$s"
            .formatted(checkpointSql, remainder, undoTable);
    listingSql =
        "SELECT transaction_id, branch_id, SUBSTR(payload, 1, %s) FROM %s WHERE payload IS NOT NULL LIMIT %s"
            .formatted(PREFIX_BYTES, undoTable, MAX_RECORD_COUNT + 1);
    prefixSql =
        "SELECT SUBSTR(payload, 1, ?) FROM %s WHERE transaction_id = ? AND branch_id = ? AND payload IS NOT NULL"
            .formatted(undoTable);
  }

  /** Returns 0 if the resource has stored no checkpoint. */
  public long readCheckpoint(Connection connection) throws SQLException {
    return Queries.queryRows(
            connection, checkpointSql, row -> row.getLong(1), resourceName, clusterId)
        .get(0);
  }

  public UndoEpoch readEpoch(Connection connection) throws SQLException {
    return readSummary(connection).epoch;
  }

  /** Runs one statement if the records are those of the previous call. */
  public Scan scanRecords(Connection connection) throws SQLException {
    Summary summary = readSummary(connection);
    Listing listing = cachedListing;
    if (listing.records.equals(summary.records)) {
      return summary.createScan(listing.hashes);
    } else if (summary.records.count > MAX_RECORD_COUNT) {
      return summary.createScan(null);
    }
    WriteHashes hashes = listHashes(connection);
    // A record that the listing lacks may have been undone after the first summary.
    return readSummary(connection).createScan(hashes);
  }

  private Summary readSummary(Connection connection) throws SQLException {
    return Queries.queryRows(
            connection,
            summarySql,
            row ->
                new Summary(
                    new UndoEpoch(row.getLong(1), row.getLong(2), row.getLong(3)),
                    new RecordDigest(row.getLong(4), row.getLong(5))),
            resourceName,
            clusterId)
        .get(0);
  }

  private @Nullable WriteHashes listHashes(Connection connection) throws SQLException {
    LongStream.Builder hashes = LongStream.builder();
    List<LargeRecord> largeRecords = new ArrayList<>();
    long recordCount = 0;
    long checksum = 0;
    long hashCount = 0;
    boolean isComplete = true;
    try (PreparedStatement statement = connection.prepareStatement(listingSql);
        ResultSet rows = statement.executeQuery()) {
      while (rows.next()) {
        long transactionId = rows.getLong(1);
        long branchId = rows.getLong(2);
        byte[] prefix = rows.getBytes(3);
        int prefixBytes = HashPrefix.measurePrefix(prefix);
        recordCount++;
        checksum += branchId % CHECKSUM_MODULUS;
        hashCount += prefixBytes / Long.BYTES;
        isComplete &=
            prefixBytes > 0 && recordCount <= MAX_RECORD_COUNT && hashCount <= MAX_HASH_COUNT;
        if (isComplete && prefixBytes > prefix.length) {
          largeRecords.add(new LargeRecord(transactionId, branchId, prefixBytes));
        } else if (isComplete) {
          HashPrefix.readHashes(prefix, hashes);
        }
      }
    }
    for (int index = 0; isComplete && index < largeRecords.size(); index++) {
      byte[] prefix = readPrefix(connection, largeRecords.get(index));
      if (prefix == null) {
        return null; // A replica may still have that record, so this listing is not cached.
      }
      HashPrefix.readHashes(prefix, hashes);
    }
    Listing listing =
        new Listing(
            new RecordDigest(recordCount, checksum),
            isComplete ? new WriteHashes(hashes.build().toArray()) : null);
    cachedListing = listing;
    return listing.hashes;
  }

  private byte @Nullable [] readPrefix(Connection connection, LargeRecord record)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(prefixSql)) {
      statement.setInt(1, record.prefixBytes);
      statement.setLong(2, record.transactionId);
      statement.setLong(3, record.branchId);
      try (ResultSet row = statement.executeQuery()) {
        byte[] prefix = row.next() ? row.getBytes(1) : null;
        return prefix != null && prefix.length == record.prefixBytes ? prefix : null;
      }
    }
  }
}
