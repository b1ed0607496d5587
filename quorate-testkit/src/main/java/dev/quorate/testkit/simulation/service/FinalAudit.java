package dev.quorate.testkit.simulation.service;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.Outcome;
import dev.quorate.protocol.LockKey;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.InvariantViolation;
import dev.quorate.testkit.simulation.invariant.Observation;
import dev.quorate.testkit.simulation.invariant.Row;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The checks of the fault-free phase. They use only the client API and the databases. */
public final class FinalAudit {
  /** Far beyond every timeout and backoff of the system, so that only a lost message exceeds it. */
  private static final long TIMEOUT_MS = 60_000;

  private static final long UNDO_TIMEOUT_MS = 10_000;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Services services;
  private final Scheduler scheduler;
  private final History history;
  private final Set<Long> queriedIds = new LinkedHashSet<>();
  private final Set<Long> undecidedIds = new LinkedHashSet<>();

  public FinalAudit(Services services) {
    this.services = services;
    scheduler = services.getScheduler();
    history = services.getHistory();
  }

  /** Runs until {@code findRemainder} returns an empty list, or reports a violation. */
  public void waitUntilEmpty(String invariantName, Supplier<List<?>> findRemainder) {
    if (!scheduler.runUntil(() -> findRemainder.get().isEmpty(), TIMEOUT_MS)) {
      throw new InvariantViolation(
          invariantName, "after " + TIMEOUT_MS + " ms without faults: " + findRemainder.get());
    }
  }

  /** Waits until every transaction is decided and applied, and no row is locked. */
  public void waitUntilSettled() {
    waitUntilEmpty("ClientsConnect", this::listDisconnectedHostIds);
    waitUntilEmpty("EveryTransactionIsDecided", this::queryUndecidedIds);
    waitUntilEmpty("NoUndoRecordRemains", this::listUnsettledIds);
    for (ModelDatabase database : services.listDatabases()) {
      Set<ModelDatabase> lockedDatabases = new LinkedHashSet<>(List.of(database));
      probeLocks(database, () -> lockedDatabases.remove(database));
      waitUntilEmpty(
          "NoLockRemains", () -> lockedDatabases.stream().map(ModelDatabase::getName).toList());
    }
    if (!history.getLostTransactions().hasAnyLoss()) { // A lost vote leaves a barrier too.
      waitUntilEmpty("BarriersOfEndedBranchesAreDeleted", this::listUncollectedBarriers);
    }
  }

  /** Rolls back a branch without a vote in every instance, and waits for its barrier. */
  public void checkUndoLatency() {
    for (ServiceInstance.Session session : services.listSessions()) {
      List<Branch> branches = new ArrayList<>();
      startUnvotedBranch(session, branches::add);
      waitUntilEmpty(
          "BranchesStart",
          () -> branches.isEmpty() ? List.of(session.database().getName()) : List.of());
      Branch branch = branches.getFirst();
      session.process().execute(branch::reportUnknownCommit);
      if (!scheduler.runUntil(
          () ->
              session
                  .database()
                  .hasUncollectedBarrier(branch.getTransactionId(), branch.getBranchId()),
          UNDO_TIMEOUT_MS)) {
        throw new InvariantViolation(
            "OneHealthyInstanceSuffices",
            "the undo of %d in %s took over %d ms"
                .formatted(
                    branch.getTransactionId(), session.database().getName(), UNDO_TIMEOUT_MS));
      }
    }
  }

  /** Checks the rows. Transactions whose begin was delayed until now are awaited first. */
  public void checkRows() {
    waitUntilEmpty(
        "EveryTransactionSettles",
        () -> queryUndecidedIds().isEmpty() ? listUnsettledIds() : queryUndecidedIds());
    for (ModelDatabase database : services.listDatabases()) {
      for (Row row : database.listAllRows()) {
        if (!database.hasLostWriter(row)) {
          history.recordObservation(new Observation.FinalValue(row, database.getValue(row)));
        }
      }
    }
  }

  /** Follows {@link #checkRows}, and lets a later one check the rows that had a lost writer. */
  public void resetRows() {
    for (ModelDatabase database : services.listDatabases()) {
      database.discardOrphanedRecords();
      database.resetRows();
    }
    history.recordObservation(new Observation.RowsReset());
  }

  /** Returns whether every instance of {@code database} gets a grant within {@code timeoutMs}. */
  public boolean probeInstances(ModelDatabase database, long timeoutMs) {
    List<ServiceInstance> instances =
        services.getInstances().stream()
            .filter(each -> each.getDatabase().equals(database))
            .toList();
    if (!scheduler.runUntil(
        () -> instances.stream().allMatch(each -> each.findSession() != null), timeoutMs)) {
      return false;
    }
    List<Branch> branches = new ArrayList<>();
    for (ServiceInstance instance : instances) {
      startUnvotedBranch(
          requireNonNull(instance.findSession()),
          branch -> {
            branches.add(branch);
            branch.vote(BranchVote.FAILED);
          });
    }
    return scheduler.runUntil(() -> branches.size() == instances.size(), timeoutMs);
  }

  private List<Integer> listDisconnectedHostIds() {
    return services.getInstances().stream()
        .filter(instance -> instance.findSession() == null)
        .map(instance -> instance.getProcess().getHostId())
        .toList();
  }

  private List<Long> queryUndecidedIds() {
    for (long transactionId : history.listTransactionIds()) {
      if (queriedIds.add(transactionId)) {
        undecidedIds.add(transactionId);
        queryUntilDecided(transactionId);
      }
    }
    return List.copyOf(undecidedIds);
  }

  private void queryUntilDecided(long transactionId) {
    services.queryOutcome(
        services.listSessions().getFirst(),
        transactionId,
        outcome -> {
          if (outcome == null || outcome == Outcome.UNDECIDED) {
            scheduler.schedule(RETRY_DELAY_NANOS, () -> queryUntilDecided(transactionId));
          } else {
            undecidedIds.remove(transactionId);
          }
        });
  }

  private List<Long> listUnsettledIds() {
    return services.listDatabases().stream()
        .flatMap(database -> database.listUnsettledTransactionIds().stream())
        .filter(id -> !history.getLostTransactions().mayLackEntry(id))
        .toList();
  }

  /** Repeats a transaction that takes the write lock of every row, until one commits. */
  private void probeLocks(ModelDatabase database, Runnable onCommitted) {
    ServiceInstance.Session session =
        services.listSessions().stream()
            .filter(candidate -> candidate.database().equals(database))
            .findFirst()
            .orElseThrow();
    List<LockKey> keys = database.listAllRows().stream().map(Row::toLockKey).toList();
    CompletableFuture<Void> probe =
        session
            .client()
            .beginAsync(Duration.ofSeconds(1))
            .thenCompose(
                transaction -> {
                  Branch branch = session.resource().openBranch(transaction.getContext());
                  return branch
                      .acquireAsync(keys, List.of())
                      .whenComplete(
                          (ignored, failure) ->
                              branch.vote(
                                  failure == null ? BranchVote.READ_ONLY : BranchVote.FAILED))
                      .thenCompose(ignored -> transaction.commitAsync());
                });
    session
        .process()
        .runOnCompletion(
            probe,
            (ignored, failure) ->
                scheduler.schedule(
                    failure == null ? 0 : RETRY_DELAY_NANOS,
                    failure == null ? onCommitted : () -> probeLocks(database, onCommitted)));
  }

  private void startUnvotedBranch(ServiceInstance.Session session, Consumer<Branch> onGranted) {
    CompletableFuture<Branch> grant =
        session
            .client()
            .beginAsync(Duration.ofSeconds(30))
            .thenApply(transaction -> session.resource().openBranch(transaction.getContext()))
            .thenCompose(
                branch -> branch.acquireAsync(List.of(), List.of()).thenApply(ignored -> branch));
    session
        .process()
        .runOnCompletion(
            grant,
            (branch, failure) -> {
              if (failure == null) {
                onGranted.accept(branch);
              } else {
                scheduler.schedule(RETRY_DELAY_NANOS, () -> startUnvotedBranch(session, onGranted));
              }
            });
  }

  private List<Long> listUncollectedBarriers() {
    return services.listSessions().stream()
        .flatMap(
            session ->
                session.votedBranches().stream()
                    .filter(
                        branch ->
                            session
                                .database()
                                .hasUncollectedBarrier(
                                    branch.getTransactionId(), branch.getBranchId())))
        .map(Branch::getTransactionId)
        .toList();
  }
}
