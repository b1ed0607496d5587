package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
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
import java.util.stream.Stream;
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
    Map<Tuple, Tuple> storedImages = RestoredRows.lockRows(session, table, plannedImages.keySet());
    // A trigger may assign only some of the times, and NOW() or UTC_TIMESTAMP().
    for (int timeIndex : table.getPolicy().triggers().modificationTimes()) {
      for (String unixTimeSql : List.of(LOCAL_TIME_SQL, UTC_TIME_SQL)) {
        List<Correction> corrections =
            storedImages.entrySet().stream()
                .flatMap(
                    row ->
                        Stream.ofNullable(
                            times.planCorrection(
                                row.getKey(),
                                row.getValue(),
                                plannedImages.get(row.getKey()),
                                timeIndex)))
                .sorted(Comparator.comparing(correction -> correction.time.toString()))
                .toList();
        for (int start = 0; start < corrections.size(); start += MAX_ROWS_PER_SAVEPOINT) {
          int end = Math.min(corrections.size(), start + MAX_ROWS_PER_SAVEPOINT);
          times
              .applyExactCorrections(corrections.subList(start, end), unixTimeSql)
              .forEach(applied -> storedImages.remove(applied.update.key()));
        }
      }
    }
  }

  /** Applies and returns those of {@code corrections} that yield their expected image. */
  private List<Correction> applyExactCorrections(List<Correction> corrections, String unixTimeSql)
      throws SQLException {
    List<Correction> remaining = new ArrayList<>(corrections);
    for (int attemptCount = 0; attemptCount < 2 && !remaining.isEmpty(); attemptCount++) {
      if (BatchWriter.tryWrite(session, () -> applyCorrections(remaining, unixTimeSql))) {
        return List.copyOf(remaining);
      }
    }
    return List.of();
  }

  /**
   * Returns null if the times are restored already, if another value is not, or if no session time
   * yields the value at {@code timeIndex}.
   */
  private @Nullable Correction planCorrection(
      Tuple key, Tuple stored, @Nullable Tuple planned, int timeIndex) {
    Object time = planned == null ? null : planned.getValue(timeIndex);
    if (planned == null
        || time == null
        || !table.getColumn(timeIndex).hasTrait(Trait.TIMESTAMP)
        || Parameters.UNKNOWN_VALUE.equals(time)
        || !isValidSessionTime(time)) {
      return null;
    }
    @Nullable Object[] expected = stored.copyValues();
    Map<Integer, @Nullable Object> values = new LinkedHashMap<>();
    for (int index = 0; index < expected.length; index++) {
      Column column = table.getColumn(index);
      Object value = planned.getValue(index);
      boolean isKnown =
          !Parameters.UNKNOWN_VALUE.equals(value) && !column.hasTrait(Trait.GENERATED);
      if (isKnown && table.getPolicy().triggers().modificationTimes().contains(index)) {
        expected[index] = value;
        values.put(index, value);
      } else if (isKnown && !column.codec().matchesRecordedValue(expected[index], value)) {
        return null; // A trigger that is declared safe has changed the row.
      } else if (column.hasTrait(Trait.AUTO_UPDATED)) {
        values.put(index, expected[index]);
      }
    }
    Tuple expectedImage = new Tuple(expected);
    return matchesImage(expectedImage, stored)
        ? null
        : new Correction(new RowOperation.Update(table, key, values), time, expectedImage);
  }

  private static boolean isValidSessionTime(Object time) {
    return time instanceof Number unixTime
        ? unixTime.doubleValue() >= 1
        : (time.toString().compareTo("1970-01-02") > 0
            && time.toString().compareTo("2038-01-18") < 0);
  }

  /**
   * Removes the corrections whose row lacks its expected image afterwards, and returns whether all
   * remain.
   */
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
    return !corrections.removeIf(
        each -> !matchesImage(each.expectedImage, images.get(each.update.key())));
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
