package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.GroupRuntime;
import dev.quorate.coordinator.leader.lock.DependencyWaits.Dependency;
import dev.quorate.coordinator.leader.lock.DependencyWaits.HeldKey;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.resource.KeyMode;
import dev.quorate.coordinator.resource.LongArraySets;
import dev.quorate.coordinator.resource.MultiBranchHistory;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.coordinator.resource.UndoHistory;
import dev.quorate.coordinator.state.GroupState;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.MarkHashes;
import dev.quorate.protocol.ResourceEpochs;
import dev.quorate.protocol.wire.Read;
import dev.quorate.protocol.wire.ReadResult;
import dev.quorate.protocol.wire.Reply;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Validates the reads of one request against the applied state on its arrival (V5).
 *
 * <p>A write becomes visible only after its grant was applied and answered, so that state has every
 * write that the reads can have seen, provided that this node still led on arrival. The reply must
 * therefore follow a later log entry or quorum round. Nothing about reads is logged: a repeated
 * request is validated again from the same positions, and names the index of its first arrival.
 */
final class ReadValidation {
  /** The heap that a wait retains for each read or key, and for each dependency. */
  private static final long KEY_BYTES = 192;

  private static final long DEPENDENCY_BYTES = 768;

  private final GroupState group;
  private final AttachedResource resource;
  private final long transactionId;
  private final long branchId;
  private final long arrivalIndex;
  private final long firstArrivalIndex;
  private final List<ReadState> reads;

  /** The dependencies of a check's keys, which have no result of their own. */
  private final ReadState keyHolders = new ReadState(Read.getDefaultInstance());

  /** Built at most once for all reads, and only kept during the constructor. */
  private @Nullable UndoHistory undosOfEarlierGrants;

  private int keyCount;
  private int initialDependencyCount;
  private int dependencyCount;
  private boolean isAnyReadStale;
  private boolean isWaiting;
  private Runnable onDecided = () -> {};

  /**
   * {@code transactionId} is 0 outside a global transaction, and {@code firstArrivalIndex} unless
   * the request is repeated.
   */
  ReadValidation(
      GroupState group,
      AttachedResource resource,
      long transactionId,
      long branchId,
      long firstArrivalIndex,
      List<Read> reads) {
    this.arrivalIndex = group.getAppliedIndex();
    this.firstArrivalIndex = firstArrivalIndex;
    this.group = group;
    this.resource = resource;
    this.transactionId = transactionId;
    this.branchId = branchId;
    this.reads = new ArrayList<>(reads.size());
    for (Read read : reads) {
      this.reads.add(validateRead(resolveCheckpoint(read)));
    }
    undosOfEarlierGrants = null;
  }

  /** Makes a later wait cover the transactions that hold or reserve {@code key} now. */
  void addKeyHolders(long key) {
    keyCount++;
    keyHolders.addDependency(KeyMode.WRITE, key);
    keyHolders.addDependency(KeyMode.RESERVATION, key);
  }

  /** Makes a later wait cover up to {@code maxCount} holders of earlier amounts of {@code key}. */
  void addEarlierAmounts(long key, int maxCount) {
    for (long holderId :
        resource.state.getLocks().getEscrow().findEarlierHolders(transactionId, key, maxCount)) {
      keyHolders.addDependency(KeyMode.AMOUNT, holderId);
    }
  }

  long estimateWaitBytes() {
    return KEY_BYTES * keyCount + DEPENDENCY_BYTES * initialDependencyCount;
  }

  /** Returns the number of reads and dependencies that {@link #addBlockers} visits. */
  int countScanSteps() {
    return reads.size() + initialDependencyCount;
  }

  boolean hasDependencies() {
    return dependencyCount > 0;
  }

  boolean isAnyReadStale() {
    return isAnyReadStale;
  }

  boolean isValid() {
    return !hasDependencies() && !isAnyReadStale;
  }

  boolean isWaiting() {
    return isWaiting;
  }

  /**
   * Runs {@code action} when no dependency is left. No entry may have been applied since arrival.
   */
  void startWait(Runnable action) {
    onDecided = action;
    isWaiting = true;
    if (firstArrivalIndex != 0) {
      resource.dependencies.repeatedWaits.add(this);
      listDependencies().forEach(each -> each.firstArrivalIndex = firstArrivalIndex);
    }
    resource.dependencies.startWait(listDependencies(), estimateWaitBytes());
  }

  /** Tells the client what a repetition must name. A replaced leader's index could be too low. */
  void reportArrival(Request request, GroupRuntime runtime) {
    if (firstArrivalIndex == 0 && !reads.isEmpty()) {
      runtime.runLinearizableRead(
          () -> {
            if (isWaiting) {
              request.session().reportArrivalIndex(request.id(), arrivalIndex);
            }
          });
    }
  }

  /** Ends the wait of a repeated request, if every remaining holder followed its first arrival. */
  void skipLaterHolders() {
    LongSet holders = new LongArraySet(1);
    if (addEarlierHolders(holders, 1) && holders.isEmpty()) {
      for (ReadState read : reads) {
        if (read.undecidedCount > 0 && read.mayBeIntermediate()) {
          read.markStale();
        }
        read.undecidedCount = 0;
      }
      dependencyCount = 0;
      endWait();
      onDecided.run();
    }
  }

  private boolean addEarlierHolders(LongSet holders, int maxCount) {
    return listDependencies().stream()
        .allMatch(each -> resource.dependencies.addEarlierHolders(each, holders, maxCount));
  }

  /** Stops following the dependencies, if a wait is in progress. */
  void endWait() {
    if (isWaiting) {
      isWaiting = false;
      resource.dependencies.repeatedWaits.remove(this);
      resource.dependencies.endWait(listDependencies(), estimateWaitBytes());
    }
  }

  /** Adds awaited transactions to {@code blockers}, until it has {@code maxCount} elements. */
  void addBlockers(LongSet blockers, int maxCount) {
    if (isWaiting && firstArrivalIndex != 0) {
      addEarlierHolders(blockers, maxCount);
    } else if (isWaiting) {
      listDependencies()
          .forEach(each -> resource.dependencies.addHolders(each, blockers, maxCount));
    }
  }

  /** Returns a reply with the result of each read. */
  Reply.Builder buildReply() {
    Reply.Builder reply = Reply.newBuilder();
    if (!isValid()) {
      reads.forEach(read -> reply.addReadResults(read.getResult()));
    }
    return reply;
  }

  private List<Dependency> listDependencies() {
    List<Dependency> dependencies = new ArrayList<>(keyHolders.dependencies);
    reads.forEach(read -> dependencies.addAll(read.dependencies));
    return dependencies;
  }

  /** A replica that has a checkpoint has every undo that was released before its issue (V10). */
  private Read resolveCheckpoint(Read read) {
    return read.getCheckpoint() == 0
        ? removeEpoch(read)
        : read.toBuilder()
            .setPosition(resource.binder.computeLogIndex(read.getCheckpoint()))
            .build();
  }

  /** A position of another epoch is an index of another log, so its read is stale (G5). */
  private Read removeEpoch(Read read) {
    if (resource.epoch == 0) {
      return read;
    }
    boolean isCurrent = ResourceEpochs.getEpoch(read.getPosition()) == resource.epoch;
    return read.toBuilder()
        .setPosition(isCurrent ? ResourceEpochs.removeEpoch(read.getPosition()) : 0)
        .build();
  }

  private ReadState validateRead(Read read) {
    keyCount +=
        1
            + read.getLockKeysCount()
            + read.getRelatedLockKeysCount()
            + Math.ceilDiv(
                (read.getMarkPatternsCount() + read.getRelatedPatternsCount()) * Long.BYTES,
                (int) KEY_BYTES);
    long position = read.getPosition();
    ReadState state = new ReadState(read);
    UndoHistory history = resource.state.getUndoHistory();
    boolean isStale =
        position < Math.max(group.getSnapshotIndex(), history.getFloorIndex())
            || position < group.getRecoveryIndex()
            || position > group.getAppliedIndex();
    long[] keys = state.keys;
    for (long key : keys) {
      state.addDependency(KeyMode.WRITE, key);
    }
    for (int index = 0; index < read.getMarkPatternsCount(); index++) {
      long pattern = read.getMarkPatterns(index);
      for (long mark : resource.state.getLocks().expandPattern(pattern)) {
        state.addDependency(KeyMode.MARK, mark);
      }
    }
    if (read.getMarkPatternsCount() > 0) {
      state.addDependency(KeyMode.MARK, MarkHashes.UNDECLARED);
    }
    if (!isStale && isAnyKeyUndone(read, keys, history)) {
      // The read cannot have seen a write that was granted after its first arrival (V6).
      isStale =
          firstArrivalIndex == 0 || state.hasMissedConfirm() || mayEarlierGrantBeUndone(read, keys);
    }
    if (isStale || state.mayBeIntermediate()) {
      state.markStale();
    }
    return state;
  }

  private boolean mayEarlierGrantBeUndone(Read read, long[] keys) {
    if (undosOfEarlierGrants == null) {
      undosOfEarlierGrants = resource.state.findUndosOfEarlierGrants(firstArrivalIndex);
    }
    return read.getPosition() < undosOfEarlierGrants.getFloorIndex()
        || isAnyKeyUndone(read, keys, undosOfEarlierGrants);
  }

  private static boolean isAnyKeyUndone(Read read, long[] keys, UndoHistory history) {
    long position = read.getPosition();
    for (long key : keys) {
      if (history.isKeyUndoneAfter(key, position)) {
        return true;
      }
    }
    for (int index = 0; index < read.getMarkPatternsCount(); index++) {
      if (history.isPatternUndoneAfter(read.getMarkPatterns(index), position)) {
        return true;
      }
    }
    return read.getMarkPatternsCount() > 0
        && history.isKeyUndoneAfter(MarkHashes.UNDECLARED, position);
  }

  private final class ReadState implements DependencyWaits.Listener {
    private final List<Dependency> dependencies = new ArrayList<>();
    private final Read read;
    private final long[] keys;
    private int undecidedCount;
    private boolean isStale;

    ReadState(Read read) {
      this.read = read;
      keys =
          LongArraySets.copyElements(
              read.getLockKeysCount(), index -> KeyHashes.hash(read.getLockKeys(index)));
    }

    void addDependency(KeyMode mode, long key) {
      int holderCount = resource.state.getLocks().countOtherHolders(mode, key, transactionId);
      if (holderCount > 0) {
        dependencies.add(new Dependency(new HeldKey(mode, key), transactionId, this));
        initialDependencyCount++;
        undecidedCount++;
        dependencyCount++;
      }
    }

    /** A stale read is repeated anyway, so its remaining dependencies are not awaited. */
    void markStale() {
      isStale = true;
      isAnyReadStale = true;
      dependencyCount -= undecidedCount;
      undecidedCount = 0;
    }

    @Override
    public void onRowsChanged(boolean isUndone) {
      onHolderReleased(isUndone, /* isLastHolder= */ false);
    }

    @Override
    public void onDependencyEnded() {
      onHolderReleased(/* isUndone= */ false, /* isLastHolder= */ true);
    }

    private void onHolderReleased(boolean isUndone, boolean isLastHolder) {
      if (isStale || !isWaiting) {
        return;
      }
      if (isUndone
          ? !equals(keyHolders)
          : hasMissedConfirm() || (isLastHolder && undecidedCount == 1 && mayBeIntermediate())) {
        markStale();
      } else if (isLastHolder) {
        undecidedCount--;
        dependencyCount--;
      }
      if (!hasDependencies()) {
        endWait();
        onDecided.run();
      }
    }

    /** A result of false is final only once the read has no dependency left (V11). */
    boolean mayBeIntermediate() {
      if (!read.getRejectsIntermediateState()) {
        return false;
      }
      MultiBranchHistory history = resource.state.getMultiBranchHistory();
      return matchesSeveralBranches(history)
          && (read.getMaxGrantIndex() <= 0
              || matchesSeveralBranches(
                  history.excludeLaterWriters(read.getPosition(), read.getMaxGrantIndex())));
    }

    private boolean matchesSeveralBranches(MultiBranchHistory history) {
      long position = read.getPosition();
      int branchCount =
          history.hasCommitAfter(position)
              ? history.countMatchingBranches(
                  position,
                  keys,
                  LongArraySets.copyElements(read.getMarkPatternsCount(), read::getMarkPatterns))
              : 0;
      if (branchCount != 1) {
        return branchCount > 1;
      }
      return read.getIsContinuation()
          || read.getRelatedLockKeysCount() + read.getRelatedPatternsCount()
              > Limits.MAX_RELATED_KEY_COUNT
          || history.countMatchingBranches(
                  position,
                  LongArraySets.copyElements(
                      read.getRelatedLockKeysCount(),
                      index -> KeyHashes.hash(read.getRelatedLockKeys(index))),
                  LongArraySets.copyElements(
                      read.getRelatedPatternsCount(), read::getRelatedPatterns))
              > 0;
    }

    private boolean hasMissedConfirm() {
      UndoHistory history = resource.state.getUndoHistory();
      for (int index = 0; index < read.getMarkPatternsCount(); index++) {
        long pattern = read.getMarkPatterns(index);
        if (MarkHashes.isCounter(pattern)
            && history.isKeyUndoneAfter(pattern, read.getPosition())) {
          return true;
        }
      }
      return false;
    }

    ReadResult getResult() {
      if (!isStale) {
        return undecidedCount > 0 ? ReadResult.READ_UNDECIDED : ReadResult.READ_VALID;
      }
      return resource.state.find(transactionId) instanceof Participation.Open open
              && open.hasOtherGrantedBranch(branchId)
          ? ReadResult.READ_STALE_AFTER_OTHER_BRANCH
          : ReadResult.READ_STALE;
    }
  }
}
