package dev.quorate.jdbc.internal.undo;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import dev.quorate.jdbc.internal.undo.Change.OrphanedValue;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Before a branch commits, finds the foreign-key values that its undo must leave without a parent.
 * Later they would look like a conflict. See journal/decisions/undo/undo-and-constraints.md.
 */
final class OrphanSearch {
  private static final int MAX_LOOKUPS_PER_QUERY = 200;
  private static final Duration CACHE_DURATION = Duration.ofSeconds(10);

  // Weak keys compare by identity, so each generation of a schema has its own entries.
  private static final Cache<Table, Boolean> READABLE_TABLES = createCache();
  private static final Cache<ForeignKey, KeySample> SAMPLES = createCache();

  /** Counts a created parent's rows in the child {@code table}, or else those of the parent. */
  private record Lookup(Reference reference, Table table, SqlBuilder countQuery) {}

  private final Session session;
  private final Schema schema;
  private final List<WrittenRow> rows;
  private final Set<TableName> assignedKeyTables;
  private final CatalogReader outsideReader;
  private boolean isInconclusive;

  OrphanSearch(
      Session session,
      Schema schema,
      List<WrittenRow> rows,
      Set<TableName> assignedKeyTables,
      CatalogReader outsideReader) {
    this.session = session;
    this.schema = schema;
    this.rows = rows;
    this.assignedKeyTables = assignedKeyTables;
    this.outsideReader = outsideReader;
  }

  /** Returns whether no query could tell if a new parent had orphans. */
  boolean isInconclusive() {
    return isInconclusive;
  }

  List<Change> findOrphanedValues() throws SQLException {
    List<Lookup> lookups = mayNeedLookups() ? listLookups() : List.of();
    List<Change> orphans = new ArrayList<>(0);
    for (int start = 0; start < lookups.size(); start += MAX_LOOKUPS_PER_QUERY) {
      List<Lookup> chunk =
          lookups.subList(start, Math.min(lookups.size(), start + MAX_LOOKUPS_PER_QUERY));
      long[] rowCounts = countRows(chunk);
      for (int index = 0; index < rowCounts.length; index++) {
        if (wasOrphaned(chunk.get(index), rowCounts[index])) {
          addOrphan(orphans, chunk.get(index).reference);
        }
      }
    }
    return orphans;
  }

  /**
   * Returns false for the usual branch, without analyzing its values: it changes no foreign-key
   * value of an existing row, and inserts only parents with generated keys that no orphan awaits.
   */
  private boolean mayNeedLookups() {
    for (WrittenRow row : rows) {
      Table table = row.table();
      for (ForeignKey key : table.getMetadata().foreignKeys()) {
        boolean isParent = key.parentTable().equals(table.getName());
        if (row.change().before() != null
            ? (isParent && changesValue(row, key.parentColumns()))
                || (key.childTable().equals(table.getName())
                    && changesValue(row, key.childColumns()))
            : isParent && mayAdoptOrphans(table, key)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean changesValue(WrittenRow row, List<String> columns) {
    return !Objects.equals(
        row.findValues(row.change().before(), columns),
        row.findValues(row.change().after(), columns));
  }

  private boolean mayAdoptOrphans(Table parent, ForeignKey key) {
    int columnIndex = parent.findColumn(new Identifier(key.parentColumns().get(0), true));
    KeySample sample = SAMPLES.getIfPresent(key);
    return sample == null
        || sample.hasOrphans()
        || assignedKeyTables.contains(key.parentTable())
        || columnIndex < 0
        || !parent.getColumn(columnIndex).hasTrait(Trait.AUTO_INCREMENT);
  }

  private List<Lookup> listLookups() throws SQLException {
    List<Lookup> lookups = new ArrayList<>(0);
    Set<ForeignKey> sampledKeys = new HashSet<>();
    for (Reference reference : new References(session, schema, rows).getReferences()) {
      ForeignKey key = reference.key;
      Table table =
          mayBeOrphaned(reference, sampledKeys)
              ? findReadableTable(reference.createsParent ? key.childTable() : key.parentTable())
              : null;
      if (table != null) {
        List<String> columns = reference.createsParent ? key.childColumns() : key.parentColumns();
        SqlBuilder rowsSql = reference.composeRows(table, columns, session.getDialect());
        lookups.add(
            new Lookup(reference, table, new SqlBuilder("SELECT COUNT(*)").appendSql(rowsSql)));
      }
    }
    return lookups;
  }

  private boolean mayBeOrphaned(Reference reference, Set<ForeignKey> sampledKeys)
      throws SQLException {
    ForeignKey key = reference.key;
    if (reference.removesEarlierParent) {
      // Children that outlast such a delete have escaped the key's action.
      return reference.createsParent && key.deleteAction() != ForeignKey.Action.RESTRICT;
    } else if (reference.removedEarlierChildCount > 0 || !reference.createsParent) {
      return reference.removedEarlierChildCount > 0;
    }
    boolean isAssigned =
        assignedKeyTables.contains(key.parentTable())
            || !reference.source.getColumn(0).hasTrait(Trait.AUTO_INCREMENT);
    if (isAssigned
        && key.deleteAction() == ForeignKey.Action.RESTRICT
        && findReadableTable(key.childTable()) == null) {
      // The trial deletes as the application's account.
      isInconclusive |=
          rows.stream()
              .noneMatch(row -> row.table().getMetadata().deniedPrivileges().contains("DELETE"));
      return false;
    } else if (isAssigned && !key.isValidated()) {
      return true;
    }
    KeySample sample = SAMPLES.getIfPresent(key);
    if (sample == null) {
      Table parent = findReadableTable(key.parentTable());
      Table child = findReadableTable(key.childTable());
      sample =
          parent == null || child == null
              ? KeySample.NONE
              : KeySample.readSample(session, key, parent, child);
      SAMPLES.put(key, sample);
      sampledKeys.add(key);
    }
    // The parents that this branch has inserted hide their orphans from its own sample.
    return sample.allowsLookup()
        && (isAssigned || sample.hasOrphans() || sampledKeys.contains(key));
  }

  private long[] countRows(List<Lookup> lookups) throws SQLException {
    SqlBuilder query = new SqlBuilder("SELECT 0");
    lookups.forEach(lookup -> query.appendText(", (").appendSql(lookup.countQuery).appendText(")"));
    return session.executeSelect(
        query,
        row -> {
          long[] rowCounts = new long[lookups.size()];
          row.next();
          for (int index = 0; index < rowCounts.length; index++) {
            rowCounts[index] = row.getLong(index + 2);
          }
          return rowCounts;
        });
  }

  /** A created parent had orphans if it has other children than those that the branch wrote. */
  private boolean wasOrphaned(Lookup lookup, long rowCount) throws SQLException {
    Reference reference = lookup.reference;
    if (!reference.createsParent) {
      return rowCount == 0;
    } else if (reference.removedEarlierChildCount > 0 && !reference.removesEarlierParent) {
      return true;
    } else if (rowCount
        <= reference.childCounts.values().stream().mapToInt(Integer::intValue).sum()) {
      return false;
    }
    isInconclusive |= mayHaveUnrecordedChildren(lookup) && !outsideReader.hasOtherConnection();
    return !mayHaveUnrecordedChildren(lookup)
        || (outsideReader.hasOtherConnection()
            && countCommittedRows(lookup.countQuery) > reference.removedEarlierChildCount);
  }

  /** A trigger may have inserted them, and no change lists a generated column. */
  private boolean mayHaveUnrecordedChildren(Lookup lookup) {
    return !lookup
            .table
            .getStoredColumns()
            .getNames()
            .containsAll(lookup.reference.key.childColumns())
        || rows.stream().anyMatch(row -> row.table().hasTriggers());
  }

  private long countCommittedRows(SqlBuilder query) throws SQLException {
    return outsideReader.readCatalog(
        connection -> {
          try (PreparedStatement statement = connection.prepareStatement(query.getText())) {
            query.bindAll(statement);
            try (ResultSet row = statement.executeQuery()) {
              row.next();
              return row.getLong(1);
            }
          }
        });
  }

  private void addOrphan(List<Change> orphans, Reference reference) throws SQLException {
    ForeignKey key = reference.key;
    SAMPLES
        .asMap()
        .computeIfPresent(key, (same, sample) -> new KeySample(sample.allowsLookup(), true));
    if (!orphans.isEmpty()
        || session.getDialect().getConstraintControl().canDisableChecks(session)) {
      Layout layout = new Layout(key.childTable(), key.childColumns(), key.childColumns().size());
      orphans.add(new OrphanedValue(layout, reference.values));
    } else if (!reference.removesEarlierParent) {
      throw SqlErrors.createRefusal(
          String.format(
              "a write that repairs a row of %s whose %s had no parent in %s, because this account"
                  + " cannot disable the foreign key for the undo; repair it outside a global transaction",
              key.childTable(), key.childColumns(), key.parentTable()));
    }
  }

  /** An account may write a table without reading the related one. */
  private @Nullable Table findReadableTable(TableName name) throws SQLException {
    try {
      Table table = schema.findTable(() -> session, name).orElse(null);
      return table != null && isReadable(table) ? table : null;
    } catch (SQLException failure) {
      if ("42000".equals(failure.getSQLState())) {
        return null;
      }
      throw failure;
    }
  }

  private boolean isReadable(Table table) throws SQLException {
    Boolean isReadable = READABLE_TABLES.getIfPresent(table);
    if (isReadable == null) {
      isReadable =
          session.getDialect().getConstraintControl().canQueryTable(session, table.getName())
              && session.executeSelect(
                  new SqlBuilder(
                      "SELECT 1 FROM (SELECT * FROM " + table.getSqlName() + " LIMIT 0) t"),
                  result -> true);
      READABLE_TABLES.put(table, isReadable);
    }
    return isReadable;
  }

  private static <K, V> Cache<K, V> createCache() {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .weakKeys()
        .expireAfterWrite(CACHE_DURATION)
        .build();
  }
}
