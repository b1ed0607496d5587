package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.session.BufferedRows;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an application observes of a write.
 *
 * @param rows the generated keys if they were requested, or else the result of RETURNING
 * @param counterValues the auto-increment value of each row of VALUES, if a replay can repeat them
 * @param lastInsertId what such a replay assigns to {@code LAST_INSERT_ID()}; null for nothing
 */
public record WriteResult(
    long updateCount,
    @Nullable BufferedRows rows,
    List<Long> counterValues,
    @Nullable Long lastInsertId) {
  public WriteResult(long updateCount, @Nullable BufferedRows rows, List<Long> counterValues) {
    this(updateCount, rows, counterValues, counterValues.isEmpty() ? null : counterValues.get(0));
  }

  public WriteResult(long updateCount, @Nullable BufferedRows rows) {
    this(updateCount, rows, List.of());
  }

  /** Combines the results of the parts of a statement or of a batch. */
  public static WriteResult combineResults(List<WriteResult> parts) {
    if (parts.size() == 1) {
      return parts.get(0);
    }
    List<BufferedRows> rows =
        parts.stream().map(WriteResult::rows).filter(Objects::nonNull).toList();
    return new WriteResult(
        parts.stream().mapToLong(WriteResult::updateCount).sum(),
        rows.isEmpty() ? null : BufferedRows.concatenate(rows));
  }

  /** Omits the generated keys unless the application has requested them. */
  WriteResult selectKeys(KeyRequest keyRequest) {
    return keyRequest.isRequested() ? this : new WriteResult(updateCount, null);
  }

  public boolean hasSameValues(WriteResult other) {
    return updateCount == other.updateCount
        && (rows == null
            ? other.rows == null
            : other.rows != null && rows.hasSameValues(other.rows));
  }
}
