package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import dev.quorate.jdbc.internal.undo.Change.OrphanedValue;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import dev.quorate.jdbc.internal.undo.Change.VersionChange;
import java.util.HexFormat;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Describes changes for an operator, with their row values. */
public final class ChangeFormat {
  private ChangeFormat() {}

  public static String formatChange(Change change) {
    Layout layout = change.layout();
    String row = formatImage(layout, change.getKey()) + " of " + layout.table();
    String column = layout.columns().get(layout.columns().size() - 1);
    if (change instanceof RowChange images) {
      String kind =
          images.before() == null ? "Insert" : images.after() == null ? "Delete" : "Update";
      return kind + " of row " + row + formatImages(images);
    } else if (change instanceof CounterChange counter) {
      return String.format(
          "%s of %s to %s in row %s",
          counter.isDeferred() ? "Deferred addition" : "Addition",
          counter.amount().toPlainString(),
          column,
          row);
    } else if (change instanceof Change.StoredEvents) {
      return "Events " + row;
    } else if (change instanceof VersionChange) {
      return "Version column " + column + " in row " + row;
    }
    return (change instanceof OrphanedValue ? "Reference without a parent " : "New large object ")
        + row;
  }

  /** Returns one indented line for each image, each after a line break. */
  public static String formatImages(RowChange change) {
    return "\n  before: "
        + formatImage(change.layout(), change.before())
        + "\n  after: "
        + formatImage(change.layout(), change.after());
  }

  /** {@code image} has the leading columns of {@code layout}, and is null for an absent row. */
  public static String formatImage(Layout layout, @Nullable Tuple image) {
    if (image == null) {
      return "absent";
    }
    StringJoiner values = new StringJoiner(", ", "{", "}");
    for (int index = 0; index < image.size(); index++) {
      values.add(layout.columns().get(index) + "=" + formatValue(image.getValue(index)));
    }
    return values.toString();
  }

  private static String formatValue(@Nullable Object value) {
    if (value instanceof byte[] bytes) {
      return "0x" + HexFormat.of().formatHex(bytes);
    } else if (value instanceof String text) {
      return "'" + text.replace("'", "''").replaceAll("\\p{Cc}", "?") + "'";
    }
    return value == null ? "NULL" : value.toString();
  }
}
