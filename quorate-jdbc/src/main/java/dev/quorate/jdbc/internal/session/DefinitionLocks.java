package dev.quorate.jdbc.internal.session;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.dialect.Assertion;
import dev.quorate.jdbc.internal.dialect.DefinitionProbes;
import dev.quorate.jdbc.internal.dialect.DefinitionProbes.Checks;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.ValidityCondition;
import dev.quorate.jdbc.internal.session.PreparedProbes.Probe;
import dev.quorate.jdbc.internal.session.Session.ResultReader;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Locks a table against DDL and verifies its cached definition before a branch writes to it,
 * because no rollback reverts what a new trigger does outside the transaction. The check travels
 * with the session's next statement where possible. See journal/definition-changes.md.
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
   * @param isFinal whether the commit need not verify the table again
   */
  private record ScheduledCheck(
      TableMetadata table, @Nullable CatalogReader outsideReader, boolean isFinal) {}

  private record Target(TableMetadata table, Spelling spelling) {}

  /** Sends {@code checks}, alone or ahead of a query. */
  @FunctionalInterface
  private interface CheckSender<T extends @Nullable Object> {
    T sendChecks(Checks checks) throws SQLException;
  }

  private final Session session;
  private final StatementSender sender;
  private final @Nullable DefinitionProbes probes;
  private final List<TableMetadata> verifiedTables = new ArrayList<>(0);
  private final List<Spelling> readTables = new ArrayList<>(0);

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

  /** Makes the session check {@code table} before its next statement, unless that is redundant. */
  public void scheduleCheck(TableMetadata table, SessionSupplier sessions) throws SQLException {
    ValidityCondition condition = table.validityCondition();
    boolean isDue =
        condition == null
            ? table.version() != null && !isVerified(table)
            : !condition.isProtectedByLock() || !isVerified(table);
    scheduledCheck = isDue ? new ScheduledCheck(table, sessions.findOutsideReader(), true) : null;
  }

  /** Outside a global transaction, checks {@code table} early only if that takes no round trip. */
  public void scheduleLocalCheck(TableMetadata table, SessionSupplier sessions)
      throws SQLException {
    if (table.validityCondition() != null && !isVerified(table)) {
      scheduledCheck = new ScheduledCheck(table, null, sessions.findOutsideReader() == null);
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

  /** As a separate statement, the query takes its snapshot after the wait for the lock. */
  private void addConditionCheck(ScheduledCheck check) throws SQLException {
    ValidityCondition condition = requireNonNull(check.table.validityCondition());
    Assertion assertion = session.getDialect().getAssertion().assignName("definition_check");
    session.addLeadingStatement(
        new LeadingStatements.Entry(new SqlBuilder(condition.getLockSql()), null));
    PreparedProbes stamps = session.getPreparedProbes();
    List<OffsetDateTime> knownAndCurrent = new ArrayList<>(2);
    session.addLeadingStatement(
        new LeadingStatements.Entry(
            new SqlBuilder(condition.formatStampedCheck(assertion, isUnqualified(check.table)))
                .addBinding(
                    (statement, index) -> {
                      knownAndCurrent.add(stamps.takePlanStamp(sender.getCurrentScript()));
                      statement.setObject(index, knownAndCurrent.get(0));
                    }),
            rows -> {
              rows.next();
              knownAndCurrent.add(rows.getObject(1, OffsetDateTime.class));
              boolean isPlanUnchanged =
                  knownAndCurrent.get(0).equals(knownAndCurrent.get(1)) && !rows.getBoolean(2);
              if (isPlanUnchanged || (check.isFinal && check.outsideReader == null)) {
                stamps.putPlanStamp(sender.getCurrentScript(), knownAndCurrent.get(1));
                verifiedTables.add(check.table);
              }
            },
            failure ->
                assertion.isFailure(failure)
                    ? new StaleSchemaException(check.table.name())
                    : failure));
    if (check.outsideReader != null) {
      session.executeSql("SELECT 1");
      if (!isVerified(check.table)) {
        session.getWrittenTables().verifyCondition(check.table, check.outsideReader);
        stamps.putPlanStamp(sender.getCurrentScript(), knownAndCurrent.get(1));
        verifiedTables.add(check.table);
      }
    }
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
