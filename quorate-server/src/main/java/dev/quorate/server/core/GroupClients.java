package dev.quorate.server.core;

import dev.quorate.coordinator.replica.GroupCoordinator;
import dev.quorate.coordinator.state.GroupState;
import dev.quorate.protocol.ResourceEpochs;
import dev.quorate.protocol.wire.AttachRequest;
import dev.quorate.protocol.wire.LogPosition;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.raft.Replica;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides for each request batch of one group whether it is served, held or redirected.
 *
 * <p>A leader holds a batch until it has applied the earlier terms, and while its log has no
 * capacity. The link is paused meanwhile, so at most one batch per connection is held. A session is
 * served in one term only: the coordinator forgets it when leadership ends.
 */
final class GroupClients {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupClients.class);

  private final int nodeId;
  private final Replica replica;
  private final GroupCoordinator coordinator;
  private final MessageRouter router;

  private final Set<ClientSession> servedSessions = new LinkedHashSet<>();
  private final Queue<HeldBatch> heldBatches = new ArrayDeque<>();

  /** Sessions of an ended term. They wait for the end of the turn, when a leader may be known. */
  private final Set<ClientSession> orphanedSessions = new LinkedHashSet<>();

  /** Probes that stay open after a redirect. */
  private final Set<ClientSession> standbySessions = new LinkedHashSet<>();

  private long lastRefusalTerm;

  /** The format version that all of {@link #servedSessions} are known to support. */
  private int enforcedFormatVersion;

  GroupClients(int nodeId, Replica replica, GroupCoordinator coordinator, MessageRouter router) {
    this.nodeId = nodeId;
    this.replica = replica;
    this.coordinator = coordinator;
    this.router = router;
  }

  /** Returns whether this replica was elected. It may not be able to serve yet. */
  boolean isLeader() {
    return replica.getLeaderNodeId() == nodeId;
  }

  void handleRequests(ClientSession session, RequestBatch batch, long queueDelayMs) {
    if (!isLeader() || (!orphanedSessions.isEmpty() && orphanedSessions.contains(session))) {
      session.redirect(createRedirect());
      if (session.isClosed()) {
        standbySessions.remove(session);
      } else {
        standbySessions.add(session);
      }
    } else if (heldBatches.isEmpty() && canServe()) {
      serveBatch(session, batch, queueDelayMs);
    } else {
      heldBatches.add(new HeldBatch(session, batch, queueDelayMs));
      session.setReadingPaused(true);
    }
  }

  void removeSession(ClientSession session) {
    standbySessions.remove(session);
    heldBatches.removeIf(held -> held.session().equals(session));
    if (servedSessions.remove(session)) {
      session.isServed = false;
      coordinator.handleConnectionClosed(session);
    }
  }

  /** Call it after each applied entry, so that no reply to an outdated client follows a switch. */
  void enforceFormatVersion() {
    int version = coordinator.getState().getFormatVersion();
    if (version != enforcedFormatVersion) {
      enforcedFormatVersion = version;
      for (ClientSession session : List.copyOf(servedSessions)) {
        if (!session.supportsFormatVersion(version)) {
          removeSession(session);
          session.redirect(createRedirect());
        }
      }
    }
  }

  void handleLeadershipEnded() {
    orphanedSessions.addAll(servedSessions);
    servedSessions.forEach(session -> session.isServed = false);
    servedSessions.clear();
  }

  /** Serves or redirects whatever was waiting for the replica's state to change. */
  void releaseWaitingSessions() {
    if (!heldBatches.isEmpty() && !isLeader()) {
      orphanHeldSessions();
    }
    redirectOrphanedSessions();
    if (!standbySessions.isEmpty() && canServe()) {
      announceLeadership();
    }
    while (!heldBatches.isEmpty() && canServe()) {
      HeldBatch held = heldBatches.remove();
      if (!held.session().isClosed()) {
        held.session().setReadingPaused(false);
        serveBatch(held.session(), held.batch(), held.queueDelayMs());
      }
    }
  }

  /** Redirects every session, because the replica is about to be deleted. */
  void redirectAllSessions() {
    handleLeadershipEnded();
    orphanHeldSessions();
    redirectOrphanedSessions();
  }

  /** Answers each standby's last ping again, so that its client need not notice the failure. */
  private void announceLeadership() {
    List<ClientSession> sessions = List.copyOf(standbySessions);
    standbySessions.clear();
    sessions.forEach(session -> session.serveFrame(new byte[0], /* queueDelayMs= */ 0));
  }

  private boolean canServe() {
    return replica.isLeading()
        && replica.hasAppendCapacity()
        && !coordinator.isFormatSwitchPending();
  }

  private void serveBatch(ClientSession session, RequestBatch batch, long queueDelayMs) {
    if (session.supportsFormatVersion(coordinator.getState().getFormatVersion())
        && checkWitnessedPositions(session, batch)) {
      if (!session.isServed) {
        session.isServed = true;
        servedSessions.add(session);
      }
      coordinator.handleRequests(session, batch, queueDelayMs);
    } else {
      removeSession(session);
      session.redirect(createRedirect());
    }
  }

  /** Returns false if the client or its database has seen a later leader or a longer log. */
  private boolean checkWitnessedPositions(ClientSession session, RequestBatch batch) {
    if (!session.isServed && !checkPosition(session, session.getWitnessedPosition())) {
      return false;
    }
    if (batch.hasWitnessedPosition() && !checkPosition(session, batch.getWitnessedPosition())) {
      return false;
    }
    for (int index = 0; index < batch.getAttachesCount(); index++) {
      AttachRequest attach = batch.getAttaches(index);
      // An invalid signature is ignored, because only an accepted claim lets a batch replace it.
      LogPosition stored = attach.getClaim().getPosition();
      if (coordinator.hasValidSignature(stored) && !checkPosition(session, stored)) {
        return false;
      }
    }
    for (int index = 0; index < batch.getOrderReportsCount(); index++) {
      OrderReport report = batch.getOrderReports(index);
      int epoch = coordinator.getState().getLocations().getEpoch(report.getResourceId());
      if (report.getFencingTerm() > ResourceEpochs.addEpoch(epoch, replica.getTerm())) {
        logRefusal(session, report.getFencingTerm());
        return false;
      }
    }
    return true;
  }

  /** Only a signed position can halt the group. Any other affects only its sender. */
  private boolean checkPosition(ClientSession session, LogPosition position) {
    long term = position.getTerm();
    if (term < replica.getEpoch() || (position.getSignature() == 0 && term <= replica.getTerm())) {
      return true;
    }
    if (!coordinator.hasValidSignature(position)) {
      logRefusal(session, term);
      return false;
    }
    GroupState state = coordinator.getState();
    long raftIndex = position.getIndex() - state.getIndexOffset();
    if (term <= replica.getTerm()
        && state
            .getTermHistory()
            .excludesPosition(term, position.getTermId(), position.getIndex())) {
      replica.haltForWitness(term, raftIndex);
      return false;
    }
    return replica.checkWitnessedPosition(term, raftIndex);
  }

  /** Logs once per term of this replica, because a refused client reconnects at once. */
  private void logRefusal(ClientSession session, long witnessedTerm) {
    if (lastRefusalTerm != replica.getTerm()) {
      lastRefusalTerm = replica.getTerm();
      LOGGER.warn(
          "Group {} in term {} refuses client {}, which reports an unknown position in term {}."
              + " If that persists, the client is wrong or the group needs a forced recovery",
          replica.getStatus().groupId(),
          replica.getTerm(),
          session.getName(),
          witnessedTerm);
    }
  }

  private void orphanHeldSessions() {
    heldBatches.forEach(held -> orphanedSessions.add(held.session()));
    heldBatches.clear();
  }

  private void redirectOrphanedSessions() {
    if (!orphanedSessions.isEmpty()) {
      ReplyBatch redirect = createRedirect();
      orphanedSessions.forEach(session -> session.redirect(redirect));
      orphanedSessions.clear();
    }
  }

  private ReplyBatch createRedirect() {
    return router.createRedirectTo(replica.getLeaderNodeId());
  }

  private record HeldBatch(ClientSession session, RequestBatch batch, long queueDelayMs) {}
}
