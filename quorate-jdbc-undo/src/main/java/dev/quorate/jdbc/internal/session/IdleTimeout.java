package dev.quorate.jdbc.internal.session;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.dialect.DefinitionProbes;
import dev.quorate.jdbc.internal.dialect.DefinitionProbes.Checks;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.session.PreparedProbes.Probe;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the server end one write transaction if it stays idle, so that a paused instance cannot
 * block an undo. The setting never outlives the transaction: other clients share the session. It
 * travels with other statements where possible. See journal/decisions/jdbc/session-transparency.md.
 */
final class IdleTimeout {
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(1);

  private final Session session;
  private final @Nullable String localSettingSql;
  private final @Nullable DefinitionProbes probes;
  private @Nullable Duration timeout;
  private @Nullable Duration unsentTimeout;
  private boolean isInForce;
  private boolean isRounded = true;

  IdleTimeout(Session session, Dialect dialect) {
    this.session = session;
    localSettingSql = dialect.getLocalIdleTimeoutSql();
    probes = dialect.getDefinitionProbes();
  }

  void setTimeout(@Nullable Duration newTimeout) {
    timeout =
        newTimeout != null && newTimeout.compareTo(MIN_TIMEOUT) < 0 ? MIN_TIMEOUT : newTimeout;
  }

  void setConstantTimeout(Duration newTimeout) {
    setTimeout(newTimeout);
    isRounded = false;
  }

  /** Makes the setting precede the session's next statement, unless it is in force. */
  void scheduleSetting() {
    unsentTimeout = isInForce ? null : timeout;
  }

  /** Returns the scheduled setting if it can be sent ahead of any statement. */
  @Nullable SqlBuilder takeLeadingStatement() {
    Duration taken = takeLocalTimeout();
    return taken == null ? null : new SqlBuilder(localSettingSql + taken.toMillis());
  }

  /** Like {@link #takeLeadingStatement}, for a caller that sets it within another statement. */
  @Nullable Duration takeLocalTimeout() {
    return unsentTimeout == null || localSettingSql == null ? null : takeTimeout();
  }

  /** Returns {@code checks}, preceded by the scheduled setting if there is one. */
  Checks addSetting(Checks checks) throws SQLException {
    if (unsentTimeout == null) {
      return checks;
    }
    return addStatement(checks, session.getPreparedProbes().getTimeoutSetting(), takeTimeout());
  }

  /** Runs the undo insert, which commits and so also resets the timeout. */
  void runUndoInsert(WrittenTables.CheckedStatement undoInsert, Checks checks) throws SQLException {
    unsentTimeout = null;
    Probe reset = session.getPreparedProbes().getTimeoutReset();
    try {
      undoInsert.runStatement(isInForce ? addStatement(checks, reset, null) : checks);
    } catch (SQLException failure) {
      reset.signature = null; // A reconnect or a pool's reset may have deallocated it.
      throw failure;
    }
    isInForce = false;
  }

  boolean isInForce() {
    return isInForce;
  }

  /** Sends the scheduled setting of a session variable in a round trip of its own. */
  void sendSessionSetting() throws SQLException {
    if (unsentTimeout != null && probes != null) {
      session.executeSql(probes.formatIdleTimeout(takeTimeout()));
    }
  }

  /** Follows an error or a rollback to a savepoint, which can revert a local setting. */
  void recordPartialRollback() {
    isInForce &= localSettingSql == null;
  }

  /** Follows a failed check, which may have preceded the setting or have found it unprepared. */
  void recordCheckFailure() throws SQLException {
    session.getPreparedProbes().getTimeoutSetting().signature = null;
    session.getPreparedProbes().getTimeoutReset().signature = null;
    unsentTimeout = isInForce ? timeout : null;
  }

  void endTransaction() throws SQLException {
    boolean needsReset = isInForce;
    isInForce = false;
    unsentTimeout = null;
    if (needsReset && probes != null) {
      Queries.executeSql(session.getConnectionForSettings(), probes.formatIdleTimeout(null));
    }
  }

  /** Rounds up to a power of two seconds, so that few distinct statements are prepared. */
  private Duration takeTimeout() {
    Duration taken = requireNonNull(unsentTimeout);
    unsentTimeout = null;
    isInForce = true;
    return isRounded
        ? Duration.ofSeconds(Long.highestOneBit(2 * taken.plusMillis(999).toSeconds() - 1))
        : taken;
  }

  private Checks addStatement(Checks checks, Probe statement, @Nullable Duration value)
      throws SQLException {
    String sql = requireNonNull(probes).formatIdleTimeout(value);
    if (!sql.equals(statement.signature)) {
      probes.prepareStatement(session.getConnectionForSettings(), statement.number, sql);
      statement.signature = sql;
    }
    List<Integer> numbers = new ArrayList<>(List.of(statement.number));
    numbers.addAll(checks.probeNumbers());
    return new Checks(numbers, checks.referenceChecks());
  }
}
