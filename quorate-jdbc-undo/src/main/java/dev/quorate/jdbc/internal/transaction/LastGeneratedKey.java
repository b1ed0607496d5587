package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.core.EventRow;
import dev.quorate.jdbc.internal.core.LastValueGuard;
import dev.quorate.jdbc.internal.product.PostgresqlErrors;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.sql.SessionEffects;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.math.BigInteger;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@code LAST_INSERT_ID()} and its equivalents from returning the key of an event, of another
 * client, or of an insert that was rolled back for a replay. Such a key is erased in the session,
 * so that the database itself shows whether a later statement has generated one.
 */
public final class LastGeneratedKey {
  /** MariaDB cannot erase the previous value of a sequence. */
  private final Set<String> advancedSequences = new HashSet<>();

  private boolean wasLost;
  private boolean needsErasure;

  /** The application's key, while the session has that of an event. */
  private @Nullable BigInteger savedKey;

  private final LastValueGuard lastValueGuard = new LastValueGuard();

  boolean wasLost() {
    return wasLost;
  }

  void recordLoss() {
    wasLost = true;
    needsErasure = true;
    savedKey = null;
    lastValueGuard.clearEvent();
    advancedSequences.clear();
  }

  /**
   * Precedes the insert of events. Only a further statement of the application restores the key.
   */
  void saveKey(Session session) throws SQLException {
    String query = session.getDialect().getGeneratedKeyQuery();
    if (query == null) {
      lastValueGuard.recordEvent(0); // An insert that fails returns no sequence number.
    } else if (savedKey == null) {
      savedKey = new BigInteger(Queries.queryString(session.getConnection(), query));
    }
  }

  /** Follows the insert of events on PostgreSQL, of which the last has {@code sequenceNumber}. */
  void recordEvent(long sequenceNumber) {
    lastValueGuard.recordEvent(sequenceNumber);
  }

  /** Precedes each use of {@code session}. */
  void eraseIfLost(Session session) throws SQLException {
    if (needsErasure) {
      session.getDialect().eraseGeneratedKeys(session.getConnection());
      needsErasure = false;
    }
  }

  /** Precedes a statement with {@code effects}. */
  void checkRead(SessionEffects effects, SessionSupplier sessions) throws SQLException {
    BigInteger key = savedKey;
    if (key != null) {
      Session session = sessions.getSession();
      session.getDialect().assignGeneratedKey(session.getConnection(), key);
      savedKey = null;
    } else if (lastValueGuard.hasEvent()
        && effects.hasKind(SessionEffects.Kind.READS_LAST_SEQUENCE)
        && lastValueGuard.mayReturnEventNumber(sessions.getSession().getConnection())) {
      throw SqlErrors.createRefusal(EventRow.LAST_VALUE_CONSTRUCT);
    }
    if (!wasLost
        || (!effects.hasKind(SessionEffects.Kind.READS_GENERATED_KEY)
            && effects.readSequences().isEmpty())) {
      return;
    }
    Session session = sessions.getSession();
    String query = session.getDialect().getGeneratedKeyQuery();
    if (query != null
        && (effects.readSequences().isEmpty()
            ? Queries.queryString(session.getConnection(), query).equals("0")
            : !advancedSequences.containsAll(effects.readSequences()))) {
      throw createFailure(null);
    }
  }

  /** Follows a successful statement with {@code effects}. */
  void recordStatement(SessionEffects effects) {
    advancedSequences.addAll(effects.advancedSequences());
    if (effects.hasKind(SessionEffects.Kind.GENERATES_KEY)) {
      lastValueGuard.recordWrite();
    }
  }

  /** Replaces PostgreSQL's error for the erased value of a sequence. */
  public SQLException translateFailure(SQLException failure) {
    return wasLost && PostgresqlErrors.isUndefinedSequenceValue(failure)
        ? createFailure(failure)
        : failure;
  }

  private static SQLException createFailure(@Nullable SQLException cause) {
    return SqlErrors.createSerializationFailure(
        "the session's last generated key was lost in a wait for a global lock; use getGeneratedKeys",
        cause);
  }
}
