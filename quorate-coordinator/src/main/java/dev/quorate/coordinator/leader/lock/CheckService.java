package dev.quorate.coordinator.leader.lock;

import static java.util.Comparator.comparingLong;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.command.Amount;
import dev.quorate.coordinator.diagnosis.Blocker;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.resource.EscrowTable;
import dev.quorate.coordinator.resource.KeyMode;
import dev.quorate.coordinator.resource.LockTable;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.TransactionList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeMap;

/** Serves the unlogged checks of keys and reads. Each reply follows a quorum round. */
public final class CheckService {
  private static final int MAX_EXPEDITED_BLOCKER_COUNT = 16;

  private final LeaderContext context;
  private final AttachedResources resources;
  private final TreeMap<Check, Blocker> waitingChecks =
      new TreeMap<>(comparingLong(Check::deadlineMs).thenComparingLong(Check::id));

  /** Checks whose wait ended while an entry was applied, when Raft must not be called. */
  private final ArrayDeque<Check> decidedChecks = new ArrayDeque<>();

  private final LocalCheckQueue localChecks = new LocalCheckQueue(this::startCheck);
  private long nextCheckId;

  private record Check(
      long id,
      long deadlineMs,
      Request request,
      CheckLocksRequest message,
      LockTable locks,
      AttachedResource resource,
      ReadValidation validation) {}

  public CheckService(LeaderContext context, AttachedResources resources) {
    this.context = context;
    this.resources = resources;
  }

  public void handleCheck(ClientSession session, CheckLocksRequest message) {
    localChecks.addCheck(session, message, context.nowMs);
  }

  private void startCheck(ClientSession session, CheckLocksRequest message) {
    Request request = new Request(session, message.getRequestId());
    AttachedResource resource = resources.authorize(request, message.getResourceId());
    if (resource == null
        || !resource.binder.checkReadServer(
            request, message.getKeysCount() + message.getReservationKeysCount() > 0)
        || !RequestLimits.checkSize(
            request,
            message.getKeysList(),
            message.getReservationKeysList(),
            Limits.MARKS_PER_AMOUNT * message.getAmountsCount(),
            message.getReadsList())) {
      return;
    } else if (message.getPauseId() != 0) {
      resources.markActive(resource).pauses.handleRequest(request, message);
      return;
    }
    ReadValidation validation =
        new ReadValidation(
            context.state,
            resource,
            message.getTransactionId(),
            message.getBranchId(),
            message.getFirstArrivalIndex(),
            message.getReadsList());
    long waitMs = Integer.toUnsignedLong(message.getWaitMs());
    if (waitMs != 0) {
      message.getKeysList().forEach(key -> validation.addKeyHolders(KeyHashes.hash(key)));
    }
    LockTable locks = resource.state.getLocks();
    Check check =
        new Check(
            nextCheckId++, context.nowMs + waitMs, request, message, locks, resource, validation);
    if (waitMs == 0 || !validation.hasDependencies() || validation.isAnyReadStale()) {
      finishCheck(check);
    } else if (RequestLimits.checkWaitCount(request, resource, validation)) {
      validation.startWait(() -> decidedChecks.add(check));
      waitingChecks.put(check, findBlocker(check));
      expediteBlockers(check);
      session.reportWait(request.id());
      validation.reportArrival(request, context.runtime);
    }
  }

  public void flush() {
    localChecks.serveChecks(context.nowMs);
    while (decidedChecks.poll() instanceof Check check) {
      finishCheck(check);
    }
    while (!waitingChecks.isEmpty() && waitingChecks.firstKey().deadlineMs() <= context.nowMs) {
      finishCheck(waitingChecks.firstKey());
    }
  }

  private void finishCheck(Check check) {
    CheckLocksRequest message = check.message();
    if (waitingChecks.remove(check) instanceof Blocker blocker && message.getTransactionId() != 0) {
      long arrivalMs = check.deadlineMs() - Integer.toUnsignedLong(message.getWaitMs());
      context.diagnostics.recordLockWait(
          message.getTransactionId(),
          message.getResourceId(),
          blocker,
          context.nowMs - arrivalMs,
          check.validation().hasDependencies() ? Status.LOCK_WAIT_TIMEOUT : Status.OK);
    }
    check.validation().endWait();
    context.runtime.runLinearizableRead(() -> sendReply(check));
  }

  /** Otherwise the check would wait for the whole backlog ahead of those orders. */
  private static void expediteBlockers(Check check) {
    AttachedResource resource = check.resource();
    if (resource.state.getPendingCount() == 0) {
      return;
    }
    LongSet blockerIds = new LongLinkedOpenHashSet();
    check.validation().addBlockers(blockerIds, MAX_EXPEDITED_BLOCKER_COUNT);
    for (long blockerId : blockerIds) {
      if (resource.state.find(blockerId) instanceof Participation.Pending) {
        resource.dispatcher.expedite(blockerId);
      }
    }
  }

  private static Blocker findBlocker(Check check) {
    long transactionId = check.message().getTransactionId();
    ByteString lockedKey =
        check.message().getKeysList().stream()
            .filter(key -> check.locks().isLockedByOther(KeyHashes.hash(key), transactionId))
            .findFirst()
            .orElse(null);
    LongSet blockerIds = new LongLinkedOpenHashSet();
    check.validation().addBlockers(blockerIds, 1);
    return Blocker.describeBlocker(lockedKey, blockerIds);
  }

  private void sendReply(Check check) {
    CheckLocksRequest message = check.message();
    Reply.Builder reply = check.validation().buildReply();
    for (int index = 0; index < message.getKeysCount(); index++) {
      long key = KeyHashes.hash(message.getKeys(index));
      if (check.locks().isLockedByOther(key, message.getTransactionId())) {
        reply.addLockedKeyIndexes(index);
      }
    }
    if (message.getListsMarkHolders()) {
      addMarkHolders(check, reply);
    }
    if (message.getAmountsCount() > 0) {
      EscrowTable escrow = check.locks().getEscrow();
      long transactionId = message.getTransactionId();
      List<Amount> amounts = EscrowAmounts.convertAmounts(context, message.getAmountsList());
      EscrowAmounts.addMargins(
          context,
          reply,
          escrow,
          transactionId,
          amounts,
          /* omitsLaterAmounts= */ false,
          escrow.computeMargins(transactionId, amounts, /* omitsLaterAmounts= */ false));
    }
    boolean isLocked =
        reply.getLockedKeyIndexesCount() > 0
            || isAnyReservationBlocked(check)
            || (check.resource().state.find(message.getHolderTransactionId())
                    instanceof Participation holder
                && holder.writeKeys().length + holder.reservationKeys().length > 0);
    check.request().reply(reply.setStatus(isLocked ? Status.LOCK_CONFLICT : Status.OK));
  }

  private static boolean isAnyReservationBlocked(Check check) {
    long transactionId = check.message().getTransactionId();
    for (ByteString key : check.message().getReservationKeysList()) {
      if (check.locks().countOtherHolders(KeyMode.WRITE, KeyHashes.hash(key), transactionId) > 0) {
        return true;
      }
    }
    return false;
  }

  private static void addMarkHolders(Check check, Reply.Builder reply) {
    LongSet patterns = new LongLinkedOpenHashSet();
    check.message().getReadsList().forEach(read -> patterns.addAll(read.getMarkPatternsList()));
    LongSet holderIds = new LongLinkedOpenHashSet();
    for (long pattern : patterns) {
      for (long mark : check.locks().expandPattern(pattern)) {
        LongSet holders = check.locks().getHolders(KeyMode.MARK, mark);
        if (holderIds.size() + holders.size() > Limits.MAX_LISTED_HOLDER_COUNT) {
          return;
        }
        holderIds.addAll(holders);
      }
    }
    reply.setMarkHolders(TransactionList.newBuilder().addAllTransactionIds(holderIds));
  }
}
