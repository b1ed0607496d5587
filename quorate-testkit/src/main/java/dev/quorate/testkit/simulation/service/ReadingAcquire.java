package dev.quorate.testkit.simulation.service;

import dev.quorate.client.Branch;
import dev.quorate.client.LockRequest;
import dev.quorate.client.ReadStatus;
import dev.quorate.testkit.simulation.invariant.Change;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * The first phase of a branch that reads and declares marks. It repeats a stale read, and waits for
 * keys and dependencies after a declined request.
 *
 * @param onResult receives whether the read is valid and the branch may write {@code changes}
 */
record ReadingAcquire(
    ServiceInstance.Session session,
    Scheduler scheduler,
    History history,
    Branch branch,
    List<Change> changes,
    Consumer<Boolean> onResult) {

  void startRead() {
    ModelRead.runRandomQuery(
        session,
        scheduler,
        scheduler.drawChance(0.2)
            ? this::checkRead
            : read -> acquireKeys(read, scheduler.drawChance(0.5)));
  }

  private void checkRead(ModelRead read) {
    session
        .process()
        .runOnCompletion(
            branch.checkAsync(List.of(), List.of(read.readSet())),
            (result, failure) -> {
              if (failure == null) {
                handleResult(read, result.getReadStatus(), /* isGranted= */ false);
              } else {
                onResult.accept(false);
              }
            });
  }

  private void acquireKeys(ModelRead read, boolean mayWait) {
    LockRequest request =
        new LockRequest(
            BranchRun.listKeys(changes, true),
            BranchRun.listKeys(changes, false),
            ModelRead.listMarks(changes, scheduler.drawChance(0.9)),
            List.of(read.readSet()));
    session
        .process()
        .runOnCompletion(
            branch.acquireAsync(
                request, mayWait ? BranchRun.drawLockWait(scheduler) : Duration.ZERO),
            (result, failure) -> {
              if (failure == null) {
                handleResult(read, result.getReadStatus(), result.isGranted());
              } else {
                onResult.accept(false);
              }
            });
  }

  private void handleResult(ModelRead read, ReadStatus status, boolean isGranted) {
    read.recordStatus(status, branch.getTransactionId(), history);
    if (status == ReadStatus.STALE) {
      startRead();
    } else if (isGranted || status == ReadStatus.STALE_AFTER_OTHER_BRANCH) {
      onResult.accept(status == ReadStatus.VALID);
    } else {
      acquireKeys(read, /* mayWait= */ true);
    }
  }
}
