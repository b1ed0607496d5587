package dev.quorate.jdbc.internal.core;

import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether PostgreSQL's {@code lastval()}, which cannot be restored, may return the sequence
 * number of an event that a connection has stored.
 */
public final class LastValueGuard {
  /** Null once {@code lastval()} is known to have another value. */
  private @Nullable Long eventNumber;

  private boolean hasLaterWrite;

  /** Follows the insert of events, of which the last has {@code sequenceNumber}. */
  public void recordEvent(long sequenceNumber) {
    eventNumber = sequenceNumber;
    hasLaterWrite = false;
  }

  /** Notes a statement that may advance a sequence. */
  public void recordWrite() {
    hasLaterWrite = true;
  }

  /** Notes that the connection no longer has the session's sequence values. */
  public void clearEvent() {
    eventNumber = null;
  }

  /** Returns whether a call of {@code lastval()} needs {@link #mayReturnEventNumber}. */
  public boolean hasEvent() {
    return eventNumber != null;
  }

  /**
   * PostgreSQL does not name the sequence of {@code lastval()}, so the result is also true if
   * another sequence has generated the same number.
   */
  public boolean mayReturnEventNumber(Connection connection) throws SQLException {
    Long number = eventNumber;
    if (number == null || !hasLaterWrite) {
      return number != null;
    }
    eventNumber = null; // A wrapped connection passes the query to this guard too.
    boolean mayBeEqual = true;
    try {
      mayBeEqual =
          Queries.queryString(connection, "SELECT pg_catalog.lastval()").equals(number.toString());
    } finally {
      eventNumber = mayBeEqual ? number : null;
    }
    return mayBeEqual;
  }
}
