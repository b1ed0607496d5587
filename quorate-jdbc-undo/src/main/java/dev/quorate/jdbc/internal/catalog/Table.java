package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.Comparison;
import dev.quorate.jdbc.internal.dialect.DefinitionVersion;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A table's definition and what the wrapper derives from it. Columns are addressed by index. */
public final class Table {
  private static final int MAX_TUPLES_PER_QUERY = 256;
  private static final int MAX_CACHED_LIST_COUNT = 64;

  private final TableMetadata metadata;
  private final Dialect dialect;
  private final TablePolicy policy;
  private final List<String> deniedUndoPrivileges;
  private final Map<String, Integer> columnIndexes = new HashMap<>();
  private final ImageFormat imageFormat;
  private final LockKeyFormat lockKeyFormat;
  private final MarkFormat markFormat;
  private final String sqlName;
  private final ColumnList key;
  private final ColumnList storedColumns;
  private final ColumnList recordedColumns;
  private final ColumnList updateTimeColumns;
  private final List<ForeignKey> childKeys;
  private final int[] indexedColumns;

  /** The index of the first column with each trait. It saves each write searches of all columns. */
  private final Map<Trait, Integer> firstColumnsByTrait = new EnumMap<>(Trait.class);

  private final ExternalReferences externalReferences;
  private final String keyPredicate;
  private final String singleRowSuffix;

  /** Composed at its first use, which follows any {@link ImageFormat#expandWildcard}. */
  private @Nullable String singleRowQuery;

  private final Map<BitSet, ColumnList> changedColumnLists = new ConcurrentHashMap<>();

  Table(
      TableMetadata metadata,
      Map<TableName, TableMetadata> parents,
      Dialect dialect,
      TablePolicy policy,
      List<String> deniedUndoPrivileges,
      ExternalReferences externalReferences) {
    this.externalReferences = externalReferences;
    this.metadata = metadata;
    this.dialect = dialect;
    this.policy = policy;
    this.deniedUndoPrivileges = deniedUndoPrivileges;
    for (int index = 0; index < metadata.columns().size(); index++) {
      columnIndexes.put(
          dialect.foldIdentifier(new Identifier(getColumn(index).name(), true)), index);
      for (Trait trait : getColumn(index).traits()) {
        firstColumnsByTrait.putIfAbsent(trait, index);
      }
    }
    sqlName = dialect.quoteTable(metadata.name());
    imageFormat = new ImageFormat(metadata, dialect);
    lockKeyFormat = new LockKeyFormat(metadata, policy.keyColumns(), parents, imageFormat);
    key = createColumnList(policy.keyColumns());
    markFormat = new MarkFormat(this);
    recordedColumns = createKeyedColumnList(IntStream.range(0, metadata.columns().size()));
    storedColumns =
        createKeyedColumnList(
            recordedColumns
                .streamIndexes()
                .filter(index -> key.size() > 0 || !getColumn(index).hasTrait(Trait.ROW_ID)));
    updateTimeColumns =
        createKeyedColumnList(
            storedColumns
                .streamIndexes()
                .filter(index -> getColumn(index).hasTrait(Trait.AUTO_UPDATED)));
    childKeys =
        metadata.foreignKeys().stream()
            .filter(foreignKey -> foreignKey.parentTable().equals(metadata.name()))
            .toList();
    DefinitionVersion version = metadata.version();
    indexedColumns =
        IntStream.range(0, getColumnCount())
            .filter(
                index ->
                    version != null && version.indexedColumns().contains(getColumn(index).name()))
            .toArray();
    keyPredicate = key.formatPredicate(dialect, "", key, 1);
    singleRowSuffix = keyPredicate + dialect.getLockingClause(null);
  }

  public TableName getName() {
    return metadata.name();
  }

  public String getSqlName() {
    return sqlName;
  }

  public TableMetadata getMetadata() {
    return metadata;
  }

  public ExternalReferences getExternalReferences() {
    return externalReferences;
  }

  public TablePolicy getPolicy() {
    return policy;
  }

  /** Returns whether the logged declarations or this instance's own exclude the table. */
  public boolean isLocalOnly() {
    return policy.isExcluded() || policy.agreement().isLocalOnly(getName());
  }

  /** Returns the arguments of each GRANT that the undo of some write needs. */
  public List<String> listMissingGrants() {
    List<String> grants = new ArrayList<>(deniedUndoPrivileges);
    List<String> own = grants.stream().filter(privilege -> !namesOtherObject(privilege)).toList();
    if (grants.removeAll(own)) {
      grants.add(0, String.join(", ", own) + " ON " + this);
    }
    return grants;
  }

  private static boolean namesOtherObject(String privilege) {
    return privilege.matches("(?s)\\w+ ON .*");
  }

  /**
   * Returns what to grant or change so that phase two can undo a write of {@code kind}, or null.
   */
  public @Nullable String findMissingUndoPrivilege(WriteKind kind) {
    List<String> missing = new ArrayList<>(deniedUndoPrivileges);
    missing.retainAll(
        switch (kind) {
          case INSERT, UPSERT -> List.of("UPDATE", "DELETE");
          case UPDATE -> hasKey() ? List.of("UPDATE") : List.of("INSERT", "UPDATE", "DELETE");
          case DELETE -> List.of("INSERT", "UPDATE");
        });
    if (kind == WriteKind.UPDATE || kind == WriteKind.UPSERT) {
      deniedUndoPrivileges.stream()
          .filter(privilege -> privilege.startsWith("UPDATE ("))
          .forEach(missing::add);
    }
    if (!missing.isEmpty()) {
      return "its undo needs GRANT " + String.join(", ", missing) + " ON " + this;
    }
    // Before it deletes a row, an undo reads the children that the delete would change.
    boolean deletesRows = kind == WriteKind.INSERT || kind == WriteKind.UPSERT;
    String deleteProblem = metadata.undoLimits().deleteProblem();
    if (deleteProblem != null && (deletesRows || (kind == WriteKind.UPDATE && !hasKey()))) {
      return deleteProblem;
    }
    return deniedUndoPrivileges.stream()
        .filter(Table::namesOtherObject)
        .filter(privilege -> deletesRows || !privilege.startsWith("SELECT"))
        .findFirst()
        .map(privilege -> "its undo needs GRANT " + privilege)
        .orElse(null);
  }

  /** Refuses a table that belongs to another resource. */
  public SQLException createResourceRefusal() {
    return SqlErrors.createRefusal(
        "the use of %s, because %s. A query that may return undone writes can have the comment /* quorate:unvalidated */"
            .formatted(this, policy.refusalReason()));
  }

  public ImageFormat getImageFormat() {
    return imageFormat;
  }

  public LockKeyFormat getLockKeyFormat() {
    return lockKeyFormat;
  }

  public MarkFormat getMarkFormat() {
    return markFormat;
  }

  /** Returns the columns that identify a row. */
  public ColumnList getKey() {
    return key;
  }

  /** Returns false if only their values identify the rows; see {@link KeylessRows}. */
  public boolean hasKey() {
    return key.size() > 0;
  }

  /** Returns the predicate that matches one key. */
  public String getKeyPredicate() {
    return keyPredicate;
  }

  /** Returns the key, followed by every other column that undo can write. */
  public ColumnList getRecordedColumns() {
    return recordedColumns;
  }

  /**
   * Like {@link #getRecordedColumns}. Without a key, they identify a row, and omit its trailing row
   * id.
   */
  public ColumnList getStoredColumns() {
    return storedColumns;
  }

  /** Returns the key, followed by the columns that the database sets in each update. */
  public ColumnList getUpdateTimeColumns() {
    return updateTimeColumns;
  }

  /** Returns the foreign keys that reference this table. */
  public List<ForeignKey> getChildKeys() {
    return childKeys;
  }

  public int getColumnCount() {
    return metadata.columns().size();
  }

  public Column getColumn(int columnIndex) {
    return metadata.columns().get(columnIndex);
  }

  /** Returns null if the equality of the column cannot be reproduced. */
  public @Nullable Comparison findComparison(int columnIndex) {
    return metadata.readDefinition().comparisons().get(getColumn(columnIndex).name());
  }

  public boolean hasTriggers() {
    return !metadata.triggerNames().isEmpty();
  }

  /** Returns whether changing {@code before} to {@code after} can fire a foreign-key action. */
  public boolean mayAffectChildRows(Tuple before, @Nullable Tuple after) {
    if (after == null) {
      return true;
    }
    for (int columnIndex : indexedColumns) {
      if (!before.hasSameValue(after, columnIndex)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the index of a column, or -1. */
  public int findColumn(Identifier name) {
    return columnIndexes.getOrDefault(dialect.foldIdentifier(name), -1);
  }

  /** Returns the index of the first column that has {@code trait}, or -1. */
  public int findColumnWith(Trait trait) {
    return firstColumnsByTrait.getOrDefault(trait, -1);
  }

  public Dialect getDialect() {
    return dialect;
  }

  public int getColumnIndex(Identifier name) throws SQLException {
    int columnIndex = findColumn(name);
    if (columnIndex < 0 || getColumn(columnIndex).hasTrait(Trait.ROW_ID)) {
      throw SqlErrors.createRefusal("a write to " + name + ", which is not a column of " + this);
    }
    return columnIndex;
  }

  /** Returns the columns with the catalog spellings {@code names}, which must exist. */
  public ColumnList createColumnList(List<String> names) {
    return new ColumnList(
        this, names.stream().mapToInt(name -> findCatalogColumn(metadata, name)).toArray());
  }

  /** Returns the key, followed by those other {@code columns} that undo can write. */
  public ColumnList createKeyedColumnList(IntStream columns) {
    IntStream others =
        columns.filter(
            index -> !key.contains(index) && !getColumn(index).hasTrait(Trait.GENERATED));
    return new ColumnList(this, IntStream.concat(key.streamIndexes(), others).toArray());
  }

  /** Returns the key, followed by the columns that undo must write to revert an update. */
  public ColumnList getChangedColumns(Tuple before, Tuple after) {
    BitSet changed = new BitSet();
    for (int index = 0; index < getColumnCount(); index++) {
      changed.set(
          index,
          !before.hasSameValue(after, index) || getColumn(index).hasTrait(Trait.AUTO_UPDATED));
    }
    // The undo needs the whole value of a reference that has changed.
    for (ForeignKey foreignKey : metadata.foreignKeys()) {
      if (foreignKey.childColumns().size() > 1 && foreignKey.childTable().equals(getName())) {
        ColumnList reference = createColumnList(foreignKey.childColumns());
        if (reference.streamIndexes().anyMatch(changed::get)) {
          reference.streamIndexes().forEach(changed::set);
        }
      }
    }
    ColumnList columns = changedColumnLists.get(changed);
    if (columns == null) {
      columns = createKeyedColumnList(changed.stream());
      if (changedColumnLists.size() < MAX_CACHED_LIST_COUNT) {
        changedColumnLists.put(changed, columns);
      }
    }
    return columns;
  }

  /** Returns image slots that are all {@link Parameters#UNKNOWN_VALUE}. */
  public @Nullable Object[] createUnknownImage() {
    @Nullable Object[] values = new Object[imageFormat.getSlotCount()];
    Arrays.fill(values, Parameters.UNKNOWN_VALUE);
    return values;
  }

  /** Returns an image of which only the key is known. */
  public Tuple createKeyImage(Tuple keyValues) {
    @Nullable Object[] values = createUnknownImage();
    for (int position = 0; position < key.size(); position++) {
      values[key.getIndex(position)] = keyValues.getValue(position);
    }
    return new Tuple(values);
  }

  /** Returns the keys of {@code images}. */
  public List<Tuple> selectKeys(List<Tuple> images) {
    return images.stream().map(key::selectValues).toList();
  }

  /** Returns {@code images} by key. */
  public Map<Tuple, Tuple> indexImages(List<Tuple> images) {
    Map<Tuple, Tuple> imagesByKey = new HashMap<>();
    images.forEach(image -> imagesByKey.put(key.selectValues(image), image));
    return imagesByKey;
  }

  /** Returns the image value that storing {@code value} gives, or {@code UNKNOWN_VALUE}. */
  public @Nullable Object convertValue(int columnIndex, @Nullable Object value) {
    Column column = getColumn(columnIndex);
    if (value == null) {
      boolean mayBeReplaced = column.hasTrait(Trait.NOT_NULL) || key.contains(columnIndex);
      return mayBeReplaced ? Parameters.UNKNOWN_VALUE : null;
    }
    ValueCodec codec = column.codec();
    Object converted =
        Parameters.UNKNOWN_VALUE.equals(value) ? null : codec.convertParameter(value);
    return converted == null ? Parameters.UNKNOWN_VALUE : converted;
  }

  /** Returns the query for row images, up to its predicate. */
  public String getImageQueryPrefix() {
    return "SELECT " + imageFormat.getSelection() + " FROM " + sqlName + " WHERE ";
  }

  /** Reads and locks the rows with {@code keys}. */
  public List<Tuple> lockRows(Session session, List<Tuple> keys) throws SQLException {
    if (keys.size() != 1) {
      return readRows(session, key, key, keys, dialect.getLockingClause(null));
    }
    String query = singleRowQuery;
    if (query == null) {
      query = getImageQueryPrefix() + singleRowSuffix;
      singleRowQuery = query;
    }
    return session.executeSelect(
        key.bindValues(new SqlBuilder(query), keys.get(0)), imageFormat::readImages);
  }

  /** Keeps other transactions from adding child rows to the locked rows {@code images}. */
  public void excludeNewChildren(Session session, List<Tuple> images) throws SQLException {
    String clause = dialect.getParentLockingClause();
    if (!clause.equals(dialect.getLockingClause(null))
        && childKeys.stream()
            .anyMatch(childKey -> childKey.deleteAction() != ForeignKey.Action.RESTRICT)) {
      readRows(session, key, key, selectKeys(images), clause);
    }
  }

  /**
   * Reads the rows whose {@code columns} equal any of {@code tuples}.
   *
   * @param sourceColumns the columns that the tuples were read from, whose codecs bind them
   */
  public List<Tuple> readRows(
      Session session,
      ColumnList columns,
      ColumnList sourceColumns,
      List<Tuple> tuples,
      String lockingClause)
      throws SQLException {
    List<Tuple> images = new ArrayList<>();
    for (SqlBuilder query :
        composeQueries(getImageQueryPrefix(), columns, sourceColumns, tuples, lockingClause)) {
      images.addAll(session.executeSelect(query, imageFormat::readImages));
    }
    return images;
  }

  /** Like {@link #lockRows}, but returns only the values of {@code selected}. */
  public List<Tuple> lockValues(Session session, ColumnList selected, List<Tuple> keys)
      throws SQLException {
    return readValues(session, selected, keys, dialect.getLockingClause(null));
  }

  public List<Tuple> readValues(
      Session session, ColumnList selected, List<Tuple> keys, String lockingClause)
      throws SQLException {
    String prefix = "SELECT " + selected.formatSelection() + " FROM " + sqlName + " WHERE ";
    List<Tuple> rows = new ArrayList<>(keys.size());
    for (SqlBuilder query : composeQueries(prefix, key, key, keys, lockingClause)) {
      rows.addAll(session.executeSelect(query, selected::readRows));
    }
    return rows;
  }

  private List<SqlBuilder> composeQueries(
      String prefix,
      ColumnList columns,
      ColumnList sourceColumns,
      List<Tuple> tuples,
      String lockingClause) {
    List<SqlBuilder> queries = new ArrayList<>(1);
    for (int start = 0; start < tuples.size(); start += MAX_TUPLES_PER_QUERY) {
      List<Tuple> chunk =
          tuples.subList(start, Math.min(tuples.size(), start + MAX_TUPLES_PER_QUERY));
      SqlBuilder query =
          new SqlBuilder(
              prefix
                  + columns.formatPredicate(dialect, "", sourceColumns, chunk.size())
                  + lockingClause);
      chunk.forEach(tuple -> sourceColumns.bindValues(query, tuple));
      queries.add(query);
    }
    return queries;
  }

  @Override
  public String toString() {
    return metadata.name().toString();
  }

  static int findCatalogColumn(TableMetadata table, String name) {
    return IntStream.range(0, table.columns().size())
        .filter(index -> table.columns().get(index).name().equals(name))
        .findFirst()
        .orElseThrow(() -> new MissingColumnException(table.name(), name));
  }
}
