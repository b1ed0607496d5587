package dev.quorate.jdbc.internal.dialect;

/**
 * The queries on a number that rises with each row that the open transaction writes.
 *
 * @param countSql selects the number
 * @param checkSql fails with {@link #FAILURE_TEXT} if the number exceeds its parameter
 * @param insertCheckSql that check as the RETURNING clause of an insert. Its first parameter is a
 *     number of earlier commands that wrote or locked; if there were no others, it skips the check
 */
public record WriteCountQueries(String countSql, String checkSql, String insertCheckSql) {
  public static final String FAILURE_TEXT = "quorate_write_count_failed";

  /**
   * The excess is in a table that {@code countSql} omits, so it may be of an earlier transaction.
   */
  public static final String NEW_TABLE_FAILURE_TEXT = FAILURE_TEXT + "_in_new_table";
}
