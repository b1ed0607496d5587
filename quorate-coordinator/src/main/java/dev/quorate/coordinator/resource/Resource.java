package dev.quorate.coordinator.resource;

import static dev.quorate.coordinator.resource.CompactParticipations.NO_SLOT;
import static java.util.Objects.requireNonNull;

import dev.quorate.coordinator.collection.LongQueue;
import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.command.Resolve;
import dev.quorate.coordinator.format.Conflict;
import dev.quorate.coordinator.format.DatabaseBinding;
import dev.quorate.coordinator.format.DeclarationChange;
import dev.quorate.coordinator.format.PhaseTwoDone;
import dev.quorate.coordinator.format.QueueProgress;
import dev.quorate.coordinator.resource.AcquireOutcome.Answer;
import dev.quorate.coordinator.resource.Participation.Open;
import dev.quorate.coordinator.resource.Participation.Pending;
import dev.quorate.coordinator.resource.ResourceObserver.WaitResult;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.ResourceEpochs;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.DeclarationSet;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.UndoOrder;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import it.unimi.dsi.fastutil.longs.LongSortedSets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One database as its resource group sees it: the transactions that hold or await its locks, and
 * the phase two that it is owed. This is a deterministic state machine.
 */
public final class Resource {
  public static final long MAX_RECENT_UNDO_BYTES = GrantHistory.MAX_RECENT_UNDO_BYTES;

  /** It decides applied results, so it is part of the stored format. */
  public static final int MAX_WAITER_COUNT = 50_000;

  /** From this format version on, an order names its branches, and a commit is verified. */
  private static final int BRANCH_IDS_FORMAT_VERSION = 3;

  /** No transaction has more branches. Ignoring the end of one only leaves its barrier. */
  private static final int MAX_ENDED_BRANCH_COUNT =
      Limits.MAX_BRANCH_COUNT + Limits.MAX_COVERED_BRANCH_COUNT;

  /** The rest of a longer backlog has no {@link GrantHistory}, which saves memory. */
  private static final int MAX_PENDING_HISTORY_COUNT = 4_096;

  private static final Answer GRANTED = new Answer(Status.OK);

  private final ResourceName name;
  private final long id;
  private final EntryClock clock;
  private final LockTable locks = new LockTable();
  private final WaitQueues queues = locks.getQueues();

  /** An open participation is in one of these two. */
  private final CompactParticipations compact = locks.getCompactParticipations();

  private final Long2ObjectOpenHashMap<Open> open = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<Pending> pending = new Long2ObjectOpenHashMap<>();
  private final LongSortedSet parkedIds = new LongRBTreeSet();
  private final UndoHistory undoHistory = new UndoHistory();
  private final MultiBranchHistory multiBranchHistory = new MultiBranchHistory();
  private final GrantHistory grantHistory = new GrantHistory();
  private final LongQueue verificationQueue;
  private final LongQueue cleanupQueue;
  private final LongQueue barrierCleanupQueue;

  /** Keys whose queue may be able to advance. Empty between commands. */
  private final LongArrayFIFOQueue changedKeys = new LongArrayFIFOQueue();

  private ResourceObserver observer = ResourceObserver.NONE;
  private DatabaseBinding binding = DatabaseBinding.getDefaultInstance();
  private DeclarationSet declarations = DeclarationSet.getDefaultInstance();
  private long nextWaiterId;
  private @Nullable Long lastLossMs;
  private long pendingBranchCount;
  private long conflictCharacterCount;

  public Resource(
      ResourceName name,
      EntryClock clock,
      long nextWaiterId,
      long verificationPosition,
      long cleanupPosition,
      long barrierCleanupPosition) {
    this.name = name;
    this.id = name.computeId();
    this.clock = clock;
    this.nextWaiterId = nextWaiterId;
    this.verificationQueue = new LongQueue(verificationPosition);
    this.cleanupQueue = new LongQueue(cleanupPosition);
    this.barrierCleanupQueue = new LongQueue(barrierCleanupPosition);
  }

  public void setObserver(ResourceObserver observer) {
    this.observer = observer;
    locks.unindexCompactMarks();
  }

  /**
   * Adds all participations that were read from a snapshot, with their locks. They are in the order
   * of a hash table, in which filling another one takes quadratic time unless they are shuffled.
   */
  public void restoreParticipations(List<Participation> participations) {
    List<Participation> shuffled = new ArrayList<>(participations);
    Collections.shuffle(shuffled, new SplittableRandom(id));
    shuffled.forEach(this::restoreParticipation);
  }

  private void restoreParticipation(Participation participation) {
    long transactionId = participation.transactionId();
    locks.lock(transactionId, participation.writeKeys());
    locks.reserve(transactionId, participation.reservationKeys());
    locks.addMarks(transactionId, participation.marks());
    Arrays.stream(participation.amounts()).forEach(locks.getEscrow()::addAmount);
    switch (participation) {
      case Open restored -> {
        open.put(transactionId, restored);
        multiBranchHistory.restoreParticipation(restored);
      }
      case Pending restored -> putPending(restored);
    }
  }

  /** Adds a waiter that was read from a snapshot, after those that arrived before it. */
  public void restore(Waiter waiter) {
    locks.addWaiter(waiter);
  }

  /** Registers the branch, and grants, queues or refuses {@code request}. */
  public AcquireOutcome acquire(Acquire request) {
    long transactionId = request.transactionId();
    if (!pending.isEmpty() && pending.containsKey(transactionId)) {
      return new Answer(Status.TRANSACTION_CLOSED);
    }
    if (tryGrantCompactly(request)) {
      return GRANTED;
    }
    Open holder = findOpenForUpdate(transactionId);
    if (holder == null) {
      holder = Open.register(transactionId, request.branchId());
    } else if (holder.writeKeys().length + holder.reservationKeys().length
        >= Limits.MAX_KEY_COUNT) {
      return new Answer(Status.LIMIT_EXCEEDED);
    }
    if (locks.isGrantable(request, WaitQueues.LAST_POSITION)) {
      grant(holder, request);
      grantWaitersOf(transactionId);
      advanceQueues();
      return GRANTED;
    }
    open.put(transactionId, holder);
    if (!request.mayWait() || queues.getWaiterCount() >= MAX_WAITER_COUNT) {
      return new Answer(request.mayWait() ? Status.LOCK_QUEUE_FULL : Status.LOCK_CONFLICT);
    }
    Waiter waiter = new Waiter(nextWaiterId++, request);
    locks.addWaiter(waiter);
    if (request.priority() > 0) {
      // It may have passed the only waiters that blocked it.
      markChanged(request);
      advanceQueues();
    }
    return queues.find(waiter.id()) == null ? GRANTED : waiter;
  }

  /** Returns the waiter or the grant of an earlier copy of {@code request}, or null. */
  public @Nullable AcquireOutcome findEarlierOutcome(Acquire request) {
    if (request.mayWait() && queues.findEqualWaiter(request) instanceof Waiter waiter) {
      return waiter;
    }
    int slot = compact.findSlot(request.transactionId());
    boolean isBranchGranted =
        slot != NO_SLOT
            ? compact.hasBranch(slot, request.branchId())
            : !open.isEmpty()
                && open.get(request.transactionId()) instanceof Open holder
                && LongArraySets.contains(holder.grantedBranchIds(), request.branchId());
    return isBranchGranted && locks.holdsAllKeys(request, slot) ? GRANTED : null;
  }

  /**
   * Follows an earlier outcome that is a grant. The keys may be held through another branch (V11).
   */
  public void recordRepeatedGrant(Acquire request) {
    if (find(request.transactionId()) instanceof Open holder
        && holder.hasOtherGrantedBranch(request.branchId())) {
      recordLaterGrant(request, LongArraySets.EMPTY, LongArraySets.EMPTY);
    }
  }

  /** Estimates by how much a grant of {@code request} raises {@link #estimateSizeBytes}. */
  public static long estimateGrantBytes(Acquire request) {
    return HeapSizes.OPEN_PARTICIPATION
        + HeapSizes.HELD_KEY
            * (request.writeKeys().length
                + request.reservationKeys().length
                + request.marks().length)
        + (HeapSizes.ESCROW_COUNTER + HeapSizes.HELD_AMOUNT) * request.amounts().size();
  }

  public void cancelWait(long waiterId) {
    if (queues.find(waiterId) instanceof Waiter waiter) {
      endWait(waiter, WaitResult.CANCELLED);
      advanceQueues();
    }
  }

  /** Does nothing unless the waiter is queued with a lower {@code priority}. */
  public void raisePriority(long waiterId, int priority) {
    if (queues.find(waiterId) instanceof Waiter waiter && waiter.request().priority() < priority) {
      Waiter raised = new Waiter(waiterId, waiter.request().withPriority(priority));
      locks.replaceWaiter(waiter, raised);
      observer.onPriorityRaised(this, raised);
      // It may have passed the only waiters that blocked it.
      markChanged(raised.request());
      advanceQueues();
    }
  }

  /** Applies the outcome. Locks stay held while the rows still have to change (R4). */
  public void resolve(Resolve outcome, int formatVersion) {
    if (formatVersion < FormatVersions.V4 || !tryCommitCompactly(outcome)) {
      resolveOpen(outcome, formatVersion);
    }
    multiBranchHistory.removeTransaction(outcome.transactionId());
  }

  private void resolveOpen(Resolve outcome, int formatVersion) {
    Open closed = close(outcome.transactionId());
    if (closed == null) {
      return;
    }
    // A branch that was never granted anything wrote nothing, and needs no undo or barrier (R3).
    long[] granted = closed.grantedBranchIds();
    long[] preparedIds = LongArraySets.intersect(outcome.preparedBranchIds(), granted);
    if (preparedIds.length > 0 && formatVersion >= FormatVersions.V4) {
      // A prepared branch never registers again, so this is no repeated outcome, and the covered
      // branches count too (M5).
      preparedIds = outcome.preparedBranchIds();
    }
    if (outcome.isCommitted() && preparedIds.length > 1) {
      multiBranchHistory.recordCommit(closed, preparedIds, clock.getIndex());
    }
    long[] unvotedIds = LongArraySets.intersect(outcome.unvotedBranchIds(), granted);
    boolean namesBranches = formatVersion >= BRANCH_IDS_FORMAT_VERSION;
    if (preparedIds.length == 0 && unvotedIds.length == 0) {
      release(closed);
    } else if (outcome.isCommitted() && !outcome.hasDeferredWork()) {
      if (namesBranches) {
        verificationQueue.add(closed.transactionId());
        verificationQueue.add(preparedIds.length);
      } else {
        cleanupQueue.add(closed.transactionId());
      }
      release(closed);
    } else {
      boolean keepsGrants = pending.size() < MAX_PENDING_HISTORY_COUNT;
      putPending(
          closed.toPending(
              keepsGrants,
              outcome.isCommitted(),
              preparedIds.length,
              namesBranches ? preparedIds : LongArraySets.EMPTY,
              unvotedIds));
      if (!keepsGrants) {
        grantHistory.removeHolder(closed);
      }
      observer.onOrderPending(this, closed.transactionId());
    }
    advanceQueues();
  }

  /**
   * Frees an open participation that has no member. It gets no undo, because it may be a duplicate
   * of one that committed (R5).
   */
  public void discard(long transactionId) {
    if (close(transactionId) instanceof Open closed) {
      multiBranchHistory.removeTransaction(transactionId);
      release(closed);
      advanceQueues();
    }
  }

  /** Schedules the deletion of the branch's barrier, after any undo that can write it (R3). */
  public void endBranch(long transactionId, long branchId, int formatVersion) {
    int maxCount = formatVersion >= FormatVersions.V5 ? MAX_ENDED_BRANCH_COUNT : Integer.MAX_VALUE;
    switch (findOpenForUpdate(transactionId) instanceof Open holder
        ? holder
        : find(transactionId)) {
      case Participation holder when holder.endedBranchIds().length >= maxCount -> {}
      case Open holder -> open.put(transactionId, holder.withEndedBranch(branchId));
      case Pending holder -> putPending(holder.withEndedBranch(branchId));
      case null -> addBarrierCleanup(transactionId, branchId);
    }
  }

  public void completePhaseTwo(PhaseTwoDone result) {
    for (int index = 0; index < result.getSettledTransactionIdsCount(); index++) {
      if (pending.remove(result.getSettledTransactionIds(index)) instanceof Pending settled) {
        parkedIds.remove(settled.transactionId());
        addPendingSizes(settled, -1);
        release(settled);
      }
    }
    for (Conflict conflict : result.getConflictsList()) {
      if (pending.get(conflict.getTransactionId()) instanceof Pending conflicting) {
        putPending(conflicting.toParked(conflict.getDescription(), conflict.getFingerprint()));
      }
    }
    applyProgress(cleanupQueue, result.getCleanup());
    completeVerifications(result.getVerification());
    if (result.getMissingRecordCount() > 0) {
      lastLossMs = clock.getTimeMs();
    }
    applyProgress(barrierCleanupQueue, result.getBarrierCleanup());
    advanceQueues();
    observer.onPhaseTwoDone(this, result);
  }

  /** Lets a parked order be delivered again in {@code mode}. Returns false if none is parked. */
  public boolean resumeParked(long transactionId, UndoOrder.Mode mode) {
    boolean wasParked = parkedIds.remove(transactionId);
    if (wasParked) {
      putPending(requireNonNull(pending.get(transactionId)).toResumed(mode));
      observer.onOrderPending(this, transactionId);
    }
    return wasParked;
  }

  public ResourceName getName() {
    return name;
  }

  public long getId() {
    return id;
  }

  public DeclarationSet getDeclarations() {
    return declarations;
  }

  public void restoreDeclarations(DeclarationSet restored) {
    declarations = restored;
  }

  /** Returns whether no branch of other declarations than {@code content} can hold a lock (D1). */
  public boolean canDeclare(String content) {
    return (getOpenCount() == 0 && pending.isEmpty())
        || (declarations.getVersion() != 0 && declarations.getContent().equals(content));
  }

  /** Ignores {@code change} if another change or a branch has preceded it in the log. */
  public void changeDeclarations(DeclarationChange change, int epoch) {
    if (change.getExpectedVersion() == declarations.getVersion()
        && canDeclare(change.getContent())) {
      declarations =
          DeclarationSet.newBuilder()
              .setVersion(ResourceEpochs.addEpoch(epoch, clock.getIndex()))
              .setPreviousVersion(declarations.getVersion())
              .setContent(change.getContent())
              .build();
      observer.onDeclarationsChanged(this);
    }
  }

  public DatabaseBinding getBinding() {
    return binding;
  }

  public void setBinding(DatabaseBinding binding) {
    this.binding = binding;
  }

  /** Returns the group time of the latest report of a lost record, if any. */
  public @Nullable Long getLastLossMs() {
    return lastLossMs;
  }

  public void setLastLossMs(long timeMs) {
    lastLossMs = timeMs;
  }

  public LockTable getLocks() {
    return locks;
  }

  public UndoHistory getUndoHistory() {
    return undoHistory;
  }

  public MultiBranchHistory getMultiBranchHistory() {
    return multiBranchHistory;
  }

  /**
   * Returns the keys of a transaction that are known to be granted after the entry {@code index}.
   */
  public LongList listKeysGrantedAfter(Participation holder, KeyMode mode, long index) {
    return grantHistory.listKeysGrantedAfter(holder, mode, index);
  }

  /**
   * Returns the recent undos of the keys that may have been granted by the entry {@code
   * grantIndex}. It has no confirms, and the floor of {@link #getUndoHistory} applies too.
   */
  public UndoHistory findUndosOfEarlierGrants(long grantIndex) {
    return grantHistory.findUndosOfEarlierGrants(grantIndex);
  }

  /** Returns the size of the undos behind {@link #findUndosOfEarlierGrants}. */
  public long getRecentUndoBytes() {
    return grantHistory.getRecentUndoBytes();
  }

  /** Evicts at least half of {@link #getRecentUndoBytes}, and returns the freed size. */
  public long evictOlderRecentUndos() {
    long sizeBytes = getRecentUndoBytes();
    grantHistory.limitRecentUndos(sizeBytes / 2);
    return sizeBytes - getRecentUndoBytes();
  }

  public long getNextWaiterId() {
    return nextWaiterId;
  }

  public @Nullable Participation find(long transactionId) {
    int slot = compact.findSlot(transactionId);
    if (slot != NO_SLOT) {
      return compact.convertToOpen(transactionId, slot);
    }
    Open holder = open.isEmpty() ? null : open.get(transactionId);
    return holder != null || pending.isEmpty() ? holder : pending.get(transactionId);
  }

  /** Returns the group time of an open participation's first grant, or 0. */
  public long findFirstGrantMs(long transactionId) {
    int slot = compact.findSlot(transactionId);
    if (slot != NO_SLOT) {
      return compact.getFirstGrantMs(slot);
    }
    return open.get(transactionId) instanceof Open holder ? holder.firstGrantMs() : 0;
  }

  /** Returns whether the transaction may get no more marks or amounts. A compact one always may. */
  public boolean hasMaxMarkCount(long transactionId) {
    return compact.findSlot(transactionId) == NO_SLOT
        && find(transactionId) instanceof Participation holder
        && holder.marks().length + holder.amounts().length >= Limits.MAX_MARK_COUNT;
  }

  /**
   * Captures the open and the pending participations, which any thread can then list in no
   * particular order.
   */
  public Supplier<List<Object[]>> captureParticipations() {
    // Untyped arrays are filled without a type check, which would read millions of objects.
    Object[] openHolders = open.values().toArray();
    Supplier<Object[]> compactHolders = compact.captureParticipations();
    Object[] pendingHolders = pending.values().toArray();
    int openCount = getOpenCount();
    return () -> {
      Object[] allOpenHolders = Arrays.copyOf(openHolders, openCount);
      Object[] converted = compactHolders.get();
      System.arraycopy(converted, 0, allOpenHolders, openHolders.length, converted.length);
      return List.of(allOpenHolders, pendingHolders);
    };
  }

  public long[] copyOpenIds() {
    return LongArraySets.join(compact.copyTransactionIds(), open.keySet().toLongArray());
  }

  /** Returns the first, the granted and the queued branches of an open participation. */
  public long[] listOpenBranchIds(long transactionId) {
    Open holder = (Open) requireNonNull(find(transactionId));
    long[] branchIds = LongArraySets.add(holder.grantedBranchIds(), holder.firstBranchId());
    for (Waiter waiter : queues.copyWaitersOf(transactionId)) {
      branchIds = LongArraySets.add(branchIds, waiter.request().branchId());
    }
    return branchIds;
  }

  public long[] copyPendingIds() {
    return pending.keySet().toLongArray();
  }

  public LongSortedSet getParkedIds() {
    return LongSortedSets.unmodifiable(parkedIds);
  }

  /**
   * Returns the committed transactions whose undo records are still to be counted, as pairs of a
   * transaction id and the expected count. They enter the cleanup queue after that.
   */
  public LongQueue getVerificationQueue() {
    return verificationQueue;
  }

  /** Returns the committed transactions whose undo records are still to be deleted. */
  public LongQueue getCleanupQueue() {
    return cleanupQueue;
  }

  /** Returns the transactions in the verification queue and the cleanup queue. */
  public LongStream streamQueuedCommitIds() {
    return LongStream.concat(verificationQueue.streamElements(2), cleanupQueue.streamElements(1));
  }

  /** Returns the barriers to delete, as pairs of a transaction id and a branch id. */
  public LongQueue getBarrierCleanupQueue() {
    return barrierCleanupQueue;
  }

  /** Returns the total length of the parked orders' descriptions. */
  public long getConflictCharacterCount() {
    return conflictCharacterCount;
  }

  public int getOpenCount() {
    return compact.getCount() + open.size();
  }

  public int getPendingCount() {
    return pending.size();
  }

  /** Returns the number of phase-two orders that the database has not applied. */
  public long getBacklogCount() {
    return pending.size()
        + verificationQueue.getSize() / 2
        + cleanupQueue.getSize()
        + barrierCleanupQueue.getSize() / 2;
  }

  public long estimateSizeBytes() {
    return HeapSizes.RESOURCE
        + declarations.getContent().length()
        + HeapSizes.OPEN_PARTICIPATION * getOpenCount()
        + compact.estimateUnusedBytes()
        + locks.estimateHolderBytes()
        + queues.estimateSizeBytes()
        + grantHistory.estimateSizeBytes()
        + estimateOrderBytes();
  }

  /** Estimates the bounded part of the size that even a resource with little work can have. */
  public long estimateOverheadBytes() {
    return HeapSizes.RESOURCE
        + grantHistory.getRecentUndoBytes()
        + compact.estimateUnusedBytes()
        + declarations.getContent().length()
        + estimateUnusedQueueBytes();
  }

  private long estimateUnusedQueueBytes() {
    return verificationQueue.estimateUnusedBytes()
        + cleanupQueue.estimateUnusedBytes()
        + barrierCleanupQueue.estimateUnusedBytes();
  }

  /** Estimates the part of the size that only phase two can free, from the mean keys per holder. */
  public long estimateBacklogBytes() {
    return estimateOrderBytes()
        - estimateUnusedQueueBytes()
        + (pending.isEmpty()
            ? 0
            : locks.estimateHolderBytes() * pending.size() / (pending.size() + getOpenCount()));
  }

  private long estimateOrderBytes() {
    return HeapSizes.PENDING_PARTICIPATION * pending.size()
        + Character.BYTES * conflictCharacterCount
        + Long.BYTES * pendingBranchCount
        + verificationQueue.estimateSizeBytes()
        + cleanupQueue.estimateSizeBytes()
        + barrierCleanupQueue.estimateSizeBytes();
  }

  private void addPendingSizes(Pending participation, long sign) {
    pendingBranchCount += sign * participation.preparedBranchIds().length;
    conflictCharacterCount +=
        participation.conflict() == null ? 0 : sign * participation.conflict().length();
  }

  private void putPending(Pending participation) {
    if (pending.put(participation.transactionId(), participation) instanceof Pending replaced) {
      addPendingSizes(replaced, -1);
    }
    addPendingSizes(participation, 1);
    if (participation.conflict() != null) {
      parkedIds.add(participation.transactionId());
    }
  }

  /** Grants {@code request} if that leaves its participation compact. */
  private boolean tryGrantCompactly(Acquire request) {
    long transactionId = request.transactionId();
    int slot = compact.findSlot(transactionId);
    if (!compact.canAddGrant(slot, request)
        || (slot == NO_SLOT && !open.isEmpty() && open.containsKey(transactionId))
        || !locks.isGrantable(request, WaitQueues.LAST_POSITION)) {
      return false;
    }
    boolean hasOtherBranch = slot != NO_SLOT && compact.hasOtherBranch(slot, request.branchId());
    if (slot == NO_SLOT) {
      slot = compact.addSlot(transactionId, clock.getTimeMs());
    }
    long[] writeKeys = locks.lock(transactionId, request.writeKeys());
    long[] marks =
        compact.addGrant(slot, clock.getIndex(), request.branchId(), writeKeys, request.marks());
    locks.addCompactMarks(transactionId, marks);
    if (hasOtherBranch) {
      recordLaterGrant(request, writeKeys, marks);
    }
    observer.onKeysGranted(this, transactionId, writeKeys, LongArraySets.EMPTY, marks);
    return true;
  }

  /** Applies {@code outcome} if it only frees the locks of a compact participation. */
  private boolean tryCommitCompactly(Resolve outcome) {
    long transactionId = outcome.transactionId();
    int slot = compact.findSlot(transactionId);
    long[] preparedIds = outcome.preparedBranchIds();
    if (slot == NO_SLOT
        || !outcome.isCommitted()
        || outcome.hasDeferredWork()
        || preparedIds.length == 0
        || !compact.hasBranch(slot, preparedIds[0])
        || compact.isAnyKeyAwaited(slot, queues)
        || observer.observesCommit(this, transactionId)) {
      return false;
    }
    if (preparedIds.length > 1) {
      multiBranchHistory.recordCommit(
          compact.convertToOpen(transactionId, slot), preparedIds, clock.getIndex());
    }
    observer.onCommitOmitted(this, transactionId, compact.getFirstGrantMs(slot));
    verificationQueue.add(transactionId);
    verificationQueue.add(preparedIds.length);
    locks.releaseCompactSlot(transactionId, slot);
    return true;
  }

  /** Returns the open participation, and moves it to {@link #open} if it is compact. */
  private @Nullable Open findOpenForUpdate(long transactionId) {
    int slot = compact.findSlot(transactionId);
    if (slot == NO_SLOT) {
      return open.get(transactionId);
    }
    Open holder = locks.expandCompactSlot(transactionId, slot);
    grantHistory.addHolder(holder);
    open.put(transactionId, holder);
    return holder;
  }

  /** Removes an open participation and cancels its waiters. The caller disposes of its locks. */
  private @Nullable Open close(long transactionId) {
    Open holder = findOpenForUpdate(transactionId);
    if (queues.hasWaiterOf(transactionId)) {
      for (Waiter waiter : queues.copyWaitersOf(transactionId)) {
        endWait(waiter, WaitResult.TRANSACTION_CLOSED);
      }
    }
    observer.onParticipationClosed(this, transactionId);
    open.remove(transactionId);
    return holder;
  }

  private void release(Participation holder) {
    locks.release(holder);
    boolean isUndone = holder instanceof Pending settled && !settled.isCommitted();
    if (isUndone) {
      undoHistory.recordUndo(holder, clock.getIndex());
      grantHistory.recordUndo(holder, clock.getIndex());
    } else if (holder instanceof Pending) {
      undoHistory.recordConfirm(holder, clock.getIndex());
    }
    observer.onKeysReleased(this, holder, isUndone);
    grantHistory.removeHolder(holder);
    markChanged(holder.writeKeys());
    markChanged(holder.reservationKeys());
    for (long branchId : holder.endedBranchIds()) {
      addBarrierCleanup(holder.transactionId(), branchId);
    }
  }

  private void grant(Open holder, Acquire request) {
    long transactionId = request.transactionId();
    long[] writeKeys = locks.lock(transactionId, request.writeKeys());
    long[] reservationKeys = locks.reserve(transactionId, request.reservationKeys());
    long[] marks = locks.addMarks(transactionId, request.marks());
    if (holder.hasOtherGrantedBranch(request.branchId())) {
      recordLaterGrant(request, writeKeys, marks);
    }
    HeldAmount[] amounts =
        locks.getEscrow().grantAmounts(transactionId, request.amounts(), clock.getIndex());
    Grant lastGrant =
        writeKeys.length + reservationKeys.length + marks.length > 0
            ? grantHistory.recordGrant(holder, clock.getIndex())
            : holder.lastGrant();
    open.put(
        transactionId,
        holder.withGrant(
            request.branchId(), clock, lastGrant, writeKeys, reservationKeys, marks, amounts));
    observer.onKeysGranted(this, transactionId, writeKeys, reservationKeys, marks);
  }

  private void recordLaterGrant(Acquire request, long[] newWriteKeys, long[] newMarks) {
    multiBranchHistory.recordLaterGrant(request.transactionId(), request.writeKeys(), newWriteKeys);
    multiBranchHistory.recordLaterGrant(request.transactionId(), request.marks(), newMarks);
  }

  private void endWait(Waiter waiter, WaitResult result) {
    locks.removeWaiter(waiter);
    markChanged(waiter.request());
    observer.onWaitEnded(this, waiter, result);
  }

  private void markChanged(Acquire request) {
    markChanged(request.writeKeys());
    markChanged(request.reservationKeys());
  }

  private void markChanged(long[] keys) {
    if (!queues.isEmpty()) {
      for (long key : keys) {
        changedKeys.enqueue(key);
      }
    }
  }

  /** Grants every waiter that the changes allow, so one entry frees a lock and hands it on. */
  private void advanceQueues() {
    while (!changedKeys.isEmpty()) {
      long key = changedKeys.dequeueLong();
      grantWaitersOf(locks.getSoleReserver(key));
      if (locks.getCandidates().findGrantableForKey(key) instanceof Waiter waiter) {
        grantWaiter(waiter);
        grantWaitersOf(waiter.getTransactionId());
      }
    }
  }

  /** Lets a holder pass the queues of its keys, with a repeated request or an upgrade. */
  private void grantWaitersOf(long transactionId) {
    while (locks.getCandidates().findGrantableOfTransaction(transactionId)
        instanceof Waiter waiter) {
      grantWaiter(waiter);
    }
  }

  private void grantWaiter(Waiter waiter) {
    grant(requireNonNull(open.get(waiter.getTransactionId())), waiter.request());
    // This marks the waiter's keys, so the next in each queue is considered too.
    endWait(waiter, WaitResult.GRANTED);
  }

  private void addBarrierCleanup(long transactionId, long branchId) {
    barrierCleanupQueue.add(transactionId);
    barrierCleanupQueue.add(branchId);
  }

  private void completeVerifications(QueueProgress progress) {
    LongSet requeuedIds =
        progress.getRequeuedElementsCount() == 0 ? LongSets.EMPTY_SET : new LongOpenHashSet();
    for (int index = 0; index < progress.getRequeuedElementsCount(); index += 2) {
      requeuedIds.add(progress.getRequeuedElements(index));
    }
    long endPosition = Math.min(progress.getEndPosition(), verificationQueue.getEndPosition());
    for (long position = verificationQueue.getStartPosition();
        position < endPosition;
        position += 2) {
      long transactionId = verificationQueue.get(position);
      if (!requeuedIds.contains(transactionId)) {
        cleanupQueue.add(transactionId);
      }
    }
    applyProgress(verificationQueue, progress);
  }

  private static void applyProgress(LongQueue queue, QueueProgress progress) {
    queue.removeBefore(progress.getEndPosition());
    for (int index = 0; index < progress.getRequeuedElementsCount(); index++) {
      queue.add(progress.getRequeuedElements(index));
    }
  }
}
