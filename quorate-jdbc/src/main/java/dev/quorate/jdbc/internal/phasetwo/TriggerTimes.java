package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Restores the modification times that triggers have overwritten during an undo, on MariaDB and
 * MySQL. It updates each row again with the session's {@code timestamp} at the old time. An update
 * whose result is not the expected image is rolled back, which leaves the time of the undo.
 */
final class TriggerTimes {
  private static final int MAX_ROWS_PER_SAVEPOINT = 200;

  private static final String LOCAL_TIME_SQL = "UNIX_TIMESTAMP(CAST(? AS DATETIME(6)))";
  private static final String UTC_TIME_SQL =
      "TIMESTAMPDIFF(MICROSECOND, '1970-01-01', CAST(? AS DATETIME(6))) * 0.000001";

  /** {@code time} is the text of a DATETIME, or the Unix time of a TIMESTAMP. */
  private record Correction(RowOperation.Update update, Object time, Tuple expectedImage) {}

  private final Session session;
  private final Table table;

  private TriggerTimes(Session session, Table table) {
    this.session = session;
    this.table = table;
  }

  /** {@code plannedImages} has the rows by key as the undo has planned them. */
  static void restoreTimes(Session session, Table table, Map<Tuple, @Nullable Tuple> plannedImages)
      throws SQLException {
    TriggerTimes times = new TriggerTimes(session, table);
    List<Correction> corrections = new ArrayList<>();
    RestoredRows.lockRows(session, table, plannedImages.keySet())
        .forEach(
            (key, stored) -> {
              Tuple planned = plannedImages.get(key);
              Correction correction =
                  planned == null ? null : times.planCorrection(key, stored, planned);
              if (correction != null) {
                corrections.add(correction);
              }
            });
    corrections.sort(Comparator.comparing(correction -> correction.time.toString()));
    for (int start = 0; start < corrections.size(); start += MAX_ROWS_PER_SAVEPOINT) {
      List<Correction> chunk =
          corrections.subList(start, Math.min(corrections.size(), start + MAX_ROWS_PER_SAVEPOINT));
      // A trigger may assign NOW() or UTC_TIMESTAMP().
      if (!BatchWriter.tryWrite(session, () -> times.applyCorrections(chunk, LOCAL_TIME_SQL))) {
        BatchWriter.tryWrite(session, () -> times.applyCorrections(chunk, UTC_TIME_SQL));
      }
    }
  }

  /** Returns null if the times are restored already, or if no session time yields them. */
  private @Nullable Correction planCorrection(Tuple key, Tuple stored, Tuple planned) {
    @Nullable Object[] expected = stored.copyValues();
    Map<Integer, @Nullable Object> values = new LinkedHashMap<>();
    Object time = null;
    for (int index = 0; index < expected.length; index++) {
      Object value = planned.getValue(index);
      if (table.getPolicy().triggers().modificationTimes().contains(index)
          && !Parameters.UNKNOWN_VALUE.equals(value)) {
        if (value != null
            && !value.equals(expected[index])
            && isAfterEpoch(value)
            && (time == null || value.toString().length() > time.toString().length())) {
          time = value; // The longest has the most fractional digits.
        }
        expected[index] = value;
        values.put(index, value);
      } else if (table.getColumn(index).hasTrait(Trait.AUTO_UPDATED)) {
        values.put(index, expected[index]);
      }
    }
    return time == null
        ? null
        : new Correction(new RowOperation.Update(table, key, values), time, new Tuple(expected));
  }

  private static boolean isAfterEpoch(Object time) {
    return time instanceof Number unixTime
        ? unixTime.doubleValue() >= 1
        : time.toString().compareTo("1970-01-02") > 0;
  }

  /** Returns whether each row has its expected image afterwards. */
  private boolean applyCorrections(List<Correction> corrections, String unixTimeSql)
      throws SQLException {
    try {
      Object sessionTime = null;
      for (Correction correction : corrections) {
        if (!correction.time.equals(sessionTime)) {
          sessionTime = correction.time;
          setSessionTime(sessionTime, unixTimeSql);
        }
        correction.update.executeWrite(session);
      }
    } finally {
      resetSessionTime();
    }
    Map<Tuple, Tuple> images =
        RestoredRows.lockRows(
            session, table, corrections.stream().map(each -> each.update.key()).toList());
    return corrections.stream()
        .allMatch(each -> matchesImage(each.expectedImage, images.get(each.update.key())));
  }

  private boolean matchesImage(Tuple expected, @Nullable Tuple actual) {
    for (int index = 0; actual != null && index < expected.size(); index++) {
      if (!table.getColumn(index).hasTrait(Trait.GENERATED)
          && !Objects.deepEquals(expected.getValue(index), actual.getValue(index))) {
        return false;
      }
    }
    return actual != null;
  }

  /** The variable is a DOUBLE. The addend suits a server that truncates it and one that rounds. */
  private void setSessionTime(Object time, String unixTimeSql) throws SQLException {
    session.executeSql(
        "SET timestamp = 0.0000003 + "
            + (time instanceof Number ? "CAST(? AS DECIMAL(17, 6))" : unixTimeSql),
        time instanceof BigDecimal unixTime ? unixTime.toPlainString() : time.toString());
  }

  /** After a failure it closes the physical connection, so that no pool lends it again. */
  private void resetSessionTime() throws SQLException {
    boolean isReset = false;
    try {
      session.executeSql("SET timestamp = DEFAULT");
      isReset = true;
    } finally {
      Connection connection = session.getConnectionForSettings();
      if (!isReset && !connection.isClosed()) {
        connection.unwrap(Connection.class).close();
      }
    }
  }
}
