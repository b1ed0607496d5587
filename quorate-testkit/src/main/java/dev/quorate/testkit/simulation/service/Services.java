package dev.quorate.testkit.simulation.service;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.testkit.simulation.invariant.Change;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.Observation;
import dev.quorate.testkit.simulation.invariant.Row;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All service instances of a run, and the random load that they offer. */
public final class Services {
  private static final int MAX_CHANGE_COUNT = 3;
  private static final int MAX_DELTA = 30;
  private static final int BURST_SIZE = 15;
  private static final int LATE_BRANCH_COUNT = 3;

  private final Scheduler scheduler;
  private final History history;
  private final List<ServiceInstance> instances;
  private final double reservationShare;
  private final double readerShare;
  private boolean isLoadRunning;
  private boolean usesBusinessKeys;

  public Services(
      Scheduler scheduler,
      History history,
      List<ServiceInstance> instances,
      double reservationShare,
      double readerShare) {
    this.scheduler = scheduler;
    this.history = history;
    this.instances = instances;
    this.reservationShare = reservationShare;
    this.readerShare = readerShare;
  }

  public List<ServiceInstance> getInstances() {
    return instances;
  }

  public List<ModelDatabase> listDatabases() {
    return instances.stream().map(ServiceInstance::getDatabase).distinct().toList();
  }

  /** Starts Poisson arrivals of transactions, with checks and outcome queries among them. */
  public void startLoad(int ratePerS) {
    isLoadRunning = true;
    instances.forEach(ServiceInstance::resumeFaults);
    scheduleArrival(ratePerS);
  }

  /** Gives most later transactions a business key, which others use at about the same time. */
  public void enableBusinessKeys() {
    usesBusinessKeys = true;
  }

  boolean usesBusinessKeys() {
    return usesBusinessKeys;
  }

  /** Lets random instances propose declarations for as long as the load runs. */
  public void scheduleDeclarationChange() {
    scheduler.schedule(
        scheduler.drawDelayNanos(20, 2_000),
        () -> {
          if (isLoadRunning) {
            if (scheduler.drawElement(instances).findSession()
                instanceof ServiceInstance.Session session) {
              session.process().execute(() -> proposeDeclarations(session));
            }
            scheduleDeclarationChange();
          }
        });
  }

  /** Starts an {@link AvailabilityProbe} in every instance. */
  public void startAvailabilityProbes() {
    listSessions().forEach(session -> new AvailabilityProbe(this, session).start());
  }

  /** Stops the arrivals and the phase-two faults. Transactions in progress continue. */
  public void stopLoad() {
    isLoadRunning = false;
    instances.forEach(ServiceInstance::stopFaults);
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  boolean isLoadRunning() {
    return isLoadRunning;
  }

  /** Returns the session of every instance. All must be connected. */
  List<ServiceInstance.Session> listSessions() {
    return instances.stream().map(instance -> requireNonNull(instance.findSession())).toList();
  }

  History getHistory() {
    return history;
  }

  /** Starts a branch in a random instance. Returns null, and never responds, if that is down. */
  @Nullable BranchRun callBranch(
      TransactionContext context, boolean isRequired, Consumer<BranchRun.Response> responder) {
    ServiceInstance.Session callee = scheduler.drawElement(instances).findSession();
    if (callee == null) {
      return null;
    }
    boolean usesEscrow =
        callee.resource().getFormatVersion() >= FormatVersions.V4
            && scheduler.drawChance(reservationShare / 2);
    List<Change> changes =
        usesEscrow ? List.of(drawEscrowChange(callee.database())) : drawChanges(callee.database());
    BranchRun branch =
        new BranchRun(callee, scheduler, history, context, changes, isRequired, responder);
    callee
        .process()
        .schedule(
            scheduler.drawDelayNanos(0.05, 2),
            usesEscrow
                ? branch::startWithAmount
                : scheduler.drawChance(readerShare) ? branch::startWithRead : branch::start);
    return branch;
  }

  /** Starts a branch of the initiator, in its own instance. */
  BranchRun startOwnBranch(
      ServiceInstance.Session session,
      TransactionContext context,
      Consumer<BranchRun.Response> responder) {
    BranchRun branch =
        new BranchRun(
            session,
            scheduler,
            history,
            context,
            drawChanges(session.database()),
            /* isRequired= */ true,
            responder);
    session
        .process()
        .execute(scheduler.drawChance(readerShare) ? branch::startWithRead : branch::start);
    return branch;
  }

  /**
   * Starts branches in one database that acquire again, or commit, long after their first grant.
   */
  void startLateBranches(GlobalTransaction transaction) {
    if (scheduler.drawElement(instances).findSession() instanceof ServiceInstance.Session callee) {
      for (int count = 0; count < LATE_BRANCH_COUNT; count++) {
        BranchRun branch =
            new BranchRun(
                callee,
                scheduler,
                history,
                BranchRun.createDuplicateContext(transaction),
                drawChanges(callee.database()),
                /* isRequired= */ false,
                response -> {});
        callee.process().execute(branch::startWithLateStatements);
      }
    }
  }

  /** Records the answer and passes it to {@code callback}, with null if the query failed. */
  void queryOutcome(
      ServiceInstance.Session session, long transactionId, Consumer<@Nullable Outcome> callback) {
    long requestNanos = scheduler.getTimeNanos();
    session
        .process()
        .runOnCompletion(
            session.client().queryOutcomeAsync(transactionId),
            (outcome, failure) -> {
              if (failure == null) {
                history.recordObservation(
                    new Observation.OutcomeQueried(transactionId, outcome, requestNanos));
                if (outcome != Outcome.UNDECIDED) {
                  boolean isCommitted = outcome == Outcome.COMMITTED;
                  history.recordObservation(
                      new Observation.OutcomeShown(transactionId, isCommitted, "a query"));
                }
              }
              callback.accept(outcome);
            });
  }

  private void scheduleArrival(int ratePerS) {
    scheduler.schedule(
        (long) (1e9 * scheduler.getRandom().nextExponential() / ratePerS),
        () -> {
          if (isLoadRunning) {
            if (scheduler.drawElement(instances).findSession()
                instanceof ServiceInstance.Session session) {
              session.process().execute(() -> startOperations(session));
            }
            scheduleArrival(ratePerS);
          }
        });
  }

  private void startOperations(ServiceInstance.Session session) {
    // A burst makes frames and log entries with many commands.
    for (int count = scheduler.drawChance(0.01) ? BURST_SIZE : 1; count > 0; count--) {
      TransactionRun.start(this, session);
    }
    if (scheduler.drawChance(0.2)) {
      checkLock(session, scheduler.drawElement(session.database().listRows()));
    }
    if (scheduler.drawChance(0.5)) {
      ModelRead.runRandomQuery(session, scheduler, read -> checkRead(session, read));
    }
    if (scheduler.drawChance(0.2)) {
      List<Long> ids = history.listTransactionIds();
      if (!ids.isEmpty()) {
        List<Long> recentIds = ids.subList(Math.max(0, ids.size() - 10), ids.size());
        queryOutcome(session, scheduler.drawElement(recentIds), outcome -> {});
      }
    }
  }

  private void proposeDeclarations(ServiceInstance.Session session) {
    var _ =
        session
            .resource()
            .declareAsync(
                session.resource().getDeclarations().version(),
                "set " + scheduler.getRandom().nextInt(3),
                scheduler.drawChance(0.5) ? BranchRun.drawLockWait(scheduler) : Duration.ZERO);
  }

  private void checkLock(ServiceInstance.Session session, Row row) {
    long requestNanos = scheduler.getTimeNanos();
    session
        .process()
        .runOnCompletion(
            session.resource().areUnlockedAsync(List.of(row.toLockKey())),
            (isUnlocked, failure) -> {
              if (failure == null && isUnlocked) {
                history.recordObservation(new Observation.FoundUnlocked(row, requestNanos));
              }
            });
  }

  /** Validates a read as a local writer outside any global transaction does. */
  private void checkRead(ServiceInstance.Session session, ModelRead read) {
    Duration maxWait =
        scheduler.drawChance(0.5) ? BranchRun.drawLockWait(scheduler) : Duration.ZERO;
    session
        .process()
        .runOnCompletion(
            session.resource().checkAsync(List.of(), List.of(read.readSet()), maxWait),
            (result, failure) -> {
              if (failure == null) {
                read.recordStatus(result.getReadStatus(), 0, history);
              }
            });
  }

  private List<Change> drawChanges(ModelDatabase database) {
    List<Row> rows = new ArrayList<>(database.listRows());
    Collections.shuffle(rows, scheduler.getRandom());
    int changeCount = scheduler.getRandom().nextInt(MAX_CHANGE_COUNT) + 1;
    return rows.stream().limit(changeCount).map(this::drawChange).toList();
  }

  /** The amounts are so large that the row is often near a bound. */
  private Change drawEscrowChange(ModelDatabase database) {
    Change.Kind kind =
        scheduler.drawChance(0.05)
            ? Change.Kind.SET
            : scheduler.drawChance(0.5) ? Change.Kind.DEBIT : Change.Kind.ESCROW_CREDIT;
    return new Change(
        kind, database.getEscrowRow(), scheduler.getRandom().nextLong(Row.INITIAL_VALUE) + 1);
  }

  private Change drawChange(Row row) {
    if (!scheduler.drawChance(reservationShare)) {
      return new Change(Change.Kind.SET, row, scheduler.getRandom().nextInt(1_000));
    }
    Change.Kind kind = scheduler.drawChance(0.6) ? Change.Kind.DEBIT : Change.Kind.CREDIT;
    return new Change(kind, row, scheduler.getRandom().nextInt(MAX_DELTA) + 1);
  }
}
