package dev.quorate.jdbc.internal.session;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.core.ResultReader;
import dev.quorate.jdbc.internal.dialect.Assertion;
import dev.quorate.jdbc.internal.dialect.DefinitionProbes;
import dev.quorate.jdbc.internal.dialect.DefinitionProbes.Checks;
import dev.quorate.jdbc.internal.dialect.ImplicitCall;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.ValidityCondition;
import dev.quorate.jdbc.internal.session.PreparedProbes.Probe;
import dev.quorate.jdbc.internal.sql.FunctionCalls.Call;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Locks a table against DDL and verifies its cached definition before a branch writes to it,
 * because no rollback reverts what a new trigger does outside the transaction. The check travels
 * with the session's next statement where possible. See
 * journal/decisions/migrations/definition-changes.md.
 */
@SuppressWarnings("ReferenceEquality") // Two generations of one table's definition are distinct.
public final class DefinitionLocks {
  private static final int MAX_PROBE_ATTEMPT_COUNT = 3;

  /** A name as a statement in {@code namespace} has written it. */
  public record Spelling(String namespace, RelationName name) {}

  /**
   * A check that precedes the next statement.
   *
   * @param outsideReader null unless it must repeat the check, because the snapshot can hide DDL
   * @param isPinned whether the session must not meet a stale plan, for which a pool evicts it
   */
  private record ScheduledCheck(
      TableMetadata table, @Nullable CatalogReader outsideReader, boolean isPinned) {}

  /** A statement whose calls were accepted. */
  public record CheckedStatement(
      String namespace,
      String sql,
      List<Call> calls,
      List<RelationName> relations,
      boolean isWrite) {}

  private record Target(TableMetadata table, Spelling spelling) {}

  /** Sends {@code checks}, alone or ahead of a query. */
  @FunctionalInterface
  private interface CheckSender<T extends @Nullable Object> {
    T sendChecks(Checks checks) throws SQLException;
  }

  /** A write whose RETURNING list must contain {@code check}, unless that is null. */
  @FunctionalInterface
  public interface CheckedWrite<T> {
    T runWrite(@Nullable String check) throws SQLException;
  }

  private final Session session;
  private final StatementSender sender;
  private final @Nullable DefinitionProbes probes;
  private final List<TableMetadata> verifiedTables = new ArrayList<>(0);
  private final List<Spelling> readTables = new ArrayList<>(0);

  private final Map<CheckedStatement, Set<String>> checkedCalls = new LinkedHashMap<>();
  private @Nullable ScheduledCheck scheduledCheck;
  private @Nullable Target unqualifiedTarget;

  DefinitionLocks(Session session, StatementSender sender, @Nullable DefinitionProbes probes) {
    this.session = session;
    this.sender = sender;
    this.probes = probes;
  }

  /** Returns the modifiable list of names that are locked and known to denote no view. */
  public List<Spelling> getReadTables() {
    return readTables;
  }

  /**
   * Returns the modifiable map from the transaction's statements to the versions of their
   * functions.
   */
  public Map<CheckedStatement, Set<String>> getCheckedCalls() {
    return checkedCalls;
  }

  /** Makes the session check {@code table} before its next statement, unless that is redundant. */
  public void scheduleCheck(TableMetadata table, SessionSupplier sessions) throws SQLException {
    ValidityCondition condition = table.validityCondition();
    if (condition != null && hasNewImplicitCall(condition)) {
      throw new StaleSchemaException(table.name());
    }
    boolean isDue =
        condition == null
            ? table.version() != null && !isVerified(table)
            : !condition.isProtectedByLock() || !isVerified(table);
    scheduledCheck =
        isDue ? new ScheduledCheck(table, sessions.findOutsideReader(), sessions.isPinned()) : null;
  }

  /** A default or a constraint may reach a function that has begun to write. */
  private boolean hasNewImplicitCall(ValidityCondition condition) {
    List<ImplicitCall> calls =
        requireNonNull(session.getDialect().getStoredCode()).getImplicitCalls();
    return calls != condition.getImplicitCalls()
        && !describeCalls(condition.getImplicitCalls()).containsAll(describeCalls(calls));
  }

  private static Set<String> describeCalls(List<ImplicitCall> calls) {
    return calls.stream().map(ImplicitCall::toString).collect(Collectors.toSet());
  }

  /** Outside a global transaction, checks {@code table} early only if that takes no round trip. */
  public void scheduleLocalCheck(TableMetadata table, SessionSupplier sessions)
      throws SQLException {
    if (table.validityCondition() != null
        && !isVerified(table)
        && sessions.findOutsideReader() == null) {
      scheduledCheck = new ScheduledCheck(table, null, sessions.isPinned());
    }
  }

  /** Notes the table that the current statement writes, and its name there. */
  public void setTarget(TableMetadata table, Spelling spelling) {
    unqualifiedTarget = spelling.name.schema() == null ? new Target(table, spelling) : null;
  }

  /** Returns whether a new table in another schema could receive the current write. */
  private boolean isUnqualified(TableMetadata table) {
    return unqualifiedTarget != null && unqualifiedTarget.table == table;
  }

  /** Leaves a check that has not run to the commit, which runs it before a deferred write. */
  public void endStatement() {
    scheduledCheck = null;
    unqualifiedTarget = null;
  }

  /** Begins the transaction by the probe of {@code table}, if that saves a round trip. */
  public void beginWithProbe(TableMetadata table) throws SQLException {
    if (probes == null || !session.commitsByAutoCommit()) {
      return;
    }
    Probe probe = session.getWrittenTables().getCurrentProbe(table, null);
    if (!probes.canBeginTransaction(probe.number)) {
      return;
    }
    try {
      session.getIdleTimeout().scheduleSetting();
      session.beginWithSql(probes.formatBegin(createChecks(probe)));
      verifiedTables.add(table);
    } catch (SQLException failure) {
      if (!probes.recordBeginFailure(failure)) {
        throw failure;
      }
      recordCheckFailure(probe);
      session.getWrittenTables().ensureProbe(table);
    }
  }

  /** Follows a rollback to a savepoint, which can release locks. */
  public void clearLocks() {
    session.getIdleTimeout().recordPartialRollback();
    verifiedTables.clear();
    readTables.clear();
    endStatement();
  }

  boolean isVerified(TableMetadata table) {
    for (TableMetadata verified : verifiedTables) {
      if (verified == table) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a check is scheduled and {@link #runCheckedQuery} can send it. */
  boolean canPrecedeQuery() {
    // The timeout that a driver sets does not apply inside a compound statement.
    return scheduledCheck != null
        && probes != null
        && probes.canPrecedeQuery()
        && !session.hasQueryTimeout();
  }

  /** Runs the scheduled check and {@code sql} in one round trip. */
  <T extends @Nullable Object> T runCheckedQuery(SqlBuilder sql, ResultReader<T> reader)
      throws SQLException {
    DefinitionProbes probes = requireNonNull(this.probes);
    return checkProbe(
        probes,
        checks -> {
          String text = probes.formatCheckedQuery(checks, sql.getText());
          return session.executeQuery(new SqlBuilder(text).addBindings(sql), reader);
        });
  }

  /** Returns whether a check is scheduled and {@link #runCheckedWrite} can send it. */
  boolean canCheckInWrite() {
    if (scheduledCheck == null || scheduledCheck.outsideReader != null || scheduledCheck.isPinned) {
      return false;
    }
    ValidityCondition condition = scheduledCheck.table.validityCondition();
    return condition != null && condition.canCheckInWrite();
  }

  /**
   * Passes the scheduled check to a {@code write} of {@code table}, which takes the lock itself.
   */
  public <T> T runCheckedWrite(TableMetadata table, CheckedWrite<T> write) throws SQLException {
    if (!canCheckInWrite() || requireNonNull(scheduledCheck).table != table) {
      return write.runWrite(null);
    }
    scheduledCheck = null;
    try {
      T result =
          write.runWrite(
              requireNonNull(table.validityCondition()).formatCheck(isUnqualified(table)));
      verifiedTables.add(table);
      return result;
    } catch (SQLException failure) {
      throw translateFailure(table, failure);
    }
  }

  /** Runs the scheduled check, if any, or adds it to the leading statements. */
  void runScheduledCheck() throws SQLException {
    if (scheduledCheck == null) {
      return;
    }
    if (probes == null) {
      addConditionCheck(takeScheduledCheck());
    } else {
      checkProbe(
          probes,
          checks -> {
            probes.runChecks(session, checks);
            return true;
          });
    }
  }

  /**
   * Makes the next round trip fail as for a changed {@code table} unless {@code condition} holds.
   */
  void addAssertion(TableMetadata table, String condition) throws SQLException {
    Assertion assertion =
        session.getDialect().getAssertion().replaceFailureText(ValidityCondition.FAILURE_TEXT);
    session.addLeadingStatement(
        new LeadingStatements.Entry(
            new SqlBuilder("SELECT " + assertion.template().formatSql(condition)),
            null,
            failure -> translateFailure(table, failure)));
  }

  private void addConditionCheck(ScheduledCheck check) throws SQLException {
    TableMetadata table = check.table;
    ValidityCondition condition = requireNonNull(table.validityCondition());
    Assertion assertion =
        session.getDialect().getAssertion().replaceFailureText(ValidityCondition.FAILURE_TEXT);
    session.addLeadingStatement(
        new LeadingStatements.Entry(new SqlBuilder(condition.getLockSql()), null));
    if (check.outsideReader == null) {
      String sql = assertion.template().formatSql(condition.formatCheck(isUnqualified(table)));
      session.addLeadingStatement(
          new LeadingStatements.Entry(
              new SqlBuilder("SELECT " + sql),
              rows -> verifiedTables.add(table),
              failure -> translateFailure(table, failure)));
    } else {
      checkOutsideSnapshot(
          table, condition.formatStampQuery(assertion, isUnqualified(table)), check.outsideReader);
    }
  }

  /** Asks {@code outsideReader} unless the plan of {@code stampSql} has passed a check before. */
  private void checkOutsideSnapshot(
      TableMetadata table, String stampSql, CatalogReader outsideReader) throws SQLException {
    Optional<OffsetDateTime> stamp;
    try {
      stamp =
          session.executeQuery(
              new SqlBuilder(stampSql),
              rows ->
                  Optional.ofNullable(
                      rows.next() ? rows.getObject(1, OffsetDateTime.class) : null));
    } catch (SQLException failure) {
      throw translateFailure(table, failure);
    }
    PreparedProbes stamps = session.getPreparedProbes();
    String script = sender.getCurrentScript();
    if (stamp.isEmpty() || !stamps.hasPlanStamp(script, stamp.get())) {
      session.getWrittenTables().verifyCondition(table, outsideReader);
      stamp.ifPresent(current -> stamps.putPlanStamp(script, current));
    }
    verifiedTables.add(table);
  }

  private static SQLException translateFailure(TableMetadata table, SQLException failure) {
    return String.valueOf(failure.getMessage()).contains(ValidityCondition.FAILURE_TEXT)
        ? new StaleSchemaException(table.name())
        : failure;
  }

  /** Sends the probe again if it has failed although the definition is unchanged. */
  private <T extends @Nullable Object> T checkProbe(DefinitionProbes probes, CheckSender<T> sender)
      throws SQLException {
    ScheduledCheck check = takeScheduledCheck();
    for (int attemptCount = 0; attemptCount < MAX_PROBE_ATTEMPT_COUNT; attemptCount++) {
      Probe probe = session.getWrittenTables().getCurrentProbe(check.table, check.outsideReader);
      try {
        T result = sender.sendChecks(createChecks(probe));
        verifiedTables.add(check.table);
        return result;
      } catch (SQLException failure) {
        if (!probes.isCheckFailure(failure)) {
          throw failure;
        }
        recordCheckFailure(probe);
      }
    }
    throw new StaleSchemaException(check.table.name());
  }

  private Checks createChecks(Probe probe) throws SQLException {
    return session.getIdleTimeout().addSetting(new Checks(List.of(probe.number), List.of()));
  }

  private void recordCheckFailure(Probe probe) throws SQLException {
    probe.signature = null;
    session.getIdleTimeout().recordCheckFailure();
  }

  private ScheduledCheck takeScheduledCheck() {
    ScheduledCheck check = requireNonNull(scheduledCheck);
    scheduledCheck = null;
    return check;
  }
}
