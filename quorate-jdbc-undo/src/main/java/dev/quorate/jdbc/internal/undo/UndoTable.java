package dev.quorate.jdbc.internal.undo;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.client.internal.participant.BranchStore.StoredBranch;
import dev.quorate.jdbc.internal.core.BranchPredicate;
import dev.quorate.jdbc.internal.dialect.CommitPreconditions;
import dev.quorate.jdbc.internal.dialect.CommitSql;
import dev.quorate.jdbc.internal.dialect.CommitSql.BoundSql;
import dev.quorate.jdbc.internal.dialect.CommitSql.EncodedRecord;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.UndoCommit;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.DeferredWriteException;
import dev.quorate.jdbc.internal.session.PreconditionException;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The statements on {@code quorate_undo}. Each runs in the session's open transaction. */
public final class UndoTable {
  public static final String NAME = "quorate_undo";

  /** The constraint or trigger with which {@code quorate migrate} rejects new records. */
  public static final String FENCE_NAME = "quorate_migrate_has_not_finished";

  /** Lists of ids are padded to a power of two, so that few distinct statements are prepared. */
  private static final int MAX_LIST_EXPONENT = 9;

  /** A batch has up to 8,192 branches, so its small records take at most 32 MiB. */
  public static final int MAX_SMALL_PAYLOAD_BYTES = 4_096;

  /** Larger records are read one at a time, once their total size is known. */
  private static final int MAX_CLAIMED_PAYLOAD_BYTES = 16 << 10;

  /** A branch's record. {@code hashes} is null before format version 4. */
  public record Row(
      long transactionId, long branchId, UndoRecord record, @Nullable WriteHashes hashes) {
    /** Omits hashes that exceed the database's limit; the record then matches every read. */
    byte[] encodePayload(Dialect dialect) {
      if (hashes != null) {
        byte[] payload =
            UndoEncoding.encodeRecord(
                record, dialect.getHomeSchema(), HashPrefix.countBytes(hashes));
        HashPrefix.writePrefix(hashes, payload);
        if (payload.length <= dialect.getMaxUndoPayloadBytes()) {
          return payload;
        }
      }
      return UndoEncoding.encodeRecord(record, dialect.getHomeSchema());
    }
  }

  /**
   * A locked row of a transaction.
   *
   * @param payloadBytes 0 for a barrier
   * @param payload null for a barrier, and above {@link #MAX_CLAIMED_PAYLOAD_BYTES}
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record ClaimedRow(long branchId, long payloadBytes, byte @Nullable [] payload) {
    public boolean isRecord() {
      return payloadBytes > 0 || payload != null;
    }
  }

  private final Dialect dialect;
  private final UndoMemoryBudget memoryBudget =
      new UndoMemoryBudget(Runtime.getRuntime().maxMemory());
  private final String selectRecordsSql;
  private final String lockBranchesSql;

  private final String sqlName;
  private final List<String> listPredicates;
  private final MigrationPolls migrationPolls = new MigrationPolls();
  private volatile boolean hasSchemaFailure;

  public UndoTable(Dialect dialect) {
    this.dialect = dialect;
    sqlName = dialect.quoteTable(new TableName(dialect.getHomeSchema(), NAME));
    selectRecordsSql =
        "SELECT payload FROM "
            + sqlName
            + " WHERE transaction_id = ? AND payload IS NOT NULL ORDER BY sequence_number";
    lockBranchesSql =
        "SELECT branch_id, length(payload), CASE WHEN length(payload) <= "
            + MAX_CLAIMED_PAYLOAD_BYTES
            + " THEN payload END FROM "
            + sqlName
            + " WHERE transaction_id = ? ORDER BY sequence_number"
            + dialect.getLockingClause(null);
    listPredicates =
        IntStream.rangeClosed(0, MAX_LIST_EXPONENT)
            .mapToObj(exponent -> "?" + ", ?".repeat((1 << exponent) - 1))
            .map(list -> " WHERE transaction_id IN (" + list + ")")
            .toList();
  }

  /**
   * Fails with a duplicate key if an undo has written the branch's barrier. It commits as {@link
   * Session#getUndoCommit} says.
   *
   * @param coveringBranchId on PostgreSQL, a branch whose record it must lock first
   * @throws PreconditionException if it has had no effect because of {@code preconditions}
   */
  public void insertRecord(
      Session session, Row row, CommitPreconditions preconditions, OptionalLong coveringBranchId)
      throws SQLException {
    byte[] payload = row.encodePayload(dialect);
    if (payload.length > dialect.getMaxUndoPayloadBytes()) {
      throw new SQLDataException(
          "The undo record has "
              + payload.length
              + " bytes, and the database accepts at most "
              + dialect.getMaxUndoPayloadBytes(),
          "22001");
    }
    memoryBudget.addRecord(
        row.transactionId,
        row.branchId,
        payload.length,
        row.record.countChanges(),
        () -> queryStoredBytes(session, row.transactionId));
    SqlBuilder write = session.takeDeferredWrite();
    try {
      if (dialect.isSequenceAdvancePending()) {
        dialect.completeSequenceAdvance(session.getConnection());
      }
      EncodedRecord record = new EncodedRecord(row.transactionId, row.branchId, payload);
      BoundSql insert = composeInsert(session, preconditions, write, record, coveringBranchId);
      if (insert.returnsRows()) {
        session.executeQuery(bindStatement(insert), rows -> true);
      } else {
        session.getWriteCounter().executeLastInsert(bindStatement(insert));
      }
      session.recordUndoInsert();
    } catch (SQLException failure) {
      if (isRejected(preconditions, failure)) {
        if (write != null) {
          session.deferWrite(write);
        }
        throw new PreconditionException(failure);
      }
      if (isFenced(failure)) {
        throw new MigrationFenceException();
      }
      if (dialect.classifyFailure(failure) == FailureKind.SCHEMA) {
        hasSchemaFailure = true;
      }
      throw write != null && precedesCommit(failure)
          ? new DeferredWriteException(failure)
          : failure;
    }
  }

  private long queryStoredBytes(Session session, long transactionId) throws SQLException {
    return session.executeQuery(
        new SqlBuilder("SELECT sum(length(payload)) FROM " + sqlName + " WHERE transaction_id = ?")
            .addLong(transactionId),
        rows -> rows.next() ? rows.getLong(1) : 0);
  }

  private boolean isFenced(SQLException failure) {
    // A server's driver may append the statement to any message.
    return (dialect.getSingleWriter().isPresent()
            || dialect.classifyFailure(failure) == FailureKind.CONSTRAINT)
        && String.valueOf(failure.getMessage()).contains(FENCE_NAME);
  }

  public MigrationPolls getMigrationPolls() {
    return migrationPolls;
  }

  /** Passes each record of a transaction to {@code visitor}. */
  public void visitRecords(Connection connection, long transactionId, Consumer<UndoRecord> visitor)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(selectRecordsSql)) {
      statement.setLong(1, transactionId);
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          visitor.accept(
              UndoEncoding.decodeInHomeSchema(rows.getBytes(1), dialect.getHomeSchema()));
        }
      }
    }
  }

  private BoundSql composeInsert(
      Session session,
      CommitPreconditions preconditions,
      @Nullable SqlBuilder write,
      EncodedRecord record,
      OptionalLong coveringBranchId)
      throws SQLException {
    CommitSql sql = dialect.getCommitSql();
    UndoCommit commit = session.getUndoCommit();
    if (write == null && preconditions.checkpoint() != null) {
      boolean mayCallFunction = !session.getWriteCounter().isCounting();
      BoundSql guarded =
          sql.composeGuardedInsert(
              preconditions, record, coveringBranchId, mayCallFunction, commit);
      if (guarded != null) {
        return guarded;
      }
    }
    if (coveringBranchId.isPresent()) {
      scheduleRecordLock(session, record.transactionId(), coveringBranchId.getAsLong());
    }
    return sql.composeInsert(
        preconditions,
        write == null ? null : new BoundSql(write.getText(), List.of(write), false),
        record,
        commit);
  }

  /**
   * Like {@link #insertRecord}, for a transaction without a record. If {@code preconditions} have
   * no checkpoint, it only runs their definition checks.
   */
  public void commitWithoutRecord(Session session, CommitPreconditions preconditions)
      throws SQLException {
    if (preconditions.checkpoint() == null) {
      if (!preconditions.definitionChecks().isEmpty()) {
        requireNonNull(dialect.getDefinitionProbes())
            .runChecks(session, preconditions.definitionChecks());
      }
      return;
    }
    BoundSql commit = dialect.getCommitSql().composeCommit(preconditions, session.getUndoCommit());
    try {
      if (commit.returnsRows()) {
        session.executeQuery(bindStatement(commit), rows -> true);
      } else {
        session.executeUpdate(bindStatement(commit));
      }
    } catch (SQLException failure) {
      throw isRejected(preconditions, failure) ? new PreconditionException(failure) : failure;
    }
    session.recordUndoInsert();
  }

  /** Returns whether {@link #insertRecord} has missed an object since the last reset. */
  public boolean hasSchemaFailure() {
    return hasSchemaFailure;
  }

  public UndoMemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  public void resetSchemaFailure() {
    hasSchemaFailure = false;
  }

  public boolean canInsertRecords() {
    return dialect.getConstraintControl() == ConstraintControl.POSTGRESQL
        && dialect.canCommitWithUndo();
  }

  /** Returns the branch ids of those {@code rows} that have no barrier. */
  public Set<Long> insertRecords(Session session, List<Row> rows) throws SQLException {
    byte[][] payloads = new byte[rows.size()][];
    for (int index = 0; index < payloads.length; index++) {
      payloads[index] = rows.get(index).encodePayload(dialect);
    }
    SqlBuilder insert =
        new SqlBuilder(
            "INSERT INTO "
                + sqlName
                + """
       (transaction_id, branch_id, payload, sequence_number)
      SELECT transaction_id, branch_id, payload, %s
      FROM unnest(?, ?, ?) AS new_row (transaction_id, branch_id, payload)
      ON CONFLICT DO NOTHING RETURNING branch_id\
      """
                    .formatted(dialect.formatDurableValue("pg_current_wal_insert_lsn() - '0/0'")));
    for (Object array :
        List.of(
            rows.stream().mapToLong(Row::transactionId).toArray(),
            rows.stream().mapToLong(Row::branchId).toArray(),
            payloads)) {
      insert.addBinding((statement, index) -> statement.setObject(index, array));
    }
    Set<Long> branchIds = new HashSet<>(session.executeQuery(insert, UndoTable::readIds));
    if (branchIds.size() < rows.size()) {
      session.getWriteCounter().recordUpsert();
    }
    return branchIds;
  }

  public void deleteRecord(Session session, long transactionId, long branchId) throws SQLException {
    session.executeUpdate(
        new SqlBuilder("DELETE FROM " + sqlName + " WHERE transaction_id = ? AND branch_id = ?")
            .addLong(transactionId)
            .addLong(branchId));
  }

  /** On PostgreSQL, makes the next statement fail unless it can first lock a branch's record. */
  private void scheduleRecordLock(Session session, long transactionId, long branchId)
      throws SQLException {
    String function =
        dialect.quoteTable(new TableName(dialect.getHomeSchema(), "quorate_lock_record"));
    session.addLeadingQuery(
        new SqlBuilder("SELECT " + function + "(?, ?)").addLong(transactionId).addLong(branchId),
        rows -> {});
  }

  /** Returns whether {@code failure} shows that the record of a covering branch is missing. */
  public static boolean isMissingRecord(SQLException failure) {
    return String.valueOf(failure.getMessage()).contains("quorate_record_is_missing");
  }

  public void insertBarrier(Session session, long transactionId, long branchId)
      throws SQLException {
    session.executeUpdate(
        new SqlBuilder(dialect.getInsertBarrierSql()).addLong(transactionId).addLong(branchId));
  }

  public void deleteBarriers(Session session, List<EndedBranch> branches) throws SQLException {
    for (BranchPredicate predicate : BranchPredicate.splitBranches(branches)) {
      SqlBuilder sql =
          new SqlBuilder(
              "DELETE FROM " + sqlName + " WHERE payload IS NULL AND " + predicate.sql());
      predicate.parameters().forEach(sql::addLong);
      session.executeUpdate(sql);
    }
  }

  /** Locks a transaction's rows, so that one instance at a time applies its records. */
  public List<StoredBranch<byte[]>> claimBranches(Session session, long transactionId)
      throws SQLException {
    List<ClaimedRow> rows = claimRows(session, transactionId);
    memoryBudget.checkUndo(transactionId, rows.stream().mapToLong(ClaimedRow::payloadBytes).sum());
    List<StoredBranch<byte[]>> branches = new ArrayList<>(rows.size());
    for (ClaimedRow row : rows) {
      branches.add(
          new StoredBranch<>(
              row.branchId,
              row.payloadBytes > MAX_CLAIMED_PAYLOAD_BYTES
                  ? readPayload(session, transactionId, row.branchId)
                  : row.payload));
    }
    return branches;
  }

  /** Like {@link #claimBranches}, without the large payloads. */
  public List<ClaimedRow> claimRows(Session session, long transactionId) throws SQLException {
    return session.executeQuery(
        new SqlBuilder(lockBranchesSql).addLong(transactionId),
        rows -> {
          List<ClaimedRow> claimed = new ArrayList<>();
          while (rows.next()) {
            claimed.add(new ClaimedRow(rows.getLong(1), rows.getLong(2), rows.getBytes(3)));
          }
          return claimed;
        });
  }

  private byte[] readPayload(Session session, long transactionId, long branchId)
      throws SQLException {
    String sql = "SELECT payload FROM " + sqlName + " WHERE transaction_id = ? AND branch_id = ?";
    return session.executeQuery(
        new SqlBuilder(sql + dialect.getLockingClause(null))
            .addLong(transactionId)
            .addLong(branchId),
        rows -> {
          rows.next();
          return rows.getBytes(1);
        });
  }

  /**
   * Like {@link #claimBranches}, for many transactions. It omits those with a large record, which
   * bounds the memory.
   */
  public Map<Long, List<StoredBranch<byte[]>>> claimSmallBranches(
      Session session, List<Long> transactionIds) throws SQLException {
    Map<Long, List<StoredBranch<byte[]>>> branchesById = new HashMap<>();
    transactionIds.forEach(id -> branchesById.put(id, new ArrayList<>(1)));
    String prefix =
        "SELECT transaction_id, branch_id, length(payload), CASE WHEN length(payload) <= %s THEN payload END FROM %s"
            .formatted(MAX_SMALL_PAYLOAD_BYTES, sqlName);
    for (List<Long> chunk : splitIds(transactionIds)) {
      session.executeQuery(
          createIdStatement(prefix, chunk)
              .appendText(" ORDER BY sequence_number" + dialect.getLockingClause(null)),
          rows -> {
            while (rows.next()) {
              long transactionId = rows.getLong(1);
              List<StoredBranch<byte[]>> branches = branchesById.get(transactionId);
              if (rows.getLong(3) > MAX_SMALL_PAYLOAD_BYTES) {
                branchesById.remove(transactionId);
              } else if (branches != null) {
                branches.add(new StoredBranch<>(rows.getLong(2), rows.getBytes(4)));
              }
            }
            return true;
          });
    }
    return branchesById;
  }

  /** Returns the number of replaced records. */
  public long replaceRecordsByBarriers(Session session, List<Long> transactionIds)
      throws SQLException {
    long recordCount = 0;
    for (List<Long> chunk : splitIds(transactionIds)) {
      recordCount +=
          session.executeUpdate(
              createListStatement("UPDATE " + sqlName + " SET payload = NULL", chunk));
    }
    return recordCount;
  }

  /** Replaces the conflict digest in the first of a transaction's claimed records. */
  public void storeConflictDigest(Session session, long transactionId, @Nullable String digest)
      throws SQLException {
    String query = selectRecordsSql.replaceFirst("payload", "payload, branch_id") + " LIMIT 1";
    session.executeUpdate(
        session.executeQuery(
            new SqlBuilder(query).addLong(transactionId),
            row -> {
              row.next();
              byte[] storedPayload = row.getBytes(1);
              UndoRecord stored = UndoEncoding.decodeRecord(storedPayload);
              byte[] payload =
                  HashPrefix.replaceRecord(
                      storedPayload,
                      UndoEncoding.encodeRecord(
                          new UndoRecord(stored.statements(), digest),
                          UndoEncoding.readHomeSchema(storedPayload)));
              return new SqlBuilder(
                      "UPDATE "
                          + sqlName
                          + " SET payload = ? WHERE transaction_id = ? AND branch_id = ?")
                  .addBinding((statement, index) -> statement.setBytes(index, payload))
                  .addLong(transactionId)
                  .addLong(row.getLong(2));
            }));
  }

  /** Deletes the records of {@code transactionIds} and leaves their barriers. */
  public void deleteRecords(Session session, List<Long> transactionIds) throws SQLException {
    for (List<Long> chunk : splitIds(transactionIds)) {
      session.executeUpdate(createListStatement("DELETE FROM " + sqlName, chunk));
    }
  }

  /** Returns the payloads of a few arbitrary records. */
  public List<byte[]> samplePayloads(Session session) throws SQLException {
    String sql = "SELECT payload FROM " + sqlName + " WHERE payload IS NOT NULL LIMIT 8";
    return Queries.queryRows(session.getConnection(), sql, row -> row.getBytes(1));
  }

  /** Returns the payloads of the next few records in the order of their keys, without locks. */
  public Map<EndedBranch, byte[]> readPayloadsAfter(Session session, EndedBranch previous)
      throws SQLException {
    return session.executeQuery(
        new SqlBuilder(
                "SELECT transaction_id, branch_id, payload FROM "
                    + sqlName
                    + " WHERE payload IS NOT NULL AND transaction_id >= ? AND (transaction_id > ? OR branch_id > ?)"
                    + " ORDER BY transaction_id, branch_id LIMIT 256")
            .addLong(previous.transactionId())
            .addLong(previous.transactionId())
            .addLong(previous.branchId()),
        rows -> {
          Map<EndedBranch, byte[]> payloads = new LinkedHashMap<>();
          while (rows.next()) {
            payloads.put(new EndedBranch(rows.getLong(1), rows.getLong(2)), rows.getBytes(3));
          }
          return payloads;
        });
  }

  /** Returns the transaction id of each record of {@code transactionIds}. */
  public List<Long> listRecords(Session session, List<Long> transactionIds) throws SQLException {
    List<Long> foundIds = new ArrayList<>();
    for (List<Long> chunk : splitIds(transactionIds)) {
      SqlBuilder query = createListStatement("SELECT transaction_id FROM " + sqlName, chunk);
      foundIds.addAll(session.executeQuery(query, UndoTable::readIds));
    }
    return foundIds;
  }

  static SqlBuilder bindStatement(BoundSql statement) {
    SqlBuilder sql = new SqlBuilder(statement.text());
    for (Object value : statement.parameters()) {
      if (value instanceof SqlBuilder write) {
        sql.addBindings(write);
      } else if (value instanceof Long number) {
        sql.addLong(number);
      } else if (value instanceof byte[] bytes) {
        sql.addBinding((prepared, index) -> prepared.setBytes(index, bytes));
      } else {
        sql.addBinding((prepared, index) -> prepared.setObject(index, value));
      }
    }
    return sql;
  }

  private boolean isRejected(CommitPreconditions preconditions, SQLException failure) {
    return preconditions.checkpoint() != null
        && dialect.getCommitSql().recordPreconditionFailure(failure);
  }

  /** Returns whether no commit can have raised {@code failure}, nor preceded it. */
  private boolean precedesCommit(SQLException failure) {
    return switch (dialect.classifyFailure(failure)) {
      case CONSTRAINT, DUPLICATE_KEY, SCHEMA -> true;
      default ->
          dialect.isDeadlock(failure)
              || requireNonNull(dialect.getDefinitionProbes()).isCheckFailure(failure);
    };
  }

  /** Matches the records of {@code ids}, and no barrier. */
  private SqlBuilder createListStatement(String prefix, List<Long> ids) {
    return createIdStatement(prefix, ids).appendText(" AND payload IS NOT NULL");
  }

  private SqlBuilder createIdStatement(String prefix, List<Long> ids) {
    int exponent = Integer.SIZE - Integer.numberOfLeadingZeros(ids.size() - 1);
    SqlBuilder sql = new SqlBuilder(prefix + listPredicates.get(exponent));
    for (int index = 0; index < 1 << exponent; index++) {
      sql.addLong(ids.get(Math.min(index, ids.size() - 1)));
    }
    return sql;
  }

  private static List<List<Long>> splitIds(List<Long> ids) {
    int maxSize = 1 << MAX_LIST_EXPONENT;
    List<List<Long>> chunks = new ArrayList<>();
    for (int start = 0; start < ids.size(); start += maxSize) {
      chunks.add(ids.subList(start, Math.min(ids.size(), start + maxSize)));
    }
    return chunks;
  }

  private static List<Long> readIds(ResultSet rows) throws SQLException {
    List<Long> ids = new ArrayList<>();
    while (rows.next()) {
      ids.add(rows.getLong(1));
    }
    return ids;
  }
}
