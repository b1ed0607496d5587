package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.StaleSchemaException;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a table's row images are selected and read. An image has one slot per column, followed by the
 * comparison keys that only the database can compute.
 *
 * <p>The selection starts with {@code *}, so that a column added since the definition was cached
 * changes the result's shape instead of being lost from an undo record.
 */
public final class ImageFormat {
  /** Separates an image from the application's own RETURNING list. */
  public static final String SEPARATOR_LABEL = "quorate_separator";

  private record Slot(ValueCodec codec, int resultIndex) {}

  private final TableName table;
  private final boolean checksShape;
  private final List<String> columnSql = new ArrayList<>();
  private final List<String> visibleNames = new ArrayList<>();
  private final List<String> selections = new ArrayList<>(List.of("*"));
  private final List<Slot> slots = new ArrayList<>();
  private final Map<String, Integer> addedSlots = new HashMap<>();
  private int requiredSlotCount;
  private String selection = "*";
  private volatile int @Nullable [] expectedTypes;

  ImageFormat(TableMetadata metadata, Dialect dialect) {
    table = metadata.name();
    checksShape = !dialect.hasSchemaVersion();
    // PostgreSQL fails a prepared statement whose columns have changed, and Connector/J reuses its
    // result's metadata, so each definition gets its own.
    if (metadata.validityCondition() != null) {
      selection = "* /* " + metadata.validityCondition().formatSql().hashCode() + " */";
    } else if (metadata.version() != null) {
      selection = "* /* " + metadata.version().signature().hashCode() + " */";
    }
    selections.set(0, selection);
    for (Column column : metadata.columns()) {
      String expression = column.expression();
      columnSql.add(
          expression == null ? dialect.quoteIdentifier(column.name()) : "(" + expression + ")");
      if (!column.hasTrait(Trait.HIDDEN)) {
        visibleNames.add(column.name());
      }
    }
    for (int index = 0; index < columnSql.size(); index++) {
      ValueCodec codec = metadata.columns().get(index).codec();
      String sql = columnSql.get(index);
      if (index < visibleNames.size() && codec.formatSelection(sql).equals(sql)) {
        slots.add(new Slot(codec, index + 1));
      } else {
        appendSlot(codec.formatSelection(sql), codec);
      }
    }
    requiredSlotCount = slots.size();
  }

  /** Adds a slot for a column as {@code codec} selects it, while the table is being built. */
  int addSelectedSlot(int columnIndex, ValueCodec codec) {
    int slot = addOptionalSlot(columnIndex, codec);
    requiredSlotCount = slots.size();
    return slot;
  }

  /** Like {@link #addSelectedSlot}, for the result of the column's {@code conversion}. */
  int addConvertedSlot(int columnIndex, SqlTemplate conversion, ValueCodec codec) {
    int slot =
        addedSlots.computeIfAbsent(
            codec.formatSelection(conversion.formatSql(columnSql.get(columnIndex))),
            sql -> appendSlot(sql, codec));
    requiredSlotCount = slots.size();
    return slot;
  }

  /** Like {@link #addSelectedSlot}, for a last slot that only images from the database have. */
  int addOptionalSlot(int columnIndex, ValueCodec codec) {
    return addedSlots.computeIfAbsent(
        codec.formatSelection(columnSql.get(columnIndex)), sql -> appendSlot(sql, codec));
  }

  private int appendSlot(String sql, ValueCodec codec) {
    selections.add(sql);
    selection = String.join(", ", selections);
    slots.add(new Slot(codec, getResultColumnCount()));
    return slots.size() - 1;
  }

  /** Returns the select list of an image, for a statement on this table alone. */
  public String getSelection() {
    return selection;
  }

  /**
   * Replaces {@code *} by the columns whose values are read from it, and NULL for the others. A
   * driver then need not know their types, and an added column is not noticed.
   */
  public void expandWildcard() {
    List<String> columns = new ArrayList<>();
    for (int index = 0; index < visibleNames.size(); index++) {
      columns.add(
          (slots.get(index).resultIndex == index + 1 ? "" : "NULL AS ") + columnSql.get(index));
    }
    selections.set(0, String.join(", ", columns));
    selection = String.join(", ", selections);
  }

  public String getColumnSql(int columnIndex) {
    return columnSql.get(columnIndex);
  }

  /** Returns the number of slots that are not optional. */
  public int getSlotCount() {
    return requiredSlotCount;
  }

  public int getResultColumnCount() {
    return visibleNames.size() + selections.size() - 1;
  }

  /** Reads the result of a query whose select list is {@link #getSelection}. */
  public List<Tuple> readImages(ResultSet rows) throws SQLException {
    checkResult(rows, /* hasSeparator= */ false);
    List<Tuple> images = new ArrayList<>(1);
    while (rows.next()) {
      images.add(readImage(rows));
    }
    return images;
  }

  public Tuple readImage(ResultSet row) throws SQLException {
    @Nullable Object[] values = new Object[slots.size()];
    for (int index = 0; index < values.length; index++) {
      Slot slot = slots.get(index);
      values[index] = slot.codec.readValue(row, slot.resultIndex);
    }
    return new Tuple(values);
  }

  /** Like {@link #checkShape}, and also verifies the types. */
  public void checkResult(ResultSet rows, boolean hasSeparator) throws SQLException {
    if (checksShape) {
      checkShape(rows, hasSeparator);
      checkTypes(rows.getMetaData());
    }
  }

  /** Verifies that {@code rows} starts with an image, and ends there or at the separator. */
  public void checkShape(ResultSet rows, boolean hasSeparator) throws SQLException {
    if (!checksShape) {
      return;
    }
    ResultSetMetaData metadata = rows.getMetaData();
    int count = getResultColumnCount();
    boolean matches =
        hasSeparator
            ? metadata.getColumnCount() > count
                && metadata.getColumnLabel(count + 1).equals(SEPARATOR_LABEL)
            : metadata.getColumnCount() == count;
    for (int index = 0; matches && index < visibleNames.size(); index++) {
      matches = metadata.getColumnLabel(index + 1).equals(visibleNames.get(index));
    }
    if (!matches) {
      throw new StaleSchemaException(table);
    }
  }

  /** Compares the JDBC types with those of the first result. */
  private void checkTypes(ResultSetMetaData metadata) throws SQLException {
    int[] types = new int[visibleNames.size()];
    for (int index = 0; index < types.length; index++) {
      types[index] = metadata.getColumnType(index + 1);
    }
    if (expectedTypes == null) {
      expectedTypes = types;
    } else if (!Arrays.equals(types, expectedTypes)) {
      throw new StaleSchemaException(table);
    }
  }
}
