package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.catalog.ExternalReferences;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import dev.quorate.jdbc.internal.undo.Change.VersionChange;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one branch, grouped by statement in execution order. Constraints hold between
 * statements, and not necessarily between the changes of one.
 *
 * @param conflictDigest the salt of phase two's conflict fingerprints, or the digest of the rows
 *     that a repair has reported
 */
public record UndoRecord(List<List<Change>> statements, @Nullable String conflictDigest) {
  /** A reservable column of one row. */
  public record Counter(Layout layout, Tuple key) {}

  public UndoRecord(List<List<Change>> statements) {
    this(statements, null);
  }

  /** Returns the statements of {@code records}, which are in the order of their writes, as one. */
  public static UndoRecord combineRecords(List<UndoRecord> records) {
    return new UndoRecord(
        records.stream().flatMap(record -> record.statements.stream()).toList(),
        records.isEmpty() ? null : records.get(0).conflictDigest);
  }

  public static UndoRecord createEmpty() {
    return new UndoRecord(new ArrayList<>());
  }

  /**
   * Sums the deferred amounts per counter. A credit that its transaction has applied early is
   * followed by its negation, so it sums to zero and is omitted.
   */
  public static Map<Counter, BigDecimal> sumPendingCredits(List<UndoRecord> records) {
    Map<Counter, BigDecimal> credits = new LinkedHashMap<>();
    for (UndoRecord record : records) {
      for (CounterChange delta : record.listChanges(CounterChange.class)) {
        if (delta.isDeferred()) {
          credits.merge(new Counter(delta.layout(), delta.key()), delta.amount(), BigDecimal::add);
        }
      }
    }
    credits.values().removeIf(amount -> amount.signum() == 0);
    return credits;
  }

  /** Returns the changes of {@code type} in execution order. */
  public <T extends Change> List<T> listChanges(Class<T> type) {
    List<T> changes = new ArrayList<>();
    for (List<Change> statement : statements) {
      for (Change change : statement) {
        if (type.isInstance(change)) {
          changes.add(type.cast(change));
        }
      }
    }
    return changes;
  }

  public int countChanges() {
    int changeCount = 0;
    for (List<Change> statement : statements) {
      changeCount += statement.size();
    }
    return changeCount;
  }

  /** Returns the tables of all changes. */
  public Set<TableName> listTables() {
    Set<TableName> tables = new CompactSet<>();
    for (List<Change> statement : statements) {
      for (Change change : statement) {
        tables.add(change.layout().table());
      }
    }
    return tables;
  }

  /** Returns one record for each counter, with its deferred credits and their version changes. */
  public List<UndoRecord> splitCreditsByCounter() {
    Map<Counter, UndoRecord> records = new LinkedHashMap<>();
    for (List<Change> changes : statements) {
      for (int index = 0; index < changes.size(); index++) {
        if (changes.get(index) instanceof CounterChange credit && credit.isDeferred()) {
          boolean hasVersion =
              index + 1 < changes.size() && changes.get(index + 1) instanceof VersionChange;
          records
              .computeIfAbsent(new Counter(credit.layout(), credit.key()), absent -> createEmpty())
              .statements
              .add(changes.subList(index, index + (hasVersion ? 2 : 1)));
        }
      }
    }
    return List.copyOf(records.values());
  }

  /** Returns the versions that the pending credits advance. Each directly follows its credit. */
  public List<VersionChange> listCreditedVersions() {
    Set<Counter> pending = sumPendingCredits(List.of(this)).keySet();
    List<VersionChange> versions = new ArrayList<>();
    for (List<Change> changes : statements) {
      for (int index = 1; index < changes.size(); index++) {
        if (changes.get(index) instanceof VersionChange version
            && changes.get(index - 1) instanceof CounterChange credit
            && pending.contains(new Counter(credit.layout(), credit.key()))) {
          versions.add(version);
        }
      }
    }
    return versions;
  }

  /** Completes the row images after the branch's last statement, and returns them. */
  public List<WrittenRow> completeRows(Session session, Schema schema) throws SQLException {
    UpdateTimes.readTimes(session, schema, this);
    return WrittenRow.listRows(session, schema, this);
  }

  /**
   * Adds what the undo needs beside the row images. It runs after the branch's last statement,
   * where its queries cannot fix a snapshot for the application's reads.
   *
   * @param rows the result of {@link #completeRows}
   * @param assignedKeyTables the tables in which an insert may have supplied an auto-increment
   *     value
   * @return whether a new parent may have orphans that only a trial of the undo reveals
   * @throws java.sql.SQLFeatureNotSupportedException if the account could not apply the undo
   */
  public boolean completeRecord(
      Session session,
      Schema schema,
      List<WrittenRow> rows,
      Supplier<Set<TableName>> assignedKeyTables,
      CatalogReader outsideReader)
      throws SQLException {
    List<Change> additions = LargeObjects.findCreatedObjects(session, rows);
    Set<Change> versions = new CompactSet<>();
    Set<Table> tables = new CompactSet<>();
    boolean hasForeignKeys = false;
    for (WrittenRow row : rows) {
      tables.add(row.table());
      hasForeignKeys |= !row.table().getMetadata().foreignKeys().isEmpty();
      checkExternalReferences(row);
      VersionChange version = Versions.createChange(row.table(), row.change().getKey());
      if (version != null) {
        versions.add(version);
      }
    }
    boolean mayHideOrphans = false;
    if (hasForeignKeys) {
      OrphanSearch search =
          new OrphanSearch(session, schema, rows, assignedKeyTables.get(), outsideReader);
      additions.addAll(search.findOrphanedValues());
      mayHideOrphans = search.isInconclusive();
    }
    additions.addAll(versions);
    RecordedTypes.addTypes(rows, additions);
    Set<Layout> counterLayouts = new CompactSet<>();
    for (CounterChange counter : listChanges(CounterChange.class)) {
      Layout layout = counter.layout();
      if (!counter.isDeferred() && counterLayouts.add(layout)) {
        schema
            .findTable(() -> session, layout.table())
            .ifPresent(table -> additions.add(RecordedTypes.createCounterTypes(table, layout)));
      }
    }
    additions.addAll(RecordedTypes.listSafeTriggerMarks(tables));
    additions.addAll(RecordedTypes.listTimeZoneMarks(session.getDialect(), tables));
    additions.addAll(RecordedTypes.listCheckTimeZoneMarks(session, schema, this));
    additions.addAll(RecordedTypes.listTraceMarks(this));
    if (!additions.isEmpty()) {
      statements.add(additions);
    }
    return mayHideOrphans;
  }

  private static void checkExternalReferences(WrittenRow row) throws SQLException {
    ExternalReferences references = row.table().getExternalReferences();
    if (!references.keys().isEmpty()) {
      Layout layout = row.change().layout();
      references.checkChange(
          row.change().before() == null,
          row.change().after() == null,
          layout.columns().subList(layout.keyColumnCount(), layout.columns().size()));
    }
  }

  /** Discards the statements after the first {@code statementCount}. */
  public void truncateStatements(int statementCount) {
    statements.subList(statementCount, statements.size()).clear();
  }
}
