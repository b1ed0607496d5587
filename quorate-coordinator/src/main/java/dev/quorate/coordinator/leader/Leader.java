package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.ClientConnection;
import dev.quorate.coordinator.GroupInspector;
import dev.quorate.coordinator.GroupStatistics.DeliveryStatistics;
import dev.quorate.coordinator.collection.Prefetchable;
import dev.quorate.coordinator.format.GroupMessage;
import dev.quorate.coordinator.home.HomeObserver;
import dev.quorate.coordinator.leader.channel.GroupChannel;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.context.Proposals;
import dev.quorate.coordinator.leader.home.DeliveryReceiver;
import dev.quorate.coordinator.leader.home.HomeLeader;
import dev.quorate.coordinator.leader.lock.AttachedResource;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.ClientSessions;
import dev.quorate.coordinator.leader.session.PositionSigner;
import dev.quorate.coordinator.leader.session.TransactionSigner;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.coordinator.resource.ResourceObserver;
import dev.quorate.coordinator.state.DeliveryObserver;
import dev.quorate.coordinator.state.GroupState;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.LogPosition;
import dev.quorate.protocol.wire.RequestBatch;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * One term of one group's leader. It changes the state only through the log, and holds nothing that
 * the next leader cannot derive from the state, or get from a scan or a client's retry.
 */
public final class Leader {
  private final LeaderContext context;
  private final PositionSigner signer;
  private final ClientSessions sessions;
  private final HomeLeader home;
  private final ResourceLeader resource;
  private final DeliveryReceiver deliveries;
  private final TransactionAuthority authority;
  private final SignedRequestHandlers signed;
  private final CarriedAcquires carriedAcquires;
  private final ResourceMover mover;

  /** Takes over {@code state}, to which every entry of earlier terms has been applied. */
  public Leader(LeaderContext.Environment environment, GroupState state, long term) {
    context = new LeaderContext(environment, state, term);
    long appliedIndex = state.getAppliedIndex();
    signer = new PositionSigner(state, term, appliedIndex, environment.random());
    context
        .proposals
        .add()
        .setTermStart(
            signer.getTermStart().toBuilder().setWallTimeMs(context.runtime.getWallTimeMs()));
    sessions =
        new ClientSessions(
            context.contention.getUrgentTransactionIds(),
            () -> context.nowMs,
            context.runtime::getClusterFormatVersion,
            context.runtime::getBatchLevel,
            signer,
            appliedIndex);
    TransactionSigner transactionSigner =
        new TransactionSigner(signer.getTermStart().getSigningKey());
    home = new HomeLeader(context, transactionSigner);
    resource = new ResourceLeader(context);
    authority = new TransactionAuthority(context, transactionSigner);
    signed = new SignedRequestHandlers(authority, home, resource);
    carriedAcquires = new CarriedAcquires(home, resource.locks, signed.acquireHandler);
    mover = new ResourceMover(context, resource, this::closeSession);
    deliveries = new DeliveryReceiver(context, mover::findOutcomeRedirect);
    state.setObservers(home, resource, deliveries);
    context.channels.announceLeadership();
  }

  public boolean hasValidSignature(LogPosition position) {
    return signer.hasValidSignature(position);
  }

  /** Logs the switch to {@code version} unless it is appended. */
  public void raiseFormatVersion(int version) {
    context.proposals.raiseFormatVersion(version);
  }

  /** Returns the format version of the next entry. */
  public int getFormatVersion() {
    return context.proposals.getFormatVersion();
  }

  public void close() {
    context.memory.releaseLeaderBytes();
    home.getAdmission().close();
    context.state.setObservers(HomeObserver.NONE, ResourceObserver.NONE, DeliveryObserver.NONE);
  }

  /** Applies the entry that this leader appended at {@code index}. */
  public void applyOwnEntry(long index, long term, long timeMs) {
    if (term != context.term) {
      throw new IllegalStateException(
          "Entry %d of term %d reached the leader of term %d".formatted(index, term, context.term));
    }
    context.updateTime();
    sessions.setAppliedIndex(index + context.state.getIndexOffset());
    home.getAdmission().recordAppliedEntry(timeMs);
    sessions.setSlowLogLatencyMs(home.getAdmission().getSlowLogLatencyMs());
    Proposals.Entry entry = context.proposals.take(index);
    prefetchCallbacks(entry);
    context.state.apply(index, term, timeMs, entry.commands(), entry.callbacks());
  }

  public void handleRequests(ClientConnection connection, RequestBatch batch, long queueDelayMs) {
    context.updateTime();
    ClientSession session = sessions.getOrCreate(connection);
    prefetchRequests(batch);
    session.startRequestBatch(batch, queueDelayMs);
    if (batch.getRequestsTopology()) {
      session.putTopology(context.runtime.getTopology());
    }
    recordQueueDelay(batch, queueDelayMs + home.getAdmission().computeLogQueueDelayMs());
    int requestCount =
        handleEach(session, batch.getAttachesList(), resource.resources::handleAttach)
            + carriedAcquires.handleRequests(session, batch)
            + handleEach(session, batch.getVotesList(), signed.voteHandler)
            + handleEach(session, batch.getDecidesList(), signed.decideHandler)
            + handleEach(session, batch.getOutcomeQueriesList(), home::handleOutcomeQuery)
            + handleEach(session, batch.getLockChecksList(), signed.lockCheckHandler)
            + handleEach(session, batch.getOrderReportsList(), resource::handleReport)
            + handleEach(session, batch.getPollsList(), resource::handlePoll)
            + handleEach(session, batch.getDeclaresList(), resource::handleDeclare)
            + handleEach(session, batch.getLeaderChecksList(), resource::handleLeaderCheck)
            + handleEach(session, batch.getPhaseTwoWaitsList(), signed.phaseTwoWaitHandler)
            + handleEach(session, batch.getSignatureChecksList(), signed.signatureCheckHandler);
    for (int index = 0; index < batch.getAcknowledgedTransactionIdsCount(); index++) {
      home.handleAcknowledgement(batch.getAcknowledgedTransactionIds(index));
    }
    if (requestCount + batch.getAcknowledgedTransactionIdsCount() == 0) {
      session.scheduleSend();
    }
  }

  public void handleConnectionClosed(ClientConnection connection) {
    if (sessions.remove(connection) instanceof ClientSession session) {
      session.close();
      resource.resources.handleSessionClosed(session);
    }
  }

  public void handleGroupMessage(GroupMessage message) {
    context.updateTime();
    if (message.hasMemory()) {
      context.memory.handleReport(message.getMemory());
      return;
    }
    int sourceGroupId = message.getSourceGroupId();
    GroupChannel channel = context.channels.get(sourceGroupId);
    if (message.hasEarlyAcceptance()) {
      channel.handleEarlyAcceptance(message.getEarlyAcceptance());
      return;
    }
    for (int index = 0; index < message.getAcknowledgementsCount(); index++) {
      channel.handleAcknowledgement(message.getAcknowledgements(index), context.nowMs);
    }
    for (int index = 0; index < message.getUrgentTransactionIdsCount(); index++) {
      context.contention.addUrgentTransaction(message.getUrgentTransactionIds(index));
    }
    if (message.hasScanReport()) {
      home.getScan().handleReport(sourceGroupId, message.getScanReport());
    }
    if (channel.raiseTargetTerm(message.getSourceTerm())) {
      handleLeaderChange(sourceGroupId);
    }
    channel.setTargetDelayMs(message.getTargetDelayMs());
    home.getAdmission().recordBranchCongestion(message.getCongestion());
    // The sender repeats what is dropped here. Before its report, the log could mistake a member's
    // enlistment or vote for that of a non-member (M2).
    if (!context.proposals.isFull() && !home.getScan().isAwaitingReport(sourceGroupId)) {
      for (int index = 0; index < message.getDeliveriesCount(); index++) {
        deliveries.handleDelivery(message.getDeliveries(index));
      }
    }
    resource.handleLockMessages(message);
    authority.handleGroupMessage(message);
    mover.handleGroupMessage(message);
  }

  public void handleLeaderChange(int groupId) {
    context.channels.get(groupId).scheduleRetransmission();
    home.getScan().requestReport(groupId);
    mover.handleLeaderChange(groupId);
  }

  /** Ends the turn. The entry is appended before the enlistments of its branches are sent (R1). */
  public void flush() {
    context.updateTime();
    raiseFormatVersion(context.runtime.getClusterFormatVersion());
    authority.flush();
    mover.flush();
    resource.flush();
    home.flush();
    if (!context.proposals.mayDeferFlush(context.nowMs)
        || home.isAnyCommitWaiting()
        || resource.isAnyRequestWaiting()) {
      context.proposals.flush();
    }
    deliveries.flush();
    context.channels.flush(context.nowMs, home.getAdmission().computeTargetDelayMs());
    context.contention.removeExpiredTransactions();
    sendReplies();
  }

  public void sendReplies() {
    sessions.flush();
  }

  public boolean isAnyLockContended() {
    return context.contention.isActive();
  }

  public GroupInspector createInspector() {
    context.updateTime();
    return new LeaderInspector(context, resource, mover);
  }

  /** Counts the requests that wait for dependencies and are not queued for a key. */
  public int countDependencyWaits(Resource state) {
    AttachedResource attached = resource.resources.find(state.getId());
    return attached == null ? 0 : attached.countDependencyWaits();
  }

  /** See {@code AttachedResources.listLostResources}. */
  public List<ResourceName> listLostResources() {
    return resource.resources.listLostResources();
  }

  public DeliveryStatistics getDeliveryStatistics(Resource state) {
    AttachedResource attached = resource.resources.find(state.getId());
    if (attached == null) {
      return DeliveryStatistics.NONE;
    }
    DeliveryStatistics statistics = attached.dispatcher.getStatistics();
    return attached.binder.findObstacle() instanceof String obstacle
        ? new DeliveryStatistics(
            statistics.instanceCount(),
            statistics.oldestOrderAgeMs(),
            statistics.lastFailure(),
            obstacle)
        : statistics;
  }

  private void prefetchCallbacks(Proposals.Entry entry) {
    long sum = Prefetchable.prefetchAll(entry.callbacks().acquires());
    int commitCount = entry.commands().getSavedCommitTransactionIdsCount();
    for (int index = 0; index < commitCount; index++) {
      sum +=
          context.enlistedBranches.prefetchSlot(
              entry.commands().getSavedCommitTransactionIds(index));
    }
    for (int index = 0; index < commitCount; index++) {
      sum +=
          context.enlistedBranches.prefetchEntry(
              entry.commands().getSavedCommitTransactionIds(index));
    }
    context.prefetchChecksum = sum;
  }

  private void prefetchRequests(RequestBatch batch) {
    long sum = 0;
    for (int index = 0; index < batch.getVotesCount(); index++) {
      sum += context.enlistedBranches.prefetchSlot(batch.getVotes(index).getTransactionId());
    }
    for (int index = 0; index < batch.getDecidesCount(); index++) {
      sum +=
          context
              .state
              .getTransactions()
              .prefetchTransaction(batch.getDecides(index).getTransactionId());
    }
    for (int index = 0; index < batch.getAcquiresCount(); index++) {
      sum += resource.locks.prefetchAcquire(batch.getAcquires(index));
    }
    for (int index = 0; index < batch.getVotesCount(); index++) {
      sum += context.enlistedBranches.prefetchEntry(batch.getVotes(index).getTransactionId());
    }
    context.prefetchChecksum = sum;
  }

  private void closeSession(ClientSession session) {
    handleConnectionClosed(session.connection);
    session.connection.disconnect();
  }

  /** Reports the wait of each begin and lock request to the home group of its transaction. */
  private void recordQueueDelay(RequestBatch batch, long queueDelayMs) {
    long delayMs = home.getAdmission().recordRequests(batch, queueDelayMs);
    for (int index = 0; index < batch.getAcquiresCount(); index++) {
      long transactionId = batch.getAcquires(index).getTransactionId();
      if (context.isWellFormed(transactionId)) {
        context.getHomeChannel(transactionId).recordQueueDelay(delayMs, queueDelayMs);
      }
    }
  }

  private static <T> int handleEach(
      ClientSession session, List<T> requests, BiConsumer<ClientSession, T> handler) {
    for (int index = 0; index < requests.size(); index++) {
      handler.accept(session, requests.get(index));
    }
    return requests.size();
  }
}
