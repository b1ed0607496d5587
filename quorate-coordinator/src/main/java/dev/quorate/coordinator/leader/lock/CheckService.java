package dev.quorate.coordinator.leader.lock;

import static java.util.Comparator.comparingLong;

import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.resource.LockTable;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.Status;
import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeSet;

/** Serves the unlogged checks of keys and reads. Each reply follows a quorum round. */
public final class CheckService {
  private final LeaderContext context;
  private final AttachedResources resources;
  private final TreeSet<Check> waitingChecks =
      new TreeSet<>(comparingLong(Check::deadlineMs).thenComparingLong(Check::id));

  /** Checks whose wait ended while an entry was applied, when Raft must not be called. */
  private final ArrayDeque<Check> decidedChecks = new ArrayDeque<>();

  private long nextCheckId;

  private record Check(
      long id,
      long deadlineMs,
      Request request,
      CheckLocksRequest message,
      LockTable locks,
      ReadValidation validation) {}

  public CheckService(LeaderContext context, AttachedResources resources) {
    this.context = context;
    this.resources = resources;
  }

  public void handleCheck(ClientSession session, CheckLocksRequest message) {
    Request request = new Request(session, message.getRequestId());
    AttachedResource resource = resources.authorize(request, message.getResourceId());
    if (resource == null
        || !RequestLimits.checkSize(
            request, message.getKeysList(), List.of(), 0, message.getReadsList())) {
      return;
    }
    ReadValidation validation =
        new ReadValidation(
            context.state,
            resource,
            message.getTransactionId(),
            message.getBranchId(),
            message.getReadsList());
    long waitMs = Integer.toUnsignedLong(message.getWaitMs());
    if (waitMs != 0) {
      message.getKeysList().forEach(key -> validation.addKeyHolders(KeyHashes.hash(key)));
    }
    LockTable locks = resource.state.getLocks();
    Check check =
        new Check(nextCheckId++, context.nowMs + waitMs, request, message, locks, validation);
    if (waitMs == 0 || !validation.hasDependencies() || validation.isAnyReadStale()) {
      finishCheck(check);
    } else if (RequestLimits.checkWaitCount(request, resource)) {
      waitingChecks.add(check);
      validation.startWait(() -> decidedChecks.add(check));
    }
  }

  public void flush() {
    while (decidedChecks.poll() instanceof Check check) {
      finishCheck(check);
    }
    while (!waitingChecks.isEmpty() && waitingChecks.first().deadlineMs() <= context.nowMs) {
      finishCheck(waitingChecks.first());
    }
  }

  private void finishCheck(Check check) {
    waitingChecks.remove(check);
    check.validation().endWait();
    context.runtime.runLinearizableRead(() -> sendReply(check));
  }

  private static void sendReply(Check check) {
    CheckLocksRequest message = check.message();
    Reply.Builder reply = check.validation().buildReply();
    for (int index = 0; index < message.getKeysCount(); index++) {
      long key = KeyHashes.hash(message.getKeys(index));
      if (check.locks().isLockedByOther(key, message.getTransactionId())) {
        reply.addLockedKeyIndexes(index);
      }
    }
    boolean isLocked = reply.getLockedKeyIndexesCount() > 0;
    check.request().reply(reply.setStatus(isLocked ? Status.LOCK_CONFLICT : Status.OK));
  }
}
