package dev.quorate.jdbc.internal.session;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.dialect.DefinitionProbes;
import dev.quorate.jdbc.internal.dialect.DefinitionProbes.Checks;
import dev.quorate.jdbc.internal.dialect.DefinitionVersion;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.UndoLimits;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.PreparedProbes.Probe;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The cached definitions on which the writes of one database transaction relied. The transaction's
 * locks keep DDL off those tables, so a definition that is current before the commit was current at
 * every write. See journal/decisions/migrations/definition-changes.md.
 */
public final class WrittenTables {

  /** A statement that first runs the checks that it is given. */
  @FunctionalInterface
  public interface CheckedStatement {
    void runStatement(Checks checks) throws SQLException;
  }

  private static final class Entry {
    final TableMetadata table;
    boolean affectsChildRows;
    @Nullable String commitCondition;

    Entry(TableMetadata table) {
      this.table = table;
    }
  }

  private final Session session;
  private final Dialect dialect;
  private final @Nullable DefinitionProbes probes;
  private final List<Entry> entries = new ArrayList<>(0);

  WrittenTables(Session session, Dialect dialect) {
    this.session = session;
    this.dialect = dialect;
    probes = dialect.getDefinitionProbes();
  }

  /** Precedes each write to {@code table}, also one by a foreign-key action. */
  public void recordWrite(TableMetadata table) {
    if (table.version() != null || table.validityCondition() != null) {
      getEntry(table);
    }
  }

  /** Notes a change that would fire the action of a foreign key to {@code table}. */
  public void recordReferencedChange(TableMetadata table) {
    if (table.version() != null) {
      getEntry(table).affectsChildRows = true;
    }
  }

  /** Makes the undo insert fail as for a changed {@code table} unless {@code condition} holds. */
  public void addCommitCondition(TableMetadata table, String condition) {
    getEntry(table).commitCondition = condition;
  }

  /**
   * Returns whether a commit condition is {@link UndoLimits#NO_PUBLICATION_SQL}, which the caller
   * must then verify with the commit.
   */
  public boolean takePublicationCheck() {
    boolean isDue = false;
    for (Entry entry : entries) {
      if (UndoLimits.NO_PUBLICATION_SQL.equals(entry.commitCondition)) {
        entry.commitCondition = null;
        isDue = true;
      }
    }
    return isDue;
  }

  /** Returns whether checks alone can verify {@code table}, without a query of the catalog. */
  public boolean hasProbe(TableMetadata table) throws SQLException {
    return table.version() != null
        && table.version().signature().equals(getProbe(table.name()).signature);
  }

  /**
   * Gives {@code table} a probe before the transaction begins. At the commit, that load of its
   * definition would hold row locks, and on MySQL need another connection.
   */
  public void ensureProbe(TableMetadata table) throws SQLException {
    if (probes != null && !hasProbe(table)) {
      renewProbe(probes, table, null);
    }
  }

  /** Returns the definitions that satisfy {@code filter}, without allocating if there is none. */
  public List<TableMetadata> listDefinitions(Predicate<TableMetadata> filter) {
    List<TableMetadata> definitions = List.of();
    for (Entry entry : entries) {
      if (filter.test(entry.table)) {
        definitions = new ArrayList<>(definitions);
        definitions.add(entry.table);
      }
    }
    return definitions;
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /**
   * Verifies the definitions and forgets them.
   *
   * @param outsideReader null unless the transaction's snapshot can hide DDL from the session
   * @param undoInsert runs once if the definitions are current, and carries the checks if it can
   * @throws StaleSchemaException if one is not, in which case the transaction must roll back
   */
  public void verifyDefinitions(
      @Nullable CatalogReader outsideReader, @Nullable CheckedStatement undoInsert)
      throws SQLException {
    Checks checks = Checks.NONE;
    if (probes == null) {
      verifyConditions(outsideReader);
    } else {
      checks = collectChecks(probes, outsideReader);
      try {
        if (undoInsert != null && probes.canPrecedeUndoInsert(checks)) {
          session.getIdleTimeout().runUndoInsert(undoInsert, checks);
          entries.clear();
          return;
        } else if (!checks.isEmpty()) {
          probes.runChecks(session, checks);
        }
      } catch (SQLException failure) {
        boolean hasRunProbe = !checks.isEmpty() || session.getIdleTimeout().isInForce();
        if (!hasRunProbe || !probes.isCheckFailure(failure)) {
          throw failure;
        }
        session.verifyMarker(); // A new session has no probes, and none of the writes either.
        for (Entry entry : entries) {
          renewProbe(probes, entry.table, outsideReader);
        }
      }
    }
    entries.clear();
    if (undoInsert != null) {
      undoInsert.runStatement(Checks.NONE);
    }
  }

  void endTransaction() {
    entries.clear();
  }

  /** Returns the probe of {@code table}, after renewing it if it is of another definition. */
  Probe getCurrentProbe(TableMetadata table, @Nullable CatalogReader outsideReader)
      throws SQLException {
    if (!hasProbe(table)) {
      renewProbe(requireNonNull(probes), table, outsideReader);
    }
    return getProbe(table.name());
  }

  void verifyCondition(TableMetadata table, @Nullable CatalogReader outsideReader)
      throws SQLException {
    String sql = "SELECT " + requireNonNull(table.validityCondition()).formatSql();
    if (!readCatalog(
        outsideReader,
        connection -> Queries.queryRows(connection, sql, row -> row.getBoolean(1)).get(0))) {
      throw new StaleSchemaException(table.name());
    }
  }

  private void verifyConditions(@Nullable CatalogReader outsideReader) throws SQLException {
    for (Entry entry : entries) {
      if (!session.getDefinitionLocks().isVerified(entry.table)) {
        verifyCondition(entry.table, outsideReader);
      }
      if (entry.commitCondition != null) {
        session.getDefinitionLocks().addAssertion(entry.table, entry.commitCondition);
      }
    }
  }

  /** Verifies the tables without a usable probe, and returns the checks for the others. */
  private Checks collectChecks(DefinitionProbes probes, @Nullable CatalogReader outsideReader)
      throws SQLException {
    List<Integer> probeNumbers = new ArrayList<>(entries.size());
    List<String> referenceChecks = new ArrayList<>(0);
    for (Entry entry : entries) {
      DefinitionVersion version = requireNonNull(entry.table.version());
      Probe probe = getProbe(entry.table.name());
      if (!version.signature().equals(probe.signature)) {
        renewProbe(probes, entry.table, outsideReader);
        continue;
      }
      if (!session.getDefinitionLocks().isVerified(entry.table)) {
        probeNumbers.add(probe.number);
      }
      if (entry.affectsChildRows && version.referenceCheck() != null) {
        referenceChecks.add(version.referenceCheck());
      }
    }
    return new Checks(probeNumbers, referenceChecks);
  }

  /** The probe precedes the load, so that it fails after any DDL that the load did not see. */
  private void renewProbe(
      DefinitionProbes probes, TableMetadata cached, @Nullable CatalogReader outsideReader)
      throws SQLException {
    TableName name = cached.name();
    Probe probe = getProbe(name);
    probe.signature = null;
    probes.prepareProbe(session.getConnection(), probe.number, name);
    probe.signature =
        readCatalog(outsideReader, connection -> dialect.loadTable(connection, name))
            .map(TableMetadata::version)
            .map(DefinitionVersion::signature)
            .orElse(null);
    if (!requireNonNull(cached.version()).signature().equals(probe.signature)) {
      throw new StaleSchemaException(name);
    }
  }

  private Probe getProbe(TableName table) throws SQLException {
    return session.getPreparedProbes().getProbe(table);
  }

  private <T> T readCatalog(
      @Nullable CatalogReader outsideReader, CatalogReader.CatalogQuery<T> query)
      throws SQLException {
    return outsideReader == null
        ? query.runQuery(session.getConnection())
        : outsideReader.readCatalog(query);
  }

  /** Two generations of one table's definition are two entries. */
  @SuppressWarnings("ReferenceEquality")
  private Entry getEntry(TableMetadata table) {
    for (Entry entry : entries) {
      if (entry.table == table) {
        return entry;
      }
    }
    Entry entry = new Entry(table);
    entries.add(entry);
    return entry;
  }
}
