package dev.quorate.testkit.simulation.service;

import dev.quorate.client.Branch;
import dev.quorate.client.EscrowAmount;
import dev.quorate.client.LockRequest;
import dev.quorate.testkit.simulation.invariant.Change;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** The first phase of a branch that changes {@link ModelDatabase#getEscrowRow} (C1 to C3). */
final class EscrowAcquire {
  private final ServiceInstance.Session session;
  private final Scheduler scheduler;
  private final Branch branch;
  private final Change change;
  private final EscrowAmount amount;
  private long margin;

  EscrowAcquire(
      ServiceInstance.Session session, Scheduler scheduler, Branch branch, Change change) {
    this.session = session;
    this.scheduler = scheduler;
    this.branch = branch;
    this.change = change;
    boolean isDebit = change.kind() == Change.Kind.DEBIT;
    amount =
        new EscrowAmount(
            branch.getBranchId(),
            change.row().index(),
            isDebit ? change.amount() : 0,
            isDebit ? 0 : change.amount());
  }

  /**
   * Tells {@code onResult} whether the row is reserved. Its value may have changed again by then.
   */
  void startAcquire(Consumer<Boolean> onResult) {
    List<Change> changes = List.of(change);
    sendRequest(
        new LockRequest(
            BranchRun.listKeys(changes, true),
            BranchRun.listKeys(changes, false),
            List.of(),
            List.of(),
            OptionalLong.empty(),
            change.isExclusive() ? List.of() : List.of(amount)),
        onResult);
  }

  /** Returns whether the change may be applied to the row's current value. */
  boolean mayApply() {
    return fitsBounds() && fitsMargin();
  }

  private void sendRequest(LockRequest request, Consumer<Boolean> onResult) {
    session
        .process()
        .runOnCompletion(
            branch.acquireAsync(request, BranchRun.drawLockWait(scheduler)),
            (result, failure) -> {
              if (failure != null) {
                onResult.accept(false);
                return;
              }
              margin = result.getMargin(0);
              if (fitsBounds() && !fitsMargin()) {
                sendRequest(
                    LockRequest.forEarlierAmounts(
                        amount, /* approachesBound= */ amount.debit() > 0),
                    onResult);
              } else {
                onResult.accept(true);
              }
            });
  }

  private boolean fitsBounds() {
    long sum = change.applyTo(session.database().getValue(change.row()));
    return sum >= 0 && sum <= ModelDatabase.MAX_ESCROW_VALUE;
  }

  private boolean fitsMargin() {
    long value = session.database().getValue(change.row());
    return margin == 0
        || (value - (margin - amount.credit()) >= 0
            && value + (margin - amount.debit()) <= ModelDatabase.MAX_ESCROW_VALUE);
  }
}
