package dev.quorate.testkit.simulation.service;

import dev.quorate.client.Branch;
import dev.quorate.client.LockRequest;
import dev.quorate.client.LoggedDeclarations;
import dev.quorate.client.ReadStatus;
import dev.quorate.testkit.simulation.invariant.Change;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.Observation;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first phase of a branch that reads and declares marks. It repeats a stale read and a request
 * of outdated declarations, and waits for keys and dependencies after a declined request.
 *
 * @param onResult receives the declarations under which the branch may write {@code changes}, or
 *     null if it must fail
 */
record ReadingAcquire(
    ServiceInstance.Session session,
    Scheduler scheduler,
    History history,
    Branch branch,
    List<Change> changes,
    Consumer<@Nullable LoggedDeclarations> onResult) {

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
                handleResult(read, result.getReadStatus(), /* grantedUnder= */ null);
              } else {
                onResult.accept(null);
              }
            });
  }

  private void acquireKeys(ModelRead read, boolean mayWait) {
    LoggedDeclarations planned = session.resource().getDeclarations();
    history.recordObservation(
        new Observation.DeclarationsReceived(
            session.database().getName(), planned.version(), planned.content()));
    LockRequest request =
        new LockRequest(
            BranchRun.listKeys(changes, true),
            BranchRun.listKeys(changes, false),
            ModelRead.listMarks(changes, scheduler.drawChance(0.9)),
            List.of(read.readSet()),
            OptionalLong.of(planned.version()));
    session
        .process()
        .runOnCompletion(
            branch.acquireAsync(
                request, mayWait ? BranchRun.drawLockWait(scheduler) : Duration.ZERO),
            (result, failure) -> {
              if (failure != null) {
                onResult.accept(null);
              } else if (session.resource().getDeclarations().version() != planned.version()) {
                startRead(); // D2
              } else {
                handleResult(read, result.getReadStatus(), result.isGranted() ? planned : null);
              }
            });
  }

  private void handleResult(
      ModelRead read, ReadStatus status, @Nullable LoggedDeclarations grantedUnder) {
    read.recordStatus(status, branch.getTransactionId(), history);
    if (status == ReadStatus.STALE) {
      startRead();
    } else if (grantedUnder != null || status == ReadStatus.STALE_AFTER_OTHER_BRANCH) {
      onResult.accept(status == ReadStatus.VALID ? grantedUnder : null);
    } else {
      acquireKeys(read, /* mayWait= */ true);
    }
  }
}
