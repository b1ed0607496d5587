package dev.quorate.testkit.simulation.invariant;

import dev.quorate.protocol.ResourceName;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes every observation of a run to all invariants, and to the trace if there is one. */
public final class History {
  private final Scheduler scheduler;
  private final @Nullable Consumer<String> trace;
  private final LostTransactions lostTransactions = new LostTransactions();
  private final OutcomesAgree outcomes = new OutcomesAgree();
  private final LostCommitsAreReported losses = new LostCommitsAreReported(outcomes);
  private final List<Invariant> invariants =
      List.of(
          outcomes,
          losses,
          new CommitIsComplete(),
          new KeyCommitsOnce(lostTransactions),
          new LocksExclude(this),
          new LockHoldersShareDeclarations(this),
          new RowsMatchReplay(outcomes),
          new ValidReadsSeeNoUndoneWrite(lostTransactions));

  /** These follow log indexes and terms, so they end with the first loss of committed entries. */
  private final List<Invariant> logInvariants =
      List.of(
          new CommitPrecedesDeadline(),
          new RaftLogsAgree(),
          new SwitchExcludesOutdatedClients(),
          new ReplacedLeaderConfirmsNothing());

  private Consumer<Observation> listener = _ -> {};
  private boolean isLossExpected;

  public History(Scheduler scheduler, @Nullable Consumer<String> trace) {
    this.scheduler = scheduler;
    this.trace = trace;
  }

  /** Throws {@link InvariantViolation} if {@code observation} contradicts an invariant. */
  public void recordObservation(Observation observation) {
    long nowNanos = scheduler.getTimeNanos();
    if (trace != null) {
      trace.accept(
          "%10.3f %s".formatted(nowNanos / 1e6, observation).replaceAll("\\s*\n\\s*", " "));
    }
    listener.accept(observation);
    if (!isLossExpected && !isExcusedByLoss(observation)) {
      invariants.forEach(invariant -> invariant.checkObservation(observation, nowNanos));
      if (!lostTransactions.hasAnyLoss()) {
        logInvariants.forEach(invariant -> invariant.checkObservation(observation, nowNanos));
      }
    }
  }

  public LostTransactions getLostTransactions() {
    return lostTransactions;
  }

  private boolean isExcusedByLoss(Observation observation) {
    return switch (observation) {
      case Observation.OutcomeShown shown ->
          shown.source().equals(Observation.OutcomeShown.ORDER_SOURCE)
              ? lostTransactions.mayLackEntry(shown.transactionId())
              : lostTransactions.mayLackOutcome(shown.transactionId());
      case Observation.OutcomeQueried query ->
          lostTransactions.mayLackOutcome(query.transactionId());
      default -> false;
    };
  }

  /** Passes every later observation to {@code listener} too. */
  public void setListener(Consumer<Observation> listener) {
    this.listener = listener;
  }

  /** Disables the invariants, which assume that no committed entry is lost. */
  public void expectLoss() {
    isLossExpected = true;
  }

  public void recordNote(String text) {
    recordObservation(new Observation.Note(text));
  }

  /** Returns the ids of all transactions whose begin was answered. */
  public List<Long> listTransactionIds() {
    return outcomes.listTransactionIds();
  }

  public boolean hasAnyLostCommit() {
    return losses.hasAnyLoss();
  }

  public boolean hasLostCommit(long transactionId, ResourceName database) {
    return losses.hasLoss(transactionId, database);
  }

  public int countCommits() {
    return (int) listTransactionIds().stream().filter(outcomes::isCommitted).count();
  }
}
