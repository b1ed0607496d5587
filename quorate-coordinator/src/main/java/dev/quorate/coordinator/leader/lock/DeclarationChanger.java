package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.format.DeclarationChange;
import dev.quorate.coordinator.leader.binding.Attachments;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.resource.LockTable;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.DeclareRequest;
import dev.quorate.protocol.wire.ReadResult;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Changes one resource's declarations at an instant without participations. To get such an instant
 * under load, it pauses the resource: it defers the acquires of transactions that have none yet
 * (D3).
 *
 * <p>Nothing here is logged, and safety depends on none of it. A proposal ends with its connection
 * or its wait, and a pause ends with the last proposal or after a timeout.
 */
public final class DeclarationChanger {
  private static final long MIN_PAUSE_MS = 1_000;
  private static final long MAX_PAUSE_MS = 4_000;

  /** After a pause that has timed out, the resource runs this many times as long. */
  private static final int BACKOFF_FACTOR = 3;

  /** The sender of a request without a wait may hold database locks that a participation needs. */
  private static final long MAX_NO_WAIT_DEFERRAL_MS = 50;

  private static final long MAX_DEFERRED_BYTES = 4 << 20;
  private static final long MAX_PROPOSAL_BYTES = 4 << 20;

  private record Proposal(Request request, DeclareRequest message, long deadlineMs) {}

  private record DeferredAcquire(
      Request request, AcquireRequest message, long arrivalMs, long deadlineMs) {}

  private final LeaderContext context;
  private final Resource resource;
  private final Attachments attachments;
  private final List<Proposal> proposals = new ArrayList<>();
  private final List<DeferredAcquire> deferredAcquires = new ArrayList<>();
  private long proposalBytes;
  private long deferredBytes;
  private boolean isChangeUnapplied;
  private boolean isPaused;
  private long pauseMs = MIN_PAUSE_MS;
  private long pauseEndMs;
  private long nextPauseMs;

  /** A participation that has outlasted a pause. Another pause is futile until it has ended. */
  private long blockerId = LockTable.NO_TRANSACTION;

  DeclarationChanger(LeaderContext context, Resource resource, Attachments attachments) {
    this.context = context;
    this.resource = resource;
    this.attachments = attachments;
  }

  public void handleDeclare(Request request, DeclareRequest message) {
    if (context.state.getFormatVersion() < FormatVersions.V4) {
      request.refuse(Status.INVALID_REQUEST, "Declarations need format version 4");
    } else if (message.getContentBytes().size() > Limits.MAX_DECLARATION_BYTES) {
      request.refuse(
          Status.LIMIT_EXCEEDED,
          "The declarations exceed " + Limits.MAX_DECLARATION_BYTES + " bytes");
    } else if (message
        .getContent()
        .chars()
        .anyMatch(character -> character != '\n' && Character.isISOControl(character))) {
      request.refuse(Status.INVALID_REQUEST, "The declarations have a control character");
    } else if (proposalBytes >= MAX_PROPOSAL_BYTES) {
      request.reply(Status.OVERLOADED);
    } else if (message.getContent().length() <= resource.getDeclarations().getContent().length()
        || context.memory.checkLongLivedState(request, message.getSerializedSize())) {
      proposalBytes += message.getSerializedSize();
      proposals.add(
          new Proposal(
              request, message, context.nowMs + Integer.toUnsignedLong(message.getWaitMs())));
      request.session().reportWait(request.id());
    }
  }

  public @Nullable String findProposedContent() {
    return proposals.isEmpty() ? null : proposals.getFirst().message.getContent();
  }

  /** Sends the applied declarations to every attached session. */
  public void publishDeclarations() {
    pauseMs = MIN_PAUSE_MS;
    nextPauseMs = 0;
    for (ClientSession session : attachments.listSessions()) {
      session.sendDeclarations(resource.getId(), resource.getDeclarations());
    }
  }

  boolean isChanging() {
    return !proposals.isEmpty() || isPaused;
  }

  /** Advances the change, and passes the acquires whose deferral has ended to {@code locks}. */
  public void flush(LockService locks) {
    if (!isChanging()) {
      return;
    }
    removeProposals(this::isObsolete);
    if (!isChangeUnapplied && !tryLogChange()) {
      removeProposals(proposal -> proposal.deadlineMs <= context.nowMs);
    }
    updatePause();
    resumeAcquires(locks);
  }

  /** Returns whether {@code acquire} has the current version, and otherwise declines it. */
  boolean checkVersion(Request request, AcquireRequest acquire) {
    boolean isCurrent =
        !acquire.hasDeclarationsVersion()
            || acquire.getDeclarationsVersion() == resource.getDeclarations().getVersion();
    if (!isCurrent) {
      declineAcquire(request, acquire);
    }
    return isCurrent;
  }

  /** A request keeps half of its wait for its keys, so the change fails before the request does. */
  boolean tryDefer(ClientSession session, AcquireRequest acquire) {
    if (!isPaused
        || resource.find(acquire.getTransactionId()) != null
        || deferredBytes >= MAX_DEFERRED_BYTES) {
      return false;
    }
    long waitMs = Integer.toUnsignedLong(acquire.getWaitMs());
    deferredBytes += acquire.getSerializedSize();
    deferredAcquires.add(
        new DeferredAcquire(
            new Request(session, acquire.getRequestId()),
            acquire,
            context.nowMs,
            context.nowMs + (waitMs == 0 ? MAX_NO_WAIT_DEFERRAL_MS : waitMs / 2)));
    session.reportWait(acquire.getRequestId());
    return true;
  }

  private boolean isObsolete(Proposal proposal) {
    return hasOtherVersion(proposal) || !attachments.hasSession(proposal.request.session());
  }

  private boolean hasOtherVersion(Proposal proposal) {
    return proposal.message.getExpectedVersion() != resource.getDeclarations().getVersion();
  }

  private void removeProposals(Predicate<Proposal> isEnded) {
    for (Proposal proposal : proposals.stream().filter(isEnded).toList()) {
      proposalBytes -= proposal.message.getSerializedSize();
      if (hasOtherVersion(proposal)) {
        proposal.request.reply(Status.OK);
      } else {
        proposal.request.refuse(
            Status.LOCK_CONFLICT,
            "%s has %d undecided transactions, and %d that await phase two, of which %d are parked"
                .formatted(
                    resource.getName(),
                    resource.getOpenCount(),
                    resource.getPendingCount(),
                    resource.getParkedIds().size()));
      }
    }
    proposals.removeIf(isEnded);
  }

  private boolean tryLogChange() {
    for (Proposal proposal : proposals) {
      DeclareRequest message = proposal.message;
      if (resource.canDeclare(message.getContent())) {
        isChangeUnapplied = true;
        context
            .proposals
            .add(message.getSerializedSize())
            .addDeclarationChanges(
                DeclarationChange.newBuilder()
                    .setResourceId(resource.getId())
                    .setExpectedVersion(message.getExpectedVersion())
                    .setContent(message.getContent()));
        context.proposals.runAfterApply(() -> isChangeUnapplied = false);
        return true;
      }
    }
    return false;
  }

  private void updatePause() {
    if (proposals.stream().allMatch(proposal -> proposal.message.getWaitMs() == 0)
        || !resource.getParkedIds().isEmpty()) {
      isPaused = false;
    } else if (isPaused && context.nowMs >= pauseEndMs) {
      isPaused = false;
      pauseMs = Math.min(2 * pauseMs, MAX_PAUSE_MS);
      long[] ids = resource.getOpenCount() > 0 ? resource.copyOpenIds() : resource.copyPendingIds();
      blockerId = ids.length == 0 ? LockTable.NO_TRANSACTION : ids[0];
    } else if (!isPaused && context.nowMs >= nextPauseMs && resource.find(blockerId) == null) {
      isPaused = true;
      pauseEndMs = context.nowMs + pauseMs;
      nextPauseMs = pauseEndMs + BACKOFF_FACTOR * pauseMs;
    }
  }

  private void resumeAcquires(LockService locks) {
    Predicate<DeferredAcquire> isDue =
        deferred -> !isPaused || deferred.deadlineMs <= context.nowMs;
    List<DeferredAcquire> dueAcquires = deferredAcquires.stream().filter(isDue).toList();
    deferredAcquires.removeIf(isDue);
    for (DeferredAcquire deferred : dueAcquires) {
      AcquireRequest acquire = deferred.message;
      ClientSession session = deferred.request.session();
      deferredBytes -= acquire.getSerializedSize();
      if (!attachments.hasSession(session)) {
        deferred.request.refuse(
            Status.PERMISSION_DENIED, "The connection was closed or superseded");
      } else if (acquire.getWaitMs() != 0) {
        long remainingMs =
            deferred.arrivalMs + Integer.toUnsignedLong(acquire.getWaitMs()) - context.nowMs;
        locks.serveAcquire(
            session, acquire.toBuilder().setWaitMs((int) Math.max(1, remainingMs)).build());
      } else if (isPaused && acquire.hasDeclarationsVersion()) {
        declineAcquire(deferred.request, acquire);
      } else {
        locks.serveAcquire(session, acquire);
      }
    }
  }

  private static void declineAcquire(Request request, AcquireRequest acquire) {
    request.reply(
        Reply.newBuilder()
            .setStatus(Status.LOCK_CONFLICT)
            .addAllReadResults(
                Collections.nCopies(acquire.getReadsCount(), ReadResult.READ_UNDECIDED)));
  }
}
