package dev.quorate.coordinator.leader.member;

import dev.quorate.coordinator.format.PhaseTwoDone;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.lock.AttachedResource;
import dev.quorate.coordinator.leader.lock.AttachedResources;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.protocol.wire.AwaitPhaseTwoRequest;
import dev.quorate.protocol.wire.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Tells initiators when a resource has applied their commit (P6). It logs nothing. */
public final class PhaseTwoWaits {
  private static final int MAX_WAIT_COUNT = 50_000;
  private static final long MAX_WAIT_MS = 60_000;

  private record Key(long resourceId, long transactionId) {}

  private record Wait(long id, long deadlineMs, Key key, Request request) {}

  private final LeaderContext context;
  private final AttachedResources resources;
  private final Map<Key, List<Wait>> waitsByKey = new HashMap<>();
  private final TreeSet<Wait> waits =
      new TreeSet<>(Comparator.comparingLong(Wait::deadlineMs).thenComparingLong(Wait::id));
  private long nextWaitId;

  public PhaseTwoWaits(LeaderContext context, AttachedResources resources) {
    this.context = context;
    this.resources = resources;
  }

  public void handleRequest(ClientSession session, AwaitPhaseTwoRequest message) {
    Request request = new Request(session, message.getRequestId());
    AttachedResource resource = resources.find(message.getResourceId());
    long transactionId = message.getTransactionId();
    if (resource == null && resources.isElsewhere(message.getResourceId())) {
      resources.redirectRequest(request, message.getResourceId());
    } else if (resource == null || resource.state.find(transactionId) == null) {
      // A replaced leader may never have seen the branch.
      context.runtime.runLinearizableRead(() -> request.reply(Status.OK));
    } else if (waits.size() >= MAX_WAIT_COUNT
        || resource.state.getParkedIds().contains(transactionId)) {
      request.reply(Status.LOCK_WAIT_TIMEOUT);
    } else {
      long waitMs = Math.min(Integer.toUnsignedLong(message.getWaitMs()), MAX_WAIT_MS);
      Key key = new Key(message.getResourceId(), transactionId);
      Wait wait = new Wait(nextWaitId++, context.nowMs + waitMs, key, request);
      waits.add(wait);
      waitsByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(wait);
      session.reportWait(request.id());
    }
  }

  public boolean hasWaits() {
    return !waits.isEmpty();
  }

  /** Redirects the waits of a resource that has just been frozen. Their senders need no attach. */
  public void redirectWaits(long resourceId) {
    for (Key key : waits.stream().map(Wait::key).distinct().toList()) {
      if (key.resourceId() == resourceId) {
        endWaits(resourceId, key.transactionId(), Status.MOVED);
      }
    }
  }

  public void onReleased(long resourceId, long transactionId) {
    endWaits(resourceId, transactionId, Status.OK);
  }

  /** Ends the waits of a parked transaction, which only an operator releases. */
  public void onPhaseTwoDone(PhaseTwoDone result) {
    for (int index = 0; index < result.getConflictsCount(); index++) {
      endWaits(
          result.getResourceId(),
          result.getConflicts(index).getTransactionId(),
          Status.LOCK_WAIT_TIMEOUT);
    }
  }

  private void endWaits(long resourceId, long transactionId, Status status) {
    List<Wait> endedWaits =
        hasWaits() ? waitsByKey.remove(new Key(resourceId, transactionId)) : null;
    if (endedWaits != null) {
      for (Wait wait : endedWaits) {
        waits.remove(wait);
        wait.request().reply(status);
      }
    }
  }

  public void flush() {
    while (hasWaits() && waits.first().deadlineMs() <= context.nowMs) {
      Wait expired = waits.removeFirst();
      waitsByKey.computeIfPresent(
          expired.key(), (_, others) -> others.remove(expired) && others.isEmpty() ? null : others);
      expired.request().reply(Status.LOCK_WAIT_TIMEOUT);
    }
  }
}
