package dev.quorate.jdbc.internal.dialect;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What distinguishes a column from a later one of the same name, and its enum values from later
 * ones with the same labels. An undo record stores its text, {@code
 * number[/position][:labelCount:labelHash]}.
 */
public final class ColumnIdentity {
  private final int number;
  private final int position;
  private final List<String> enumLabels;
  private final String text;

  /**
   * Creates the identity of the column at {@code position}, which counts from 1.
   *
   * @param number PostgreSQL's {@code attnum}, which also counts dropped columns; elsewhere {@code
   *     position}
   * @param enumLabels those of a PostgreSQL enum type, in the order of their creation
   */
  public ColumnIdentity(int number, int position, List<String> enumLabels) {
    this.number = number;
    this.position = position;
    this.enumLabels = List.copyOf(enumLabels);
    text =
        number
            + (number == position ? "" : "/" + position)
            + (enumLabels.isEmpty() ? "" : ":" + formatLabels(enumLabels));
  }

  /** Returns the identities of a table's columns, which {@code names} lists in their order. */
  public static Map<String, ColumnIdentity> numberColumns(List<String> names) {
    Map<String, ColumnIdentity> identities = new HashMap<>();
    for (int index = 0; index < names.size(); index++) {
      identities.put(names.get(index), new ColumnIdentity(index + 1, index + 1, List.of()));
    }
    return identities;
  }

  public String getText() {
    return text;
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
        || (!tableHasDroppedColumns && Integer.parseInt(numbers[numbers.length - 1]) == position);
  }

  /** Returns whether the enum values of {@code recordedText} still have their labels. */
  public boolean hasEnumLabelsOf(String recordedText) {
    String[] parts = recordedText.split(":", -1);
    if (parts.length == 1) {
      return true;
    }
    int labelCount = Integer.parseInt(parts[1]);
    return labelCount <= enumLabels.size()
        && recordedText.endsWith(":" + formatLabels(enumLabels.subList(0, labelCount)));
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
