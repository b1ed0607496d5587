package dev.quorate.jdbc.phasetwo;

import dev.quorate.jdbc.catalog.Tuple;
import dev.quorate.jdbc.undo.Change.RowChange;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Describes the three versions of a conflicting row for an operator. */
final class ConflictReport {
  private static final int MAX_VALUE_LENGTH = 64;

  /** Three versions fit within the description that a coordinator retains. */
  private static final int MAX_VERSION_LENGTH = 2_400;

  private ConflictReport() {}

  /** {@code current} has the columns of the change's layout, and is null for an absent row. */
  static UndoConflictException createConflict(RowChange change, @Nullable Tuple current) {
    List<String> columns = change.layout().columns();
    return new UndoConflictException(
        String.format(
            "Row %s of %s was changed outside Quorate.\nbefore: %s\nafter: %s\ncurrent: %s",
            formatVersion(columns, change.getKey()),
            change.layout().table(),
            formatVersion(columns, change.before()),
            formatVersion(columns, change.after()),
            formatVersion(columns, current)));
  }

  private static String formatVersion(List<String> columns, @Nullable Tuple image) {
    if (image == null) {
      return "absent";
    }
    StringJoiner values = new StringJoiner(", ", "{", "}");
    for (int index = 0; index < image.size(); index++) {
      values.add(columns.get(index) + "=" + formatValue(image.getValue(index)));
    }
    return truncateText(values.toString(), MAX_VERSION_LENGTH);
  }

  private static String formatValue(@Nullable Object value) {
    if (value instanceof byte[] bytes) {
      String digits = HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, MAX_VALUE_LENGTH));
      return "0x" + truncateText(digits, MAX_VALUE_LENGTH);
    } else if (value instanceof String text) {
      return "'" + truncateText(text, MAX_VALUE_LENGTH).replaceAll("\\p{Cc}", "?") + "'";
    }
    return value == null ? "NULL" : truncateText(value.toString(), MAX_VALUE_LENGTH);
  }

  private static String truncateText(String text, int maxLength) {
    return text.length() <= maxLength ? text : text.substring(0, maxLength) + "...";
  }
}
