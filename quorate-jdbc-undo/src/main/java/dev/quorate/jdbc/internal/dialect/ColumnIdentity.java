package dev.quorate.jdbc.internal.dialect;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What distinguishes a column from a later one of the same name, and its enum values from later
 * ones with the same labels. An undo record stores its text, {@code
 * number[/position][:labelCount:labelHash]} on PostgreSQL. The other products have no stable
 * number, and store the hashes of the adjacent columns' names: {@code
 * position/predecessor/successor}.
 */
public final class ColumnIdentity {
  private static final int NAME_HASH_RADIX = 36;
  private static final int NAME_HASH_COUNT = NAME_HASH_RADIX * NAME_HASH_RADIX * NAME_HASH_RADIX;

  private final int number;
  private final int position;
  private final List<String> enumLabels;
  private final List<String> sortedEnumLabels;

  /** The names of all columns of the table, in their order. It is empty on PostgreSQL. */
  private final List<String> columnNames;

  private final String text;

  /**
   * Creates the identity of the column at {@code position}, which counts from 1.
   *
   * @param number PostgreSQL's {@code attnum}, which also counts dropped columns; elsewhere {@code
   *     position}
   * @param enumLabels those of a PostgreSQL enum type, in the order of their creation
   * @param sortedEnumLabels the same in their sort order, which the restore of a dump keeps
   */
  public ColumnIdentity(
      int number, int position, List<String> enumLabels, List<String> sortedEnumLabels) {
    this.number = number;
    this.position = position;
    this.enumLabels = List.copyOf(enumLabels);
    this.sortedEnumLabels = List.copyOf(sortedEnumLabels);
    columnNames = List.of();
    text =
        number
            + (number == position ? "" : "/" + position)
            + (enumLabels.isEmpty() ? "" : ":" + formatLabels(sortedEnumLabels));
  }

  private ColumnIdentity(List<String> columnNames, int index) {
    number = index + 1;
    position = number;
    enumLabels = List.of();
    sortedEnumLabels = List.of();
    this.columnNames = columnNames;
    text =
        position + "/" + hashName(columnNames, index - 1) + "/" + hashName(columnNames, index + 1);
  }

  /** Returns the identities of a table's columns, which {@code names} lists in their order. */
  public static Map<String, ColumnIdentity> numberColumns(List<String> names) {
    Map<String, ColumnIdentity> identities = new HashMap<>();
    List<String> columnNames = List.copyOf(names);
    for (int index = 0; index < names.size(); index++) {
      identities.put(names.get(index), new ColumnIdentity(columnNames, index));
    }
    return identities;
  }

  public String getText() {
    return text;
  }

  public int getPosition() {
    return position;
  }

  public boolean followsDroppedColumn() {
    return number != position;
  }

  /**
   * Returns whether this is the column of {@code recordedText}. The restore of a dump renumbers the
   * columns by their positions, and leaves the table without dropped ones.
   */
  public boolean hasPositionOf(String recordedText, boolean tableHasDroppedColumns) {
    String[] numbers = recordedText.split(":", -1)[0].split("/", -1);
    return Integer.parseInt(numbers[0]) == number
        || (columnNames.isEmpty()
            && !tableHasDroppedColumns
            && Integer.parseInt(numbers[numbers.length - 1]) == position);
  }

  /**
   * Returns whether this is the column of {@code recordedText}, which other columns have shifted.
   * It must still lie between its recorded neighbors. A renamed column would follow the
   * predecessor, so no name between that and this column may satisfy {@code hasRecordedType}. A
   * neighbor may have been dropped if the position has decreased, since a new column would not
   * precede the one that it replaces.
   */
  public boolean isShiftedFrom(String recordedText, Predicate<String> hasRecordedType) {
    String[] parts = recordedText.split("/", -1);
    if (columnNames.isEmpty() || parts.length != 3) {
      return false;
    }
    boolean hasLowerPosition = position < Integer.parseInt(parts[0]);
    return (followsPredecessor(parts[1], hasRecordedType)
            || (hasLowerPosition && !hasNameHash(parts[1], 0)))
        && (hasNameHash(parts[2], position) || (hasLowerPosition && !hasNameHash(parts[2], 0)));
  }

  private boolean followsPredecessor(String nameHash, Predicate<String> hasRecordedType) {
    for (int index = position - 2; !hashName(columnNames, index).equals(nameHash); index--) {
      if (index < 0 || hasRecordedType.test(columnNames.get(index))) {
        return false;
      }
    }
    return true;
  }

  private boolean hasNameHash(String nameHash, int fromIndex) {
    return IntStream.rangeClosed(fromIndex, columnNames.size())
        .anyMatch(index -> hashName(columnNames, index).equals(nameHash));
  }

  /** Returns an empty text for an {@code index} outside {@code names}. */
  private static String hashName(List<String> names, int index) {
    return index < 0 || index >= names.size()
        ? ""
        : Integer.toString(
            Math.floorMod(names.get(index).hashCode(), NAME_HASH_COUNT), NAME_HASH_RADIX);
  }

  /** Returns whether the enum values of {@code recordedText} still have their labels. */
  public boolean hasEnumLabelsOf(String recordedText) {
    String[] parts = recordedText.split(":", -1);
    if (parts.length == 1) {
      return true;
    }
    int labelCount = Integer.parseInt(parts[1]);
    Set<String> oldestLabels =
        Set.copyOf(enumLabels.subList(0, Math.min(labelCount, enumLabels.size())));
    return recordedText.endsWith(
        ":" + formatLabels(sortedEnumLabels.stream().filter(oldestLabels::contains).toList()));
  }

  /** The hash codes of lists and strings are specified, and so equal in every process. */
  private static String formatLabels(List<String> labels) {
    return labels.size() + ":" + Integer.toHexString(labels.hashCode());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ColumnIdentity identity && text.equals(identity.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }

  @Override
  public String toString() {
    return text;
  }
}
