package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.protocol.LockKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The global locks that a change of a table's row needs, so that its undo cannot fail.
 *
 * <ul>
 *   <li>{@code schema.table/key}: the write lock of the row.
 *   <li>{@code schema.table(columns)/values}: a write lock for creating or freeing a unique or
 *       referenced value, and a reservation for creating or removing a reference to it. Children of
 *       one parent therefore do not wait for each other, nor for an ordinary update of the parent.
 * </ul>
 *
 * <p>A key with a column that has an {@linkplain ValueCodec#getEqualityCodec equality codec} has a
 * second form, which a change takes too if it creates, frees or references that key.
 */
public final class LockKeyFormat {
  private record Component(int columnIndex, int slot, ValueCodec codec, boolean isNullLocked) {
    /** A comparison key omits trailing spaces, which some collations distinguish. */
    boolean isUnchanged(Tuple before, Tuple after) {
      return before.hasSameValue(after, slot)
          && (before.hasSameValue(after, columnIndex)
              || Parameters.UNKNOWN_VALUE.equals(after.getValue(columnIndex)));
    }
  }

  private record KeyShape(String namespace, List<Component> components) {
    /** Returns null if a value is unknown, or NULL and so in conflict with nothing. */
    @Nullable LockKey createKey(@Nullable Tuple image) {
      if (image == null) {
        return null;
      }
      LockKey.Builder key = LockKey.inNamespace(namespace);
      for (Component component : components) {
        Object value = image.getValue(component.slot);
        if (Parameters.UNKNOWN_VALUE.equals(value) || (value == null && !component.isNullLocked)) {
          return null;
        } else if (value == null) {
          key.addText("");
        } else {
          component.codec.addToLockKey(key, value);
        }
      }
      return key.build();
    }

    boolean hasColumn(int columnIndex) {
      for (var component : components) {
        if (component.columnIndex == columnIndex) {
          return true;
        }
      }
      return false;
    }

    boolean hasColumnsOf(KeyShape other) {
      return other.components.stream().allMatch(component -> hasColumn(component.columnIndex));
    }
  }

  /** {@code parentRow} is null unless the foreign key names the parent's primary key. */
  private record Reference(KeyShape value, @Nullable KeyShape parentRow) {}

  private final TableMetadata metadata;
  private final ImageFormat imageFormat;
  private final KeyShape rowShape;
  private final List<KeyShape> valueShapes;
  private final List<Reference> references = new ArrayList<>();
  private final List<KeyShape> equalityShapes = new ArrayList<>(0);
  private final List<KeyShape> equalityReferences = new ArrayList<>(0);

  /** Adds the slots for comparison keys to {@code imageFormat}. */
  LockKeyFormat(
      TableMetadata metadata,
      List<String> keyColumns,
      Map<TableName, TableMetadata> parents,
      ImageFormat imageFormat) {
    this.metadata = metadata;
    this.imageFormat = imageFormat;
    rowShape =
        new KeyShape(
            metadata.name().toString(),
            keyColumns.isEmpty()
                ? listValueComponents()
                : createRowComponents(keyColumns, /* usesEquality= */ false));
    if (!keyColumns.isEmpty()) {
      addIfDifferent(
          equalityShapes,
          new KeyShape(
              rowShape.namespace, createRowComponents(keyColumns, /* usesEquality= */ true)),
          rowShape);
    }
    Map<List<String>, KeyShape> shapes = new LinkedHashMap<>();
    List<List<String>> valueKeys = new ArrayList<>(metadata.uniqueKeys());
    for (ForeignKey foreignKey : metadata.foreignKeys()) {
      if (foreignKey.parentTable().equals(metadata.name())) {
        valueKeys.add(foreignKey.parentColumns());
      }
      TableMetadata parent = parents.get(foreignKey.parentTable());
      if (foreignKey.childTable().equals(metadata.name()) && parent != null) {
        references.add(createReference(foreignKey, parent));
      }
    }
    // Where a new child leaves its parent's version unchanged, any key may be referenced already.
    if (!keyColumns.isEmpty()
        && metadata.version() != null
        && metadata.version().referenceCheck() != null) {
      valueKeys.add(keyColumns);
    }
    for (List<String> columns : valueKeys) {
      shapes.computeIfAbsent(
          columns.stream().sorted().toList(),
          names -> createValueShape(names, metadata, names, equalityShapes));
    }
    valueShapes = List.copyOf(shapes.values());
  }

  /** Returns the key of the row's own lock; null if {@code image} does not determine it. */
  public @Nullable LockKey createRowKey(Tuple image) {
    return rowShape.createKey(image);
  }

  /**
   * Adds the locks for changing a row from {@code before} to {@code after}, where null is an absent
   * row. Keys with a slot that is {@link Parameters#UNKNOWN_VALUE} are omitted.
   */
  public void addLocks(@Nullable Tuple before, @Nullable Tuple after, LockSet locks) {
    LockKey rowKey = rowShape.createKey(before != null ? before : after);
    if (rowKey != null) {
      locks.addWriteKey(rowKey);
    }
    for (KeyShape shape : valueShapes) {
      addChangedKeys(shape, before, after, locks::addWriteKey);
    }
    for (Reference reference : references) {
      addChangedKeys(reference.value, before, after, locks::addReservationKey);
    }
    for (KeyShape shape : equalityShapes) {
      addChangedKeys(shape, before, after, locks::addWriteKey);
    }
    for (KeyShape shape : equalityReferences) {
      addChangedKeys(shape, before, after, locks::addReservationKey);
    }
  }

  /**
   * Adds those locks of the new row {@code image} under which no other undecided transaction can
   * have written: keys with a generated value, keys below a parent that this transaction has
   * inserted, and references to a parent that it has inserted or locked.
   *
   * @param counterIndex the column whose value the database has generated, or -1
   * @param isExclusive tests whether the transaction holds a write lock, or has it among {@code
   *     locks}
   */
  public void addPrivateLocks(
      Tuple image, int counterIndex, Predicate<LockKey> isExclusive, LockSet locks) {
    List<KeyShape> newParents = new ArrayList<>(0);
    for (Reference reference : references) {
      LockKey key = reference.value.createKey(image);
      LockKey rowKey = reference.parentRow == null ? null : reference.parentRow.createKey(image);
      if (key != null && isExclusive.test(key)) {
        newParents.add(reference.value);
        locks.addReservationKey(key);
      } else if (key != null && rowKey != null && isExclusive.test(rowKey)) {
        locks.addReservationKey(key);
      }
    }
    for (int index = -1; index < valueShapes.size(); index++) {
      KeyShape shape = index < 0 ? rowShape : valueShapes.get(index);
      if (shape.hasColumn(counterIndex) || newParents.stream().anyMatch(shape::hasColumnsOf)) {
        addChangedKeys(shape, null, image, locks::addWriteKey);
      }
    }
  }

  /** Returns whether a row has other keys than its own, so that only its image determines them. */
  public boolean hasValueKeys() {
    return !valueShapes.isEmpty() || !references.isEmpty();
  }

  static String formatValueNamespace(TableName table, List<String> columns) {
    return table + "(" + String.join(",", columns.stream().sorted().toList()) + ")";
  }

  private static void addChangedKeys(
      KeyShape shape, @Nullable Tuple before, @Nullable Tuple after, Consumer<LockKey> sink) {
    LockKey oldKey = shape.createKey(before);
    LockKey newKey = shape.createKey(after);
    // Unequal values may share a key, so the values decide whether there is a change.
    boolean isUnchanged = Objects.equals(oldKey, newKey);
    for (var part : shape.components) {
      isUnchanged =
          isUnchanged && before != null && after != null && part.isUnchanged(before, after);
    }
    if (!isUnchanged && oldKey != null) {
      sink.accept(oldKey);
    }
    if (!isUnchanged && newKey != null) {
      sink.accept(newKey);
    }
  }

  private Reference createReference(ForeignKey foreignKey, TableMetadata parent) {
    KeyShape value =
        createValueShape(
            foreignKey.childColumns(), parent, foreignKey.parentColumns(), equalityReferences);
    List<String> names = foreignKey.parentColumns().stream().sorted().toList();
    if (!names.equals(parent.primaryKey().stream().sorted().toList())) {
      return new Reference(value, null);
    }
    List<Component> components =
        parent.primaryKey().stream()
            .map(name -> value.components.get(names.indexOf(name)))
            .toList();
    return new Reference(value, new KeyShape(parent.name().toString(), components));
  }

  /** Also adds the key's second form, if it has one, to {@code secondForms}. */
  private KeyShape createValueShape(
      List<String> columns,
      TableMetadata owner,
      List<String> ownerColumns,
      List<KeyShape> secondForms) {
    KeyShape shape = createValueForm(columns, owner, ownerColumns, /* usesEquality= */ false);
    addIfDifferent(
        secondForms,
        createValueForm(columns, owner, ownerColumns, /* usesEquality= */ true),
        shape);
    return shape;
  }

  private static void addIfDifferent(List<KeyShape> shapes, KeyShape added, KeyShape original) {
    if (!added.equals(original)) {
      shapes.add(added);
    }
  }

  private List<Component> createRowComponents(List<String> keyColumns, boolean usesEquality) {
    return keyColumns.stream()
        .map(name -> createComponent(name, metadata, name, usesEquality))
        .toList();
  }

  /** Orders the components by the owner's column names, on which a parent and its child agree. */
  private KeyShape createValueForm(
      List<String> columns, TableMetadata owner, List<String> ownerColumns, boolean usesEquality) {
    return new KeyShape(
        formatValueNamespace(owner.name(), ownerColumns),
        IntStream.range(0, columns.size())
            .boxed()
            .sorted(Comparator.comparing(ownerColumns::get))
            .map(
                index ->
                    createComponent(
                        columns.get(index), owner, ownerColumns.get(index), usesEquality))
            .toList());
  }

  /** In a table without a key, equal rows share a lock. */
  private List<Component> listValueComponents() {
    return IntStream.range(0, metadata.columns().size())
        .filter(index -> !metadata.columns().get(index).hasTrait(Trait.GENERATED))
        .filter(index -> !metadata.columns().get(index).hasTrait(Trait.ROW_ID))
        .mapToObj(index -> new Component(index, index, metadata.columns().get(index).codec(), true))
        .toList();
  }

  private Component createComponent(
      String columnName, TableMetadata owner, String ownerName, boolean usesEquality) {
    int columnIndex = Table.findCatalogColumn(metadata, columnName);
    Column ownerColumn = owner.columns().get(Table.findCatalogColumn(owner, ownerName));
    boolean isNullLocked = ownerColumn.hasTrait(Trait.NULLS_NOT_DISTINCT);
    ValueCodec ownerCodec =
        usesEquality
            ? Objects.requireNonNullElse(
                ownerColumn.codec().getEqualityCodec(), ownerColumn.codec())
            : ownerColumn.codec();
    ValueCodec lockCodec = ownerCodec.getLockCodec();
    if (ownerColumn.codec().needsConvertedReference(metadata.columns().get(columnIndex).codec())) {
      ValueCodec codec = Objects.requireNonNullElse(lockCodec, ownerCodec);
      int slot = imageFormat.addConvertedSlot(columnIndex, ownerColumn.conversion(), codec);
      return new Component(columnIndex, slot, codec, isNullLocked);
    }
    return lockCodec == null
        ? new Component(columnIndex, columnIndex, ownerCodec, isNullLocked)
        : new Component(
            columnIndex,
            imageFormat.addSelectedSlot(columnIndex, lockCodec),
            lockCodec,
            isNullLocked);
  }
}
