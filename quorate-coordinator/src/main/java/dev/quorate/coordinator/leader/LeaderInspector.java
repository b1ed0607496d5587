package dev.quorate.coordinator.leader;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import dev.quorate.coordinator.GroupInspector;
import dev.quorate.coordinator.format.ConflictResolution;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.home.TransactionTable;
import dev.quorate.coordinator.leader.context.AlertLog;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.lock.AttachedResource;
import dev.quorate.coordinator.leader.lock.PendingAcquire;
import dev.quorate.coordinator.leader.lock.QueueAdmission.HotKey;
import dev.quorate.coordinator.resource.KeyMode;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.BusinessKey;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.DeclarationSet;
import dev.quorate.protocol.wire.UndoOrder;
import dev.quorate.protocol.wire.Vote;
import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds an operator's views from a leader's state. */
final class LeaderInspector implements GroupInspector {
  private static final int MAX_BLOCKER_COUNT = 8;

  private final LeaderContext context;
  private final ResourceLeader leader;
  private final ResourceMover mover;

  LeaderInspector(LeaderContext context, ResourceLeader leader, ResourceMover mover) {
    this.mover = mover;
    this.context = context;
    this.leader = leader;
  }

  @Override
  public List<TransactionView> listTransactions(long afterTransactionId, int maxCount) {
    LongHeapPriorityQueue lowestIds =
        new LongHeapPriorityQueue(LongComparators.OPPOSITE_COMPARATOR);
    for (Transaction transaction : context.state.getTransactions().streamTransactions().toList()) {
      if (transaction.getId() > afterTransactionId) {
        lowestIds.enqueue(transaction.getId());
        if (lowestIds.size() > maxCount) {
          lowestIds.dequeueLong();
        }
      }
    }
    List<TransactionView> views = new ArrayList<>();
    while (!lowestIds.isEmpty()) {
      views.add(requireNonNull(findTransaction(lowestIds.dequeueLong())));
    }
    return views.reversed();
  }

  @Override
  public @Nullable TransactionView findTransaction(long transactionId) {
    Transaction transaction = context.state.getTransactions().find(transactionId);
    if (transaction == null) {
      return null;
    }
    return new TransactionView(
        transactionId,
        transaction.getPhase(),
        transaction.getRollbackCause(),
        context.nowMs - transaction.getBeginMs(),
        transaction.getDeadlineMs() - transaction.getBeginMs(),
        transaction.listMembers().stream()
            .map(
                each ->
                    new BranchView(
                        each.branchId(),
                        each.groupId(),
                        each.resourceId(),
                        each.vote() == Vote.PREPARED_IMPLIED ? Vote.PREPARED : each.vote()))
            .toList());
  }

  @Override
  public long findKeyTransactionId(BusinessKey key) {
    var hash = key.computeHash();
    return context.state.getTransactions().findKeyTransactionId(hash.getHigh(), hash.getLow());
  }

  @Override
  public Outcome getOutcome(long transactionId) {
    TransactionTable table = context.state.getTransactions();
    return switch (table.getOutcome(transactionId)) {
      case UNDECIDED -> Outcome.UNDECIDED;
      case COMMITTED -> Outcome.COMMITTED;
      case ROLLED_BACK -> Outcome.ROLLED_BACK;
      default -> table.mayHaveExpired(transactionId) ? Outcome.EXPIRED : Outcome.NOT_ISSUED;
    };
  }

  @Override
  public List<ParticipationView> findParticipations(List<Long> transactionIds) {
    LongSet ids = new LongLinkedOpenHashSet(transactionIds);
    List<ParticipationView> views = new ArrayList<>();
    for (Resource resource : context.state.getResources()) {
      ids.longStream()
          .filter(id -> resource.find(id) != null)
          .forEach(id -> views.add(describeParticipation(resource, id)));
      resource
          .streamQueuedCommitIds()
          .filter(ids::contains)
          .forEach(
              id ->
                  views.add(
                      new ParticipationView(
                          resource.getName().value(),
                          id,
                          ParticipationState.CLEANING_UP,
                          0,
                          null,
                          Outcome.COMMITTED)));
    }
    return views;
  }

  @Override
  public List<ParticipationView> listConflicts(long afterTransactionId, int maxCount) {
    return GroupInspector.selectConflictPage(
        context.state.getResources().stream()
            .flatMap(
                resource ->
                    resource.getParkedIds().tailSet(afterTransactionId + 1).stream()
                        .limit(maxCount)
                        .map(transactionId -> describeParticipation(resource, transactionId))),
        maxCount);
  }

  @Override
  public List<LockWaitView> listLockWaits(int maxCount) {
    return leader.resources.getAll().stream()
        .flatMap(
            resource ->
                resource.waitsByTransaction.values().stream()
                    .flatMap(List::stream)
                    .filter(PendingAcquire::isWaiting)
                    .limit(maxCount))
        .sorted(comparingLong(pending -> pending.arrivalMs))
        .limit(maxCount)
        .map(this::describeWait)
        .toList();
  }

  @Override
  public List<HotKeyView> listHotKeys(int maxCount) {
    return leader.resources.getAll().stream()
        .flatMap(
            resource ->
                resource.admission.getHotKeys().stream().map(key -> describeHotKey(resource, key)))
        .sorted(comparingInt(HotKeyView::waiterCount).reversed())
        .limit(maxCount)
        .toList();
  }

  @Override
  public List<ResolutionView> listResolutions() {
    return context.state.copyConflictResolutions().stream()
        .map(
            each ->
                new ResolutionView(
                    requireNonNull(context.state.findResource(each.getResourceId()))
                        .getName()
                        .value(),
                    each.getTransactionId(),
                    requireNonNull(UndoOrder.Mode.forNumber(each.getMode())),
                    each.getAttribution()))
        .toList();
  }

  @Override
  public void resolveConflict(
      String resourceName,
      long transactionId,
      UndoOrder.Mode mode,
      String attribution,
      Consumer<Boolean> onResult) {
    long resourceId = new ResourceName(resourceName).computeId();
    if (context.state.findResource(resourceId) == null) {
      onResult.accept(false);
      return;
    }
    leader.resolveConflict(
        ConflictResolution.newBuilder()
            .setResourceId(resourceId)
            .setTransactionId(transactionId)
            .setMode(mode.getNumber())
            .setAttribution(AlertLog.truncate(attribution))
            .build(),
        onResult);
  }

  @Override
  public @Nullable DeclarationsView findDeclarations(ResourceName name) {
    if (!(leader.resources.find(name.computeId()) instanceof AttachedResource resource)) {
      return null;
    }
    DeclarationSet logged = resource.state.getDeclarations();
    String proposed = resource.declarations.findProposedContent();
    return new DeclarationsView(
        logged.getVersion(),
        logged.getContent().lines().toList(),
        proposed == null ? null : proposed.lines().toList());
  }

  @Override
  public ResourceChange rebindResource(ResourceName name, long serverId, long commandId) {
    AttachedResource resource = leader.resources.find(name.computeId());
    if (resource == null) {
      return new ResourceChange(/* isDone= */ false, "The cluster has no resource " + name);
    }
    return new ResourceChange(resource.binder.bindServer(serverId, commandId), null);
  }

  @Override
  public ResourceChange retireResource(ResourceName name, boolean discardsOrders) {
    if (context.state.getLocations().hasLeft(name.computeId())) {
      return new ResourceChange(/* isDone= */ false, name + " has just moved; repeat the command");
    }
    Resource state = context.state.findResource(name.computeId());
    AttachedResource resource = leader.resources.find(name.computeId());
    return new ResourceChange(
        /* isDone= */ state == null,
        resource != null && resource.state.equals(state)
            ? leader.resources.retireResource(resource, discardsOrders)
            : null);
  }

  @Override
  public LocationView locateResource(ResourceName name) {
    return mover.locateResource(name);
  }

  @Override
  public ResourceChange moveResource(ResourceName name, int epoch, int targetGroupId) {
    return mover.moveResource(name, epoch, targetGroupId);
  }

  @Override
  public OwnershipView inspectOwnership(ResourceName name) {
    return mover.inspectOwnership(name);
  }

  @Override
  public ResourceChange assignOwner(ResourceName name, int epoch, int ownerGroupId) {
    return mover.assignOwner(name, epoch, ownerGroupId);
  }

  @Override
  public void repeatMove(ResourceName name) {
    mover.repeatMove(name);
  }

  @Override
  public List<RequestCountView> listRequestCounts() {
    return leader.resources.getAll().stream()
        .map(each -> new RequestCountView(each.state.getName().value(), each.requestCount))
        .toList();
  }

  @Override
  public List<String> listResourcesWithEarlierCommands() {
    return leader.earlierCommands.listUnsettledResourceNames();
  }

  private static ParticipationView describeParticipation(Resource resource, long transactionId) {
    Participation participation = requireNonNull(resource.find(transactionId));
    ParticipationState state =
        switch (participation) {
          case Participation.Open _ ->
              resource.getLocks().getQueues().copyWaitersOf(transactionId).isEmpty()
                  ? ParticipationState.OPEN
                  : ParticipationState.WAITING;
          case Participation.Pending pending when pending.conflict() != null ->
              ParticipationState.PARKED;
          case Participation.Pending pending ->
              pending.isCommitted() ? ParticipationState.CONFIRMING : ParticipationState.UNDOING;
        };
    return new ParticipationView(
        resource.getName().value(),
        transactionId,
        state,
        participation.writeKeys().length + participation.reservationKeys().length,
        participation instanceof Participation.Pending pending ? describeConflict(pending) : null,
        participation instanceof Participation.Pending pending
            ? (pending.isCommitted() ? Outcome.COMMITTED : Outcome.ROLLED_BACK)
            : null);
  }

  private static @Nullable String describeConflict(Participation.Pending pending) {
    return "".equals(pending.conflict())
        ? "Resolve other conflicts, and then retry to see the description"
        : pending.conflict();
  }

  private LockWaitView describeWait(PendingAcquire pending) {
    return new LockWaitView(
        pending.resource.state.getName().value(),
        pending.describeAwaitedKey(),
        pending.message.getTransactionId(),
        List.copyOf(pending.findBlockers(MAX_BLOCKER_COUNT)),
        context.nowMs - pending.arrivalMs,
        pending.findReservableColumn());
  }

  private HotKeyView describeHotKey(AttachedResource resource, HotKey hotKey) {
    Resource state = resource.state;
    List<Participation> holders =
        Stream.of(KeyMode.WRITE, KeyMode.RESERVATION)
            .flatMapToLong(mode -> state.getLocks().getHolders(mode, hotKey.hash).longStream())
            .distinct()
            .limit(MAX_BLOCKER_COUNT)
            .mapToObj(id -> requireNonNull(state.find(id)))
            .toList();
    long firstGrantMs =
        holders.stream().mapToLong(Participation::firstGrantMs).min().orElse(context.nowMs);
    return new HotKeyView(
        resource.state.getName().value(),
        new LockKey(hotKey.key).toString(),
        hotKey.waiterCount,
        holders.stream().map(Participation::transactionId).toList(),
        context.nowMs - Math.max(firstGrantMs, hotKey.lastGrantMs),
        hotKey.meanHoldMs,
        hotKey.refusalCount);
  }
}
