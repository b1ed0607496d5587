package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import dev.quorate.jdbc.internal.undo.Change.OrphanedValue;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The foreign-key values that a sequence of changes creates and removes. Reverting the changes in
 * reverse order satisfies a foreign key only if it held before each of them. See
 * journal/undo-and-constraints.md.
 */
public final class References {
  private static final int MAX_PROBES_PER_QUERY = 200;

  /** {@code text} approximates the database's equality between a parent and a child value. */
  private record ValueId(TableName childTable, List<String> childColumns, String text) {
    static ValueId create(TableName childTable, List<String> childColumns, Tuple values) {
      @Nullable Object[] parts = values.copyValues();
      for (int index = 0; index < parts.length; index++) {
        if (parts[index] instanceof String text) {
          parts[index] = text.stripTrailing().toLowerCase(Locale.ROOT);
        } else if (parts[index] instanceof BigDecimal number) {
          parts[index] = number.stripTrailingZeros().toPlainString();
        }
      }
      return new ValueId(childTable, childColumns, Arrays.deepToString(parts));
    }
  }

  private static final class Reference {
    final ForeignKey key;
    final ColumnList source;
    final Tuple values;

    /** By key, how many child rows the changes leave with the value. Keyless rows may be equal. */
    final Map<Tuple, Integer> childCounts = new HashMap<>();

    int firstChildStatementIndex = Integer.MAX_VALUE;
    boolean removesEarlierChild;
    boolean createsParent;
    boolean removesEarlierParent;

    Reference(ForeignKey key, ColumnList source, Tuple values) {
      this.key = key;
      this.source = source;
      this.values = values;
    }
  }

  private final Session session;
  private final Schema schema;
  private final Map<Map.Entry<ForeignKey, ValueId>, Reference> references = new LinkedHashMap<>();
  private final Set<ValueId> orphanedValues = new HashSet<>();
  private final boolean firesTriggers;
  private boolean hasChildBeforeParent;

  References(Session session, Schema schema, List<WrittenRow> rows) {
    this.session = session;
    this.schema = schema;
    firesTriggers = rows.stream().anyMatch(row -> row.table().hasTriggers());
    for (WrittenRow row : rows) {
      for (ForeignKey key : row.table().getMetadata().foreignKeys()) {
        if (key.parentTable().equals(row.table().getName())) {
          addParentChange(key, row);
        }
        if (key.childTable().equals(row.table().getName())) {
          addChildChange(key, row);
        }
      }
    }
  }

  /** Analyses a complete record, for its undo. */
  public static References analyzeRecord(Session session, Schema schema, UndoRecord record)
      throws SQLException {
    References references =
        new References(session, schema, WrittenRow.listRows(session, schema, record));
    for (OrphanedValue orphan : record.listChanges(OrphanedValue.class)) {
      references.orphanedValues.add(
          ValueId.create(orphan.layout().table(), orphan.layout().columns(), orphan.key()));
    }
    return references;
  }

  /** Returns whether a statement referenced a parent value that only a later one created. */
  public boolean hasChildBeforeParent() {
    return hasChildBeforeParent;
  }

  public boolean hasOrphanedValues() {
    return !orphanedValues.isEmpty();
  }

  /** Returns whether rows referenced {@code values} without a parent before the changes. */
  public boolean wasOrphaned(ForeignKey key, Tuple values) {
    return orphanedValues.contains(ValueId.create(key.childTable(), key.childColumns(), values));
  }

  /**
   * After an undo without foreign-key checks, returns a key that it has newly violated, or null.
   */
  public @Nullable ForeignKey findViolatedKey() throws SQLException {
    for (Reference reference : references.values()) {
      ForeignKey key = reference.key;
      if (!wasOrphaned(key, reference.values)
          && !lockValue(key.parentTable(), key.parentColumns(), reference)
          && lockValue(key.childTable(), key.childColumns(), reference)) {
        return key;
      }
    }
    return null;
  }

  /** Before a branch commits, returns the values that its undo must leave without a parent. */
  List<Change> findOrphanedValues(Set<TableName> assignedKeyTables) throws SQLException {
    List<Reference> candidates =
        references.values().stream()
            .filter(each -> mayBeOrphaned(each, assignedKeyTables))
            .toList();
    List<Change> orphans = new ArrayList<>(0);
    for (int start = 0; start < candidates.size(); start += MAX_PROBES_PER_QUERY) {
      for (Reference reference :
          selectOrphaned(
              candidates.subList(
                  start, Math.min(candidates.size(), start + MAX_PROBES_PER_QUERY)))) {
        ForeignKey key = reference.key;
        if (!orphans.isEmpty()
            || ConstraintControl.forDialect(session.getDialect()).canDisableChecks(session)) {
          Layout layout =
              new Layout(key.childTable(), key.childColumns(), key.childColumns().size());
          orphans.add(new OrphanedValue(layout, reference.values));
        } else if (!reference.removesEarlierParent) {
          throw SqlErrors.createRefusal(
              String.format(
                  "a write that repairs a row of %s whose %s had no parent in %s, because this account"
                      + " cannot disable the foreign key for the undo; repair it outside a global transaction",
                  key.childTable(), key.childColumns(), key.parentTable()));
        }
      }
    }
    return orphans;
  }

  /** Inserts with generated keys are too common to query for, and their keys are new. */
  private static boolean mayBeOrphaned(Reference reference, Set<TableName> assignedKeyTables) {
    if (reference.removesEarlierParent) {
      // Children that outlast such a delete have escaped the key's action.
      return reference.createsParent && reference.key.deleteAction() != ForeignKey.Action.RESTRICT;
    }
    return !reference.key.isValidated()
        && (reference.createsParent
            ? assignedKeyTables.contains(reference.key.parentTable())
                || !reference.source.getColumn(0).hasTrait(Trait.AUTO_INCREMENT)
            : reference.removesEarlierChild);
  }

  /** A created parent had orphans if it has other children than those that the branch wrote. */
  private List<Reference> selectOrphaned(List<Reference> candidates) throws SQLException {
    SqlBuilder query = new SqlBuilder("SELECT 0");
    for (Reference reference : candidates) {
      ForeignKey key = reference.key;
      String rowsSql =
          reference.createsParent
              ? formatRows(key.childTable(), key.childColumns(), reference)
              : formatRows(key.parentTable(), key.parentColumns(), reference);
      if (rowsSql == null || (reference.createsParent && mayHaveUnrecordedChildren(key))) {
        query.appendText(", FALSE");
      } else {
        String comparison =
            !reference.createsParent
                ? "= 0"
                : reference.removesEarlierChild && !reference.removesEarlierParent
                    ? ">= 0"
                    : "> "
                        + reference.childCounts.values().stream().mapToInt(Integer::intValue).sum();
        reference.source.bindValues(
            query.appendText(", (SELECT COUNT(*)" + rowsSql + ") " + comparison), reference.values);
      }
    }
    try {
      return session.executeSelect(
          query,
          row -> {
            List<Reference> orphaned = new ArrayList<>(0);
            row.next();
            for (int index = 0; index < candidates.size(); index++) {
              if (row.getBoolean(index + 2)) {
                orphaned.add(candidates.get(index));
              }
            }
            return orphaned;
          });
    } catch (SQLException failure) {
      // On MariaDB and MySQL, an account may write a table without reading the related one.
      if ("42000".equals(failure.getSQLState())) {
        return List.of();
      }
      throw failure;
    }
  }

  /** A trigger may have inserted them, and no change lists a generated column. */
  private boolean mayHaveUnrecordedChildren(ForeignKey key) throws SQLException {
    return firesTriggers
        || schema
            .findTable(() -> session, key.childTable())
            .filter(child -> child.getStoredColumns().getNames().containsAll(key.childColumns()))
            .isEmpty();
  }

  private boolean lockValue(TableName table, List<String> columns, Reference reference)
      throws SQLException {
    String rowsSql = formatRows(table, columns, reference);
    if (rowsSql == null) {
      throw SqlErrors.createRefusal("an undo that must check " + table + ", which is not visible");
    }
    SqlBuilder query =
        new SqlBuilder(
            "SELECT 1" + rowsSql + " LIMIT 1" + session.getDialect().getSharedLockingClause());
    return session.executeSelect(
        reference.source.bindValues(query, reference.values), ResultSet::next);
  }

  /** Returns the FROM and WHERE clauses for a value, or null if the table is not visible. */
  private @Nullable String formatRows(TableName name, List<String> columns, Reference reference)
      throws SQLException {
    Table table = schema.findTable(() -> session, name).orElse(null);
    return table == null
        ? null
        : " FROM "
            + table.getSqlName()
            + " WHERE "
            + table
                .createColumnList(columns)
                .formatPredicate(session.getDialect(), "", reference.source, 1);
  }

  private void addParentChange(ForeignKey key, WrittenRow row) {
    RowChange change = row.change();
    Reference removed =
        findReference(key, key.parentColumns(), row, change.before(), change.after());
    if (removed != null) {
      removed.removesEarlierParent |= !removed.createsParent;
    }
    Reference created =
        findReference(key, key.parentColumns(), row, change.after(), change.before());
    if (created != null) {
      created.createsParent = true;
      hasChildBeforeParent |=
          !created.childCounts.isEmpty()
              && created.firstChildStatementIndex < row.statementIndex()
              && !created.removesEarlierParent;
    }
  }

  private void addChildChange(ForeignKey key, WrittenRow row) {
    RowChange change = row.change();
    Reference removed =
        findReference(key, key.childColumns(), row, change.before(), change.after());
    if (removed != null) {
      removed.removesEarlierChild |= !removed.childCounts.containsKey(change.getKey());
      removed.childCounts.computeIfPresent(
          change.getKey(), (rowKey, count) -> count == 1 ? null : count - 1);
    }
    Reference created =
        findReference(key, key.childColumns(), row, change.after(), change.before());
    if (created != null) {
      created.childCounts.merge(change.getKey(), 1, Integer::sum);
      created.firstChildStatementIndex =
          Math.min(created.firstChildStatementIndex, row.statementIndex());
    }
  }

  /**
   * Returns the value of {@code columns} in {@code image}, unless {@code otherImage} has it too.
   */
  private @Nullable Reference findReference(
      ForeignKey key,
      List<String> columns,
      WrittenRow row,
      @Nullable Tuple image,
      @Nullable Tuple otherImage) {
    Tuple values = row.findValues(image, columns);
    return values == null || values.equals(row.findValues(otherImage, columns))
        ? null
        : references.computeIfAbsent(
            Map.entry(key, ValueId.create(key.childTable(), key.childColumns(), values)),
            absent -> new Reference(key, row.table().createColumnList(columns), values));
  }
}
