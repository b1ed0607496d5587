package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.client.internal.participant.BranchStore.StoredBranch;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.catalog.Agreement;
import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.catalog.Declarations;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.SharedDeclarations;
import dev.quorate.jdbc.internal.core.BranchRepair;
import dev.quorate.jdbc.internal.core.CheckpointTable;
import dev.quorate.jdbc.internal.core.PhaseTwoConnection;
import dev.quorate.jdbc.internal.core.Resolution;
import dev.quorate.jdbc.internal.core.ResourceTable;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSource;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.ChangeFormat;
import dev.quorate.jdbc.internal.undo.EventRows;
import dev.quorate.jdbc.internal.undo.RecordedTypes;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.jdbc.internal.undo.UndoTable;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * An operator's access to the undo records of one database, without a service or a coordinator. It
 * takes no global locks.
 */
public final class RecordRepair implements BranchRepair {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final PhaseTwoSession sessions;
  private final String clusterId;
  private final FormerSchemas formerSchemas;
  private final UndoTable undoTable;

  /** Null for a database of release 0.1. */
  private final @Nullable CheckpointTable checkpoints;

  private SharedDeclarations logged = SharedDeclarations.decodeText("");

  /** Fails unless {@code database} is that of {@code resourceName}. */
  public RecordRepair(DataSource database, String resourceName) throws SQLException {
    Dialect dialect;
    try (Connection connection = database.getConnection()) {
      dialect = Dialects.findProvider(connection.getMetaData()).createDialect(connection);
      String storedName =
          Queries.queryString(connection, "SELECT resource_name FROM " + ResourceTable.NAME);
      BranchRepair.checkIdentity("resource", storedName, resourceName);
      clusterId = Queries.queryString(connection, "SELECT cluster_id FROM " + ResourceTable.NAME);
      TableName checkpointTable = new TableName(dialect.getHomeSchema(), CheckpointTable.NAME);
      checkpoints =
          dialect.loadTable(connection, checkpointTable).isEmpty()
              ? null
              : new CheckpointTable(dialect, resourceName, clusterId);
    }
    formerSchemas = new FormerSchemas(new ResourceTable(dialect, resourceName, clusterId));
    undoTable = new UndoTable(dialect);
    sessions =
        new PhaseTwoSession(
            new SessionSource(database, dialect, TIMEOUT),
            /* retainsConnection= */ true,
            /* setsNetworkTimeout= */ false);
  }

  /** Supplies the bounds and modification times that the resource's group has logged. */
  public void setDeclarations(String content) {
    logged = SharedDeclarations.decodeText(content);
  }

  @Override
  public List<EndedBranch> listBranches() throws SQLException {
    return sessions
        .runAction(session -> QuorateSchema.listUndoRecords(session.getConnection()))
        .stream()
        .filter(entry -> !entry.isBarrier())
        .map(entry -> new EndedBranch(entry.transactionId(), entry.branchId()))
        .toList();
  }

  @Override
  public void checkCluster(String expectedClusterId) throws SQLException {
    BranchRepair.checkIdentity("cluster", clusterId, expectedClusterId);
  }

  @Override
  public List<String> describeChanges(long transactionId) throws SQLException {
    List<UndoRecord> records = runTransaction(session -> claimRecords(session, transactionId));
    List<String> changes =
        UndoRecord.combineRecords(records).listChanges(Change.class).stream()
            .filter(change -> !(change instanceof Change.ColumnTypes))
            .map(ChangeFormat::formatChange)
            .toList();
    return changes.isEmpty() && !records.isEmpty()
        ? List.of("The transaction has only locked rows, and has changed none.")
        : changes;
  }

  @Override
  public List<String> describeConflicts(long transactionId) throws SQLException {
    return runTransaction(
        session -> {
          List<UndoRecord> records = claimRecords(session, transactionId);
          try {
            ConflictReport report =
                UndoPlanner.planUndo(
                        session,
                        loadSchema(session, records),
                        UndoRecord.combineRecords(records),
                        true,
                        transactionId)
                    .report();
            List<String> lines = new ArrayList<>(report.formatDetails());
            lines.addAll(report.formatSkippedCounters());
            lines.addAll(listBoundViolations(session, transactionId, records));
            return lines;
          } catch (UndoConflictException conflict) {
            return List.of(ConflictReport.describeFailure(conflict));
          }
        });
  }

  /** Returns whether no order applies the transaction's records, because of their schemas. */
  public boolean hasUncertainSchema(long transactionId) throws SQLException {
    return runTransaction(
        session -> {
          List<byte[]> payloads = claimPayloads(session, transactionId);
          try {
            formerSchemas.checkRecords(session, payloads, /* isConfirmedByOperator= */ false);
            return false;
          } catch (UndoConflictException uncertain) {
            return true;
          }
        });
  }

  @Override
  public void resolveRecords(long transactionId, Resolution resolution) throws SQLException {
    runTransaction(
        session -> {
          List<byte[]> payloads = claimPayloads(session, transactionId);
          if (resolution != Resolution.DISCARD) {
            formerSchemas.checkRecords(session, payloads, /* isConfirmedByOperator= */ true);
          }
          List<UndoRecord> records = formerSchemas.decodeRecords(session, payloads);
          OrderApplier applier =
              new OrderApplier(session, loadSchema(session, records), undoTable, true);
          if (resolution == Resolution.COMMIT) {
            applier.applyCredits(records);
          } else if (resolution == Resolution.DISCARD) {
            EventRows.discardEvents(session, transactionId, payloads);
          } else {
            List<String> violations = listBoundViolations(session, transactionId, records);
            if (!violations.isEmpty()) {
              throw new UndoConflictException(
                  String.join(". ", violations)
                      + ". Correct that value first, or choose discard to keep the changes");
            }
            applier.undoChanges(
                transactionId, records, resolution == Resolution.RESTORE, /* fingerprint= */ null);
          }
          undoTable.deleteRecords(session, List.of(transactionId));
          if (checkpoints != null) {
            checkpoints.incrementCheckpoint(session.getConnection());
          }
          session.getWrittenTables().verifyDefinitions(null, null);
          session.commit();
          return resolution;
        });
  }

  @Override
  public void close() {
    sessions.close();
  }

  private List<UndoRecord> claimRecords(Session session, long transactionId) throws SQLException {
    return formerSchemas.decodeRecords(session, claimPayloads(session, transactionId));
  }

  private List<byte[]> claimPayloads(Session session, long transactionId) throws SQLException {
    List<byte[]> payloads = new ArrayList<>();
    for (StoredBranch<byte[]> branch : undoTable.claimBranches(session, transactionId)) {
      if (branch.record() != null) {
        payloads.add(branch.record());
      }
    }
    return payloads;
  }

  private List<String> listBoundViolations(
      Session session, long transactionId, List<UndoRecord> records) throws SQLException {
    return OrphanBounds.listViolations(
        session,
        loadSchema(session, records),
        UndoRecord.combineRecords(records),
        logged.counters(),
        consumer -> readOtherRecords(session, transactionId, consumer));
  }

  private void readOtherRecords(Session session, long transactionId, Consumer<UndoRecord> consumer)
      throws SQLException {
    EndedBranch last = new EndedBranch(0, 0);
    Map<EndedBranch, byte[]> page;
    do {
      page = undoTable.readPayloadsAfter(session, last);
      for (Map.Entry<EndedBranch, byte[]> entry : page.entrySet()) {
        last = entry.getKey();
        if (last.transactionId() != transactionId) {
          decodeIfReadable(session, entry.getValue()).forEach(consumer);
        }
      }
    } while (!page.isEmpty());
  }

  /** Phase two cannot undo an unreadable record either. */
  private List<UndoRecord> decodeIfReadable(Session session, byte[] payload) throws SQLException {
    try {
      return formerSchemas.decodeRecords(session, List.of(payload));
    } catch (SQLDataException unreadable) {
      return List.of();
    }
  }

  /** The logged declarations may be missing, but only a reservable column has counter changes. */
  private Schema loadSchema(Session session, List<UndoRecord> records) throws SQLException {
    List<Declarations.Counter> counters =
        UndoRecord.combineRecords(records).listChanges(Change.CounterChange.class).stream()
            .map(Change::layout)
            .distinct()
            .map(
                layout ->
                    new Declarations.Counter(
                        layout.table().toString(),
                        layout.columns().get(layout.columns().size() - 1),
                        BigDecimal.ZERO))
            .toList();
    Declarations declarations =
        new Declarations(
            counters,
            /* versions= */ List.of(),
            /* unversionedTables= */ null,
            /* excludedTables= */ List.of(),
            RecordedTypes.listTablesWithSafeTriggers(UndoRecord.combineRecords(records)),
            /* safeFunctions= */ List.of(),
            /* safeChecks= */ List.of(),
            logged.modificationTimes(),
            /* phaseTwoDataSource= */ null,
            Set.of(),
            Agreement.NONE);
    Schema schema = new Catalog(session.getDialect(), declarations).getVerifiedSchema(session);
    for (TableName name : FormerSchemas.listTables(records)) {
      // The commands reach MySQL through MariaDB's driver, which cannot decode the type VECTOR.
      schema
          .findTable(() -> session, name)
          .ifPresent(table -> table.getImageFormat().expandWildcard());
    }
    return schema;
  }

  private <T> T runTransaction(PhaseTwoConnection.Action<Session, T> action) throws SQLException {
    return sessions.runAction(
        session -> {
          session.beginWrite(TIMEOUT);
          try {
            return action.runAction(session);
          } finally {
            session.rollback();
          }
        });
  }
}
