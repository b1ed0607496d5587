package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.reads.RowKeys;
import dev.quorate.jdbc.internal.session.BufferedRows;

/**
 * The result of one {@code run} of a range, with spare rows beyond its LIMIT.
 *
 * @param maxRowCount the application's LIMIT, or {@link Integer#MAX_VALUE}
 * @param isTruncated whether further rows may match
 */
record RangeCopy(
    QueryRun run, BufferedRows rows, RowKeys keys, int maxRowCount, boolean isTruncated) {
  int getRowCount() {
    return rows.rows().size();
  }
}
