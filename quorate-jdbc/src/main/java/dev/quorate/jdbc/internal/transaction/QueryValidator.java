package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.QuorateException;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.Resource;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/** Finds whether a query outside global transactions has seen only decided writes. Thread-safe. */
public final class QueryValidator {
  private final Resource resource;

  public QueryValidator(Resource resource) {
    this.resource = resource;
  }

  /**
   * Validates a query whose database snapshot already exists.
   *
   * @param holder ran the query, and may have released its connection since
   * @param snapshot {@link SessionHolder#getSnapshot}, between {@link
   *     SessionHolder#prepareSnapshot} and the query
   * @param maxWait the timeout of the wait for undecided writers, which may be zero
   * @param isRepeatable whether the caller can repeat the query on a new snapshot
   * @return VALID, STALE, or UNDECIDED once {@code maxWait} has elapsed
   */
  ReadStatus validateQuery(
      SessionHolder holder,
      Snapshot snapshot,
      Collection<ReadKey> keys,
      Duration maxWait,
      boolean isRepeatable)
      throws SQLException {
    try {
      return resource
          .check(List.of(), List.of(new ReadSet(snapshot.position(), keys)), maxWait)
          .getReadStatus();
    } catch (QuorateException refusal) {
      throw CoordinatorErrors.translateRefusal(refusal);
    }
  }
}
