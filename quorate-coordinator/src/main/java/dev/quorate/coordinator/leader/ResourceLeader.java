package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.format.ConflictResolution;
import dev.quorate.coordinator.format.GroupMessage;
import dev.quorate.coordinator.format.PhaseTwoDone;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.lock.AttachedResource;
import dev.quorate.coordinator.leader.lock.AttachedResources;
import dev.quorate.coordinator.leader.lock.CheckService;
import dev.quorate.coordinator.leader.lock.DeadlockDetector;
import dev.quorate.coordinator.leader.lock.LockService;
import dev.quorate.coordinator.leader.lock.PriorityQueries;
import dev.quorate.coordinator.leader.lock.WaitMonitor;
import dev.quorate.coordinator.leader.member.OrphanSweep;
import dev.quorate.coordinator.leader.member.PhaseTwoWaits;
import dev.quorate.coordinator.leader.member.ScanResponder;
import dev.quorate.coordinator.leader.member.VoteRelay;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.coordinator.resource.ResourceObserver;
import dev.quorate.coordinator.resource.Waiter;
import dev.quorate.protocol.wire.DeclareRequest;
import dev.quorate.protocol.wire.LeaderCheckRequest;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.PollRequest;
import dev.quorate.protocol.wire.Status;
import java.util.List;
import java.util.function.Consumer;

/** The leader in its resource role. It routes requests and events to the part that owns them. */
final class ResourceLeader implements ResourceObserver {
  final AttachedResources resources;
  final LockService locks;
  final CheckService checks;
  final VoteRelay votes;
  final PhaseTwoWaits phaseTwoWaits;
  final EarlierCommands earlierCommands;
  final OrphanSweep orphanSweep;

  private final LeaderContext context;
  private final DeadlockDetector deadlockDetector;
  private final WaitMonitor waitMonitor;
  private final PriorityQueries priorityQueries;
  private final ScanResponder scanResponder;

  ResourceLeader(LeaderContext context) {
    this.context = context;
    this.resources = new AttachedResources(context);
    this.deadlockDetector = new DeadlockDetector(context, resources);
    this.waitMonitor = new WaitMonitor(context, resources, deadlockDetector);
    this.priorityQueries = new PriorityQueries(context);
    this.locks = new LockService(context, resources, waitMonitor, priorityQueries);
    this.checks = new CheckService(context, resources);
    this.votes = new VoteRelay(context, resources);
    this.phaseTwoWaits = new PhaseTwoWaits(context, resources);
    this.earlierCommands = new EarlierCommands(context.state);
    this.orphanSweep = new OrphanSweep(context);
    this.scanResponder = new ScanResponder(context);
  }

  void handlePoll(ClientSession session, PollRequest poll) {
    Request request = new Request(session, poll.getRequestId());
    if (resources.authorize(request, poll.getResourceId()) instanceof AttachedResource resource) {
      resources.markActive(resource).dispatcher.handlePoll(request);
    }
  }

  void handleDeclare(ClientSession session, DeclareRequest declare) {
    Request request = new Request(session, declare.getRequestId());
    if (resources.authorize(request, declare.getResourceId()) instanceof AttachedResource resource
        && resource.binder.checkServer(request)) {
      resources.markActive(resource).declarations.handleDeclare(request, declare);
    }
  }

  void handleLeaderCheck(ClientSession session, LeaderCheckRequest check) {
    Request request = new Request(session, check.getRequestId());
    context.runtime.runLinearizableRead(() -> request.reply(Status.OK));
  }

  void handleReport(ClientSession session, OrderReport report) {
    if (resources.findAttached(session, report.getResourceId())
        instanceof AttachedResource resource) {
      resources.markActive(resource).dispatcher.handleReport(session, report);
    }
  }

  void handleLockMessages(GroupMessage message) {
    if (message.getScanTransactionIdsCount() > 0) {
      scanResponder.handleScan(message);
    }
    if (message.getProgressQueriesCount() + message.getProgressReportsCount() > 0) {
      priorityQueries.handleMessage(message);
    }
    for (int index = 0; index < message.getClosingTransactionIdsCount(); index++) {
      votes.handleClosingTransaction(message.getClosingTransactionIds(index));
    }
    for (int index = 0; index < message.getProbesCount(); index++) {
      deadlockDetector.handleProbe(message.getProbes(index));
    }
    for (int index = 0; index < message.getDeadlockVictimsCount(); index++) {
      waitMonitor.handleVictim(message.getDeadlockVictims(index));
    }
  }

  void resolveConflict(ConflictResolution resolution, Consumer<Boolean> onResult) {
    context.proposals.addConflictResolution(resolution, onResult);
  }

  boolean isAnyRequestWaiting() {
    for (AttachedResource resource : resources.getAll()) {
      if (!resource.waiting.isEmpty() || resource.dependencies.getWaitCount() > 0) {
        return true;
      }
    }
    return phaseTwoWaits.hasWaits();
  }

  void flush() {
    List<AttachedResource> dueResources = resources.listDueResources();
    for (AttachedResource resource : dueResources) {
      resource.backlogAdmission.flush(locks);
      resource.declarations.flush(locks);
      resource.pauses.flush(locks);
      resource.dependencies.flush(context.nowMs);
    }
    priorityQueries.flush();
    waitMonitor.flush();
    deadlockDetector.flush();
    checks.flush();
    votes.flush();
    phaseTwoWaits.flush();
    context.enlistedBranches.chargeMemory(context.memory);
    orphanSweep.flush();
    for (AttachedResource resource : dueResources) {
      resource.dispatcher.flush();
    }
  }

  @Override
  public void onWaitEnded(Resource state, Waiter waiter, WaitResult result) {
    if (resources.find(state.getId()) instanceof AttachedResource resource) {
      locks.onWaitEnded(resource, waiter, result);
    }
  }

  @Override
  public void onPriorityRaised(Resource state, Waiter waiter) {
    if (resources.find(state.getId()) instanceof AttachedResource resource) {
      locks.onPriorityRaised(resource, waiter);
    }
  }

  @Override
  public boolean observesCommit(Resource state, long transactionId) {
    return resources.find(state.getId()) instanceof AttachedResource resource
        && (resource.dependencies.getWaitCount() > 0
            || !resource.listWaits(transactionId).isEmpty());
  }

  @Override
  public void onCommitOmitted(Resource state, long transactionId, long firstGrantMs) {
    context.diagnostics.recordRelease(
        state.getId(), transactionId, firstGrantMs, /* isUndone= */ false, context.nowMs);
  }

  @Override
  public void onParticipationClosed(Resource state, long transactionId) {
    if (resources.find(state.getId()) instanceof AttachedResource resource) {
      resource.listWaits(transactionId).forEach(each -> each.refuse(Status.TRANSACTION_CLOSED));
    }
  }

  @Override
  public void onKeysGranted(
      Resource state, long transactionId, long[] writeKeys, long[] reservationKeys, long[] marks) {
    if (resources.find(state.getId()) instanceof AttachedResource resource) {
      resource.dependencies.onKeysGranted(transactionId, writeKeys, reservationKeys, marks);
    }
  }

  @Override
  public void onKeysReleased(Resource state, Participation holder, boolean isUndone) {
    context.diagnostics.recordRelease(
        state.getId(), holder.transactionId(), holder.firstGrantMs(), isUndone, context.nowMs);
    phaseTwoWaits.onReleased(state.getId(), holder.transactionId());
    if (resources.find(state.getId()) instanceof AttachedResource resource) {
      resource.dependencies.onKeysReleased(holder, isUndone);
    }
  }

  @Override
  public void onOrderPending(Resource state, long transactionId) {
    if (resources.find(state.getId()) instanceof AttachedResource resource) {
      resources.markActive(resource).dispatcher.onOrderPending(transactionId);
    }
  }

  @Override
  public void onPhaseTwoDone(Resource state, PhaseTwoDone result) {
    phaseTwoWaits.onPhaseTwoDone(result);
    if (resources.find(state.getId()) instanceof AttachedResource resource) {
      resources.markActive(resource).dispatcher.onApplied(result);
    }
  }

  @Override
  public void onDeclarationsChanged(Resource state) {
    if (resources.find(state.getId()) instanceof AttachedResource resource) {
      resources.markActive(resource).declarations.publishDeclarations();
    }
  }
}
