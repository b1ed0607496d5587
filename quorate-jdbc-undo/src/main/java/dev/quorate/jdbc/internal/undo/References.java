package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.undo.Change.OrphanedValue;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collection;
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
 * journal/decisions/undo/undo-and-constraints.md.
 */
public final class References {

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

  private final Session session;
  private final Schema schema;
  private final Map<Map.Entry<ForeignKey, ValueId>, Reference> references = new LinkedHashMap<>();
  private final Set<ValueId> orphanedValues = new HashSet<>();

  private boolean hasChildBeforeParent;

  References(Session session, Schema schema, List<WrittenRow> rows) {
    this.session = session;
    this.schema = schema;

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

  Collection<Reference> getReferences() {
    return references.values();
  }

  private boolean lockValue(TableName name, List<String> columns, Reference reference)
      throws SQLException {
    Table table =
        schema
            .findTable(() -> session, name)
            .orElseThrow(
                () ->
                    SqlErrors.createRefusal(
                        "an undo that must check " + name + ", which is not visible"));
    return session.executeSelect(
        new SqlBuilder("SELECT 1")
            .appendSql(reference.composeRows(table, columns, session.getDialect()))
            .appendText(" LIMIT 1" + session.getDialect().getSharedLockingClause()),
        ResultSet::next);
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
      removed.removedEarlierChildCount += removed.childCounts.containsKey(change.getKey()) ? 0 : 1;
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
