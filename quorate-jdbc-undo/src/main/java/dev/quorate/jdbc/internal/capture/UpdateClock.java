package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.ImageFormat;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code ON UPDATE CURRENT_TIMESTAMP} value of one update on MariaDB or MySQL. The query for
 * the before images also reads the server's clock, and the update assigns that time, so that the
 * commit need not read it back. See journal/decisions/undo/update-times.md.
 */
final class UpdateClock {
  private static final Pattern PRECISION = Pattern.compile("\\((\\d)\\)");

  /** It can give the update another time zone or clock than the query has. */
  private static final Pattern SETTING_HINT = Pattern.compile("(?i)\\bSET_VAR\\b");

  /**
   * The only such column of a table.
   *
   * @param selection follows an image. It has the local time, unless a column would store that as
   *     another instant, as when daylight saving time ends, and then its image value
   */
  record Target(Table table, int columnIndex, String selection) {}

  private final Target target;
  private @Nullable String localTime;
  private @Nullable Object imageValue;

  UpdateClock(Target target) {
    this.target = target;
  }

  /** Returns null unless {@code update} leaves one such column to the server, and may assign it. */
  static @Nullable Target findTarget(Table table, Modification update) {
    int[] indexes =
        IntStream.range(0, table.getColumnCount())
            .filter(index -> table.getColumn(index).hasTrait(Trait.AUTO_UPDATED))
            .toArray();
    if (indexes.length != 1
        || update.assignments().isEmpty()
        || update.selection().isJoin()
        || SETTING_HINT.matcher(update.head().text()).find()
        || table.getMetadata().deniedPrivileges().stream()
            .anyMatch(privilege -> privilege.startsWith("UPDATE"))
        || update.assignments().stream()
            .anyMatch(assignment -> table.findColumn(assignment.column().name()) == indexes[0])) {
      return null;
    }
    Column column = table.getColumn(indexes[0]);
    Matcher precision = PRECISION.matcher(column.conversion().text());
    String now = "NOW(" + (precision.find() ? precision.group(1) : "") + ")";
    return new Target(
        table,
        indexes[0],
        ", IF(UNIX_TIMESTAMP(CONCAT(NOW())) = UNIX_TIMESTAMP(), CONCAT(%s), NULL) AS %s, %s"
            .formatted(now, ImageFormat.SEPARATOR_LABEL, column.codec().formatSelection(now)));
  }

  /** Returns the text that must follow the selection of the images. */
  String getSelection() {
    return target.selection;
  }

  /** Like {@link Table#lockRows} for one key. */
  List<Tuple> lockRow(Session session, Tuple key) throws SQLException {
    Table table = target.table;
    SqlBuilder query =
        new SqlBuilder("SELECT ")
            .appendText(table.getImageFormat().getSelection())
            .appendText(target.selection)
            .appendText(" FROM " + table.getSqlName() + " WHERE " + table.getKeyPredicate())
            .appendText(session.getDialect().getLockingClause(null));
    table.getKey().bindValues(query, key);
    return session.executeSelect(query, this::readImages);
  }

  List<Tuple> readImages(ResultSet rows) throws SQLException {
    ImageFormat format = target.table.getImageFormat();
    format.checkResult(rows, /* hasSeparator= */ true);
    List<Tuple> images = new ArrayList<>(1);
    while (rows.next()) {
      images.add(format.readImage(rows));
      if (images.size() == 1) {
        int timeIndex = format.getResultColumnCount() + 1;
        localTime = rows.getString(timeIndex);
        imageValue =
            target.table.getColumn(target.columnIndex).codec().readValue(rows, timeIndex + 1);
      }
    }
    return images;
  }

  /** The server keeps the time of a row that does not change, which an assignment would not. */
  boolean canAssignTime(List<Tuple> before, @Nullable List<Tuple> after) {
    if (localTime == null || after == null) {
      return false;
    }
    for (int index = 0; index < before.size(); index++) {
      if (before.get(index).equals(after.get(index))) {
        return false;
      }
    }
    return true;
  }

  /** Follows the last assignment of {@code update}. */
  void appendAssignment(SqlBuilder update) {
    String time = localTime;
    update
        .appendText(", " + target.table.getImageFormat().getColumnSql(target.columnIndex) + " = ?")
        .addBinding((statement, index) -> statement.setString(index, time));
  }

  /** Returns {@code images} with the assigned time. */
  List<Tuple> applyTo(List<Tuple> images) {
    List<Tuple> updated = new ArrayList<>(images.size());
    for (Tuple image : images) {
      @Nullable Object[] values = image.copyValues();
      values[target.columnIndex] = imageValue;
      updated.add(new Tuple(values));
    }
    return updated;
  }
}
