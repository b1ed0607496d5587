package dev.quorate.jdbc.internal.dialect.support;

import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Conditions on the Unix times of MariaDB and MySQL. */
public final class UnixTimes {
  private UnixTimes() {}

  /**
   * Returns the condition that another time has the same local time as {@code unixTimeSql} in the
   * session's zone. Clocks go back by 30 minutes, one hour or two hours.
   */
  public static String formatAmbiguity(String unixTimeSql) {
    return IntStream.of(-7_200, -3_600, -1_800, 1_800, 3_600, 7_200)
        .mapToObj(shiftS -> "FROM_UNIXTIME(" + unixTimeSql + " + " + shiftS + ")")
        .collect(Collectors.joining(", ", "FROM_UNIXTIME(" + unixTimeSql + ") IN (", ")"));
  }
}
