package dev.quorate.coordinator.state;

import static dev.quorate.coordinator.state.CommandCallbacks.reportResult;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.command.BranchVote;
import dev.quorate.coordinator.command.Enlistment;
import dev.quorate.coordinator.command.MemberList;
import dev.quorate.coordinator.command.Resolve;
import dev.quorate.coordinator.command.WordReader;
import dev.quorate.coordinator.format.Branch;
import dev.quorate.coordinator.format.CancelWait;
import dev.quorate.coordinator.format.CommandBatch;
import dev.quorate.coordinator.format.ConflictResolution;
import dev.quorate.coordinator.format.DatabaseBinding;
import dev.quorate.coordinator.format.Decide;
import dev.quorate.coordinator.format.DeclarationChange;
import dev.quorate.coordinator.format.Delivery;
import dev.quorate.coordinator.format.HomeTerm;
import dev.quorate.coordinator.format.PhaseTwoDone;
import dev.quorate.coordinator.format.RaisePriority;
import dev.quorate.coordinator.format.ResourceLocation;
import dev.quorate.coordinator.home.EnlistmentResult;
import dev.quorate.coordinator.home.HomeObserver;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.home.TransactionTable;
import dev.quorate.coordinator.resource.AcquireOutcome;
import dev.quorate.coordinator.resource.Checkpoints;
import dev.quorate.coordinator.resource.EntryClock;
import dev.quorate.coordinator.resource.MultiBranchHistory;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.coordinator.resource.ResourceObserver;
import dev.quorate.coordinator.resource.UndoHistory;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.UndoOrder;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a group replicates, in both its roles. Leaders and followers apply the log
 * through the same code; a leader differs only in that it observes the events.
 */
public final class GroupState {
  /** From this format version on, a repeated acquire gets the waiter or grant of its first copy. */
  private static final int REPEATED_ACQUIRE_FORMAT_VERSION = 3;

  private static final int MAX_RETAINED_RESOLUTION_COUNT = 1_000;

  /** Forced recoveries are more milliseconds apart, and fewer elections fail in a row. */
  private static final int MIN_RECOVERY_TERM_STEP = 256;

  private static final int UNDONE_KEY_BYTES = 56;

  private final TransactionTable transactions;
  private final EntryPrefetcher prefetcher;
  private final ResourceLocations locations;
  private final Long2ObjectMap<Resource> resources = new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<Resource> preparedResources = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<ConflictResolution> conflictResolutions = new ArrayDeque<>();
  private final Int2ObjectMap<HomeTerm> homeTerms = new Int2ObjectLinkedOpenHashMap<>();
  private final TermHistory termHistory = new TermHistory();
  private final EntryClock clock = new EntryClock();
  private ResourceObserver resourceObserver = ResourceObserver.NONE;
  private DeliveryObserver deliveryObserver = DeliveryObserver.NONE;
  private int formatVersion = FormatVersions.V3;
  private long snapshotIndex;
  private long indexOffset;
  private long recoveryIndex;
  private long lastRetirementIndex;
  private int undoneKeyCount;
  private int multiBranchKeyCount;
  private long maxUndoneKeyCount = UndoHistory.MAX_UNDONE_KEY_COUNT;
  private long recentUndoBytes;
  private long maxRecentUndoBytes = Long.MAX_VALUE;

  /** Creates the state of a group before its first entry. */
  public GroupState(int groupId) {
    this(new TransactionTable(groupId, 0, 0, 1));
  }

  GroupState(TransactionTable transactions) {
    this.transactions = transactions;
    this.prefetcher = new EntryPrefetcher(this, transactions);
    locations = new ResourceLocations(this, transactions.getGroupId());
  }

  public void setObservers(
      HomeObserver home, ResourceObserver resource, DeliveryObserver delivery) {
    transactions.setObserver(home);
    resourceObserver = resource;
    resources.values().forEach(each -> each.setObserver(resource));
    deliveryObserver = delivery;
  }

  /** Applies the commands of the committed entry at {@code index}. */
  public void apply(
      long index, long term, long timeMs, CommandBatch commands, CommandCallbacks callbacks) {
    raiseFormatVersion("log entry", commands.getFormatVersion());
    long minIndex = computeMinIndex(term);
    if (index + indexOffset < minIndex) {
      if (formatVersion >= FormatVersions.V5) {
        resetCheckpointOffsets(index + indexOffset, minIndex);
      }
      setIndexJump(minIndex, minIndex - index);
    }
    if (clock.getIndex() == 0) {
      snapshotIndex = index + indexOffset - 1;
    }
    clock.startEntry(index + indexOffset, timeMs);
    if (timeMs - transactions.getTimeMs() >= TransactionTable.MIN_TIME_JUMP_MS) {
      shiftLossTimes(timeMs - transactions.getTimeMs());
    }
    transactions.advance(term, timeMs);
    if (commands.hasTermStart()) {
      termHistory.addTerm(commands.getTermStart());
      transactions.skipSequences(commands.getTermStart().getWallTimeMs());
    }
    transactions.startCommands(commands.getFormatVersion());
    for (int moveIndex = 0; moveIndex < commands.getResourceLocationsCount(); moveIndex++) {
      locations.applyCommand(commands.getResourceLocations(moveIndex));
    }
    for (int idIndex = 0; idIndex < commands.getRetiredResourceIdsCount(); idIndex++) {
      long resourceId = commands.getRetiredResourceIds(idIndex);
      if (removeResource(resourceId) != null && commands.getFormatVersion() >= FormatVersions.V5) {
        locations.recordRetirement(resourceId);
      }
    }
    for (int nameIndex = 0; nameIndex < commands.getRegisteredResourceNamesCount(); nameIndex++) {
      String name = commands.getRegisteredResourceNames(nameIndex);
      Resource resource = prepareResource(new ResourceName(name));
      preparedResources.remove(resource.getId());
      addResource(resource);
    }
    for (WordReader lists = new WordReader(commands.getMemberLists()); lists.hasNext(); ) {
      MemberList list = MemberList.readFrom(lists);
      transactions.addMembers(list.transactionId(), list.members(), list.isComplete());
    }
    applyDeliveries(commands);
    applyHomeCommands(commands, callbacks);
    applyResourceCommands(commands, callbacks);
    for (int callbackIndex = 0; callbackIndex < callbacks.completions().size(); callbackIndex++) {
      callbacks.completions().get(callbackIndex).run();
    }
  }

  /**
   * Returns whether an acquire in an entry of {@code entryFormatVersion} enlists its branch (M3).
   */
  public boolean enlistsLocally(long transactionId, int entryFormatVersion) {
    return entryFormatVersion >= FormatVersions.V4
        && TransactionIds.getGroupId(transactionId) == transactions.getGroupId();
  }

  /** Estimates the heap that this state and its leader use, with sparsely filled hash tables. */
  public long estimateSizeBytes() {
    long sizeBytes =
        transactions.estimateSizeBytes()
            + (long) UNDONE_KEY_BYTES * (undoneKeyCount + multiBranchKeyCount);
    for (Resource resource : resources.values()) {
      sizeBytes += resource.estimateSizeBytes();
    }
    return sizeBytes;
  }

  /**
   * Limits the undone keys, the recent undos and the {@link MultiBranchHistory} of all resources to
   * {@code maxBytes} each.
   */
  public void limitUndoHistories(long maxBytes) {
    maxRecentUndoBytes = maxBytes;
    maxUndoneKeyCount = Math.min(UndoHistory.MAX_UNDONE_KEY_COUNT, maxBytes / UNDONE_KEY_BYTES);
  }

  /** Returns by how much the histories of {@link #limitUndoHistories} can still grow. */
  public long computeUnusedHistoryBytes() {
    if (resources.isEmpty()) {
      return 0;
    }
    long recentUndoLimitBytes =
        Math.min(maxRecentUndoBytes, resources.size() * Resource.MAX_RECENT_UNDO_BYTES);
    return Math.max(0, recentUndoLimitBytes - recentUndoBytes)
        + UNDONE_KEY_BYTES
            * Math.max(0, 2 * maxUndoneKeyCount - undoneKeyCount - multiBranchKeyCount);
  }

  /** Returns what this state adds to Raft's indexes, which a forced recovery lowers. */
  public long getIndexOffset() {
    return indexOffset;
  }

  /** Returns the first index after the last forced recovery, or 0. It exceeds every lost index. */
  public long getRecoveryIndex() {
    return recoveryIndex;
  }

  /**
   * Returns the highest format version of an applied entry, and at least 3. Later entries and
   * snapshots have this version, and clients that do not support it are refused. Other groups may
   * still be at the previous one.
   */
  public int getFormatVersion() {
    return formatVersion;
  }

  public TermHistory getTermHistory() {
    return termHistory;
  }

  public long getAppliedIndex() {
    return clock.getIndex();
  }

  /** Returns the index of the last entry that this replica knows only from a snapshot, or 0. */
  public long getSnapshotIndex() {
    return snapshotIndex;
  }

  public TransactionTable getTransactions() {
    return transactions;
  }

  public ResourceLocations getLocations() {
    return locations;
  }

  public @Nullable Resource findResource(long resourceId) {
    return resources.get(resourceId);
  }

  /**
   * Returns the empty resource that registering {@code name} will add to the state, so that a
   * leader can refer to it before that entry is applied.
   */
  public Resource prepareResource(ResourceName name) {
    Resource resource =
        preparedResources.computeIfAbsent(
            name.computeId(), _ -> new Resource(name, clock, 0, 0, 0, 0));
    locations.inheritCheckpointOffset(resource);
    // A retired resource of this name took its undo history with it.
    resource.getUndoHistory().raiseFloor(lastRetirementIndex);
    return resource;
  }

  /** Returns a live view, in the order of registration. */
  public Collection<Resource> getResources() {
    return Collections.unmodifiableCollection(resources.values());
  }

  /** Returns the operators' most recent choices, oldest first. */
  public List<ConflictResolution> copyConflictResolutions() {
    return List.copyOf(conflictResolutions);
  }

  /** Returns the highest term in which the group {@code groupId} has scanned this one, or 0. */
  private long getHomeTerm(int groupId) {
    return homeTerms.getOrDefault(groupId, HomeTerm.getDefaultInstance()).getTerm();
  }

  List<HomeTerm> copyHomeTerms() {
    return List.copyOf(homeTerms.values());
  }

  void raiseHomeTerm(HomeTerm homeTerm) {
    if (homeTerm.getTerm() > getHomeTerm(homeTerm.getGroupId())) {
      homeTerms.put(homeTerm.getGroupId(), homeTerm);
    }
  }

  void raiseFormatVersion(String subject, int version) {
    if (Integer.compareUnsigned(version, FormatVersions.LATEST) > 0) {
      throw new IllegalStateException(
          "The %s has format version %s, and this release reads up to version %d; upgrade this node"
              .formatted(subject, Integer.toUnsignedString(version), FormatVersions.LATEST));
    }
    formatVersion = Math.max(formatVersion, version);
  }

  void setIndexJump(long newRecoveryIndex, long newIndexOffset) {
    recoveryIndex = newRecoveryIndex;
    indexOffset = newIndexOffset;
  }

  /**
   * A forced recovery's term is a time in milliseconds, and this allows 32 entries for each. An
   * election must cause no jump, which would hide a restored log from the check of checkpoints.
   */
  private long computeMinIndex(long term) {
    boolean isRecovery =
        term >= TransactionTable.MIN_RECOVERY_TERM
            && term - transactions.getTerm() >= MIN_RECOVERY_TERM_STEP;
    return isRecovery ? Checkpoints.computeClockIndex(term) : 0;
  }

  /**
   * The checkpoints of a recovery's {@code newIndex} follow those of all groups, so an offset from
   * an earlier move would only bring them closer to an overflow, or below those of a lost owner.
   */
  private void resetCheckpointOffsets(long oldIndex, long newIndex) {
    LongPredicate isObsolete =
        offset ->
            Checkpoints.computeFirstCheckpoint(oldIndex, offset)
                < Checkpoints.computeFirstCheckpoint(newIndex, 0);
    for (Resource resource : resources.values()) {
      long offset = resource.getBinding().getCheckpointOffset();
      if (offset != 0 && isObsolete.test(offset)) {
        resource.setBinding(resource.getBinding().toBuilder().clearCheckpointOffset().build());
      }
    }
    for (ResourceLocation location : locations.copyLocations()) {
      if (isObsolete.test(location.getCheckpointOffset())) {
        locations.putLocation(location.toBuilder().clearCheckpointOffset().build());
      }
    }
  }

  EntryClock getClock() {
    return clock;
  }

  void addResource(Resource resource) {
    resource.setObserver(resourceObserver);
    resources.putIfAbsent(resource.getId(), resource);
  }

  void addConflictResolution(ConflictResolution resolution) {
    conflictResolutions.add(resolution);
    if (conflictResolutions.size() > MAX_RETAINED_RESOLUTION_COUNT) {
      conflictResolutions.remove();
    }
  }

  private void shiftLossTimes(long jumpMs) {
    for (Resource resource : resources.values()) {
      if (resource.getLastLossMs() instanceof Long lossMs) {
        resource.setLastLossMs(lossMs + jumpMs);
      }
    }
  }

  private void applyDeliveries(CommandBatch commands) {
    List<Resolve> outcomes = new ArrayList<>();
    int[] outcomeEnds = new int[commands.getDeliveriesCount()];
    for (int index = 0; index < outcomeEnds.length; index++) {
      WordReader resolves = new WordReader(commands.getDeliveries(index).getResolves());
      while (resolves.hasNext()) {
        outcomes.add(Resolve.readFrom(resolves));
      }
      outcomeEnds[index] = outcomes.size();
    }
    prefetcher.prefetchTransactions(commands);
    prefetcher.prefetchParticipations(commands, outcomes);
    int outcomeIndex = 0;
    for (int index = 0; index < outcomeEnds.length; index++) {
      Delivery delivery = commands.getDeliveries(index);
      applyMemberCommands(delivery);
      for (int resolveIndex = 0; outcomeIndex < outcomeEnds[index]; resolveIndex++) {
        Resolve outcome = outcomes.get(outcomeIndex++);
        if (locations.hasLeft(outcome.resourceId())) {
          deliveryObserver.onResolveRedirected(
              resolveIndex, locations.getRedirectGroupId(outcome.resourceId()));
        } else {
          applyOutcome(outcome, commands.getFormatVersion());
          if (recoveryIndex > 0) {
            deliveryObserver.onResolveAppliedAfterRecovery(resolveIndex, outcome.resourceId());
          }
        }
      }
      deliveryObserver.onDeliveryApplied(delivery);
    }
  }

  private void applyMemberCommands(Delivery delivery) {
    WordReader enlistments = new WordReader(delivery.getEnlistments());
    for (int index = 0; enlistments.hasNext(); index++) {
      Enlistment enlistment = Enlistment.readFrom(enlistments);
      EnlistmentResult result =
          transactions.enlistBranch(
              enlistment.transactionId(),
              delivery.getSourceGroupId(),
              enlistment.resourceId(),
              enlistment.branchId());
      if (result != EnlistmentResult.ACCEPTED) {
        deliveryObserver.onEnlistmentNotAccepted(index, result);
      }
    }
    WordReader votes = new WordReader(delivery.getVotes());
    for (int index = 0; votes.hasNext(); index++) {
      BranchVote vote = BranchVote.readFrom(votes);
      if (transactions.vote(
          vote.transactionId(), vote.branchId(), vote.vote(), vote.resourceId())) {
        deliveryObserver.onLateVote(index);
      }
    }
  }

  private void applyOutcome(Resolve outcome, int entryFormatVersion) {
    // An enlistment precedes the commit of its entry, which may be lost with the registration.
    if (findResource(outcome.resourceId()) instanceof Resource resource) {
      multiBranchKeyCount -= resource.getMultiBranchHistory().getKeyCount();
      resource.resolve(outcome, entryFormatVersion);
      multiBranchKeyCount += resource.getMultiBranchHistory().getKeyCount();
      while (multiBranchKeyCount > maxUndoneKeyCount) {
        multiBranchKeyCount -=
            resources.values().stream()
                .map(Resource::getMultiBranchHistory)
                .max(comparingInt(MultiBranchHistory::getKeyCount))
                .orElseThrow()
                .evictOlderHalf();
      }
    }
  }

  /** The entry that commits a transaction also frees its locks in the home group (M3). */
  private void resolveLocalMembers(Transaction committed, int entryFormatVersion) {
    for (int index = 0; index < committed.getMemberCount(); index++) {
      if (committed.getMemberGroupId(index) == transactions.getGroupId()
          && committed.isFirstInResource(index)) {
        applyOutcome(Resolve.createOutcome(committed, index), entryFormatVersion);
      }
    }
  }

  private void applyHomeCommands(CommandBatch commands, CommandCallbacks callbacks) {
    for (int index = 0; index < commands.getBeginTimeoutsMsCount(); index++) {
      boolean hasToken = index < commands.getBeginInitiatorTokensCount();
      Transaction transaction =
          transactions.begin(
              commands.getBeginTimeoutsMs(index),
              hasToken ? commands.getBeginInitiatorTokens(index) : 0,
              commands.getAllowsUnloggedMembers());
      reportResult(callbacks.begins(), index, transaction);
    }
    long firstSequence = transactions.getNextSequence() - commands.getBeginTimeoutsMsCount();
    for (int offset = 0; offset < commands.getBeginBusinessKeysCount(); offset += 3) {
      transactions
          .getBusinessKeys()
          .addKey(
              commands.getBeginBusinessKeys(offset + 1),
              commands.getBeginBusinessKeys(offset + 2),
              firstSequence + commands.getBeginBusinessKeys(offset));
    }
    for (int index = 0; index < commands.getDecidesCount(); index++) {
      Decide decide = commands.getDecides(index);
      for (int offset = 0; offset < decide.getCoveredBranchesCount(); offset += 2) {
        transactions.addCoveredBranch(
            decide.getTransactionId(),
            decide.getCoveredBranches(offset),
            decide.getCoveredBranches(offset + 1));
      }
      if (decide.hasReceiptedBranchCount()) {
        transactions.recordReceipts(
            decide.getTransactionId(),
            decide.getReceiptedBranchCount(),
            decide.getImpliedIdSum(),
            decide.getListsExecutions() ? decide.getReceiptedExecutionKeysList() : null);
      }
      Status outcome =
          transactions.decide(
              decide.getTransactionId(),
              decide.hasRollbackCause()
                  ? requireNonNull(RollbackCause.forNumber(decide.getRollbackCause()))
                  : null);
      reportResult(callbacks.decides(), index, outcome);
    }
    for (int index = 0; index < commands.getSavedCommitTransactionIdsCount(); index++) {
      if (transactions.finishCommit(commands.getSavedCommitTransactionIds(index))
              instanceof Transaction committed
          && commands.getFormatVersion() >= FormatVersions.V4) {
        resolveLocalMembers(committed, commands.getFormatVersion());
      }
    }
    for (int index = 0; index < commands.getExpiredTransactionIdsCount(); index++) {
      transactions.enforceDeadline(commands.getExpiredTransactionIds(index));
    }
    for (int index = 0; index < commands.getForgottenTransactionIdsCount(); index++) {
      transactions.forget(commands.getForgottenTransactionIds(index));
    }
    for (int index = 0; index < commands.getAcknowledgedTransactionIdsCount(); index++) {
      transactions.acknowledgeOutcome(commands.getAcknowledgedTransactionIds(index));
    }
    if (commands.hasOutcomeRetentionMs()) {
      transactions.dropOutcomes(commands.getOutcomeRetentionMs());
    }
  }

  private void applyResourceCommands(CommandBatch commands, CommandCallbacks callbacks) {
    for (int index = 0; index < commands.getHomeTermsCount(); index++) {
      raiseHomeTerm(commands.getHomeTerms(index));
    }
    for (int bindingIndex = 0; bindingIndex < commands.getDatabaseBindingsCount(); bindingIndex++) {
      DatabaseBinding binding = commands.getDatabaseBindings(bindingIndex);
      getResource(binding.getResourceId()).setBinding(binding);
    }
    for (int resultIndex = 0; resultIndex < commands.getPhaseTwoResultsCount(); resultIndex++) {
      PhaseTwoDone result = commands.getPhaseTwoResults(resultIndex);
      completePhaseTwo(result);
    }
    for (int index = 0; index < commands.getConflictResolutionsCount(); index++) {
      ConflictResolution resolution = commands.getConflictResolutions(index);
      UndoOrder.Mode mode = requireNonNull(UndoOrder.Mode.forNumber(resolution.getMode()));
      boolean wasParked =
          getResource(resolution.getResourceId()).resumeParked(resolution.getTransactionId(), mode);
      if (wasParked) {
        addConflictResolution(resolution);
      }
      reportResult(callbacks.conflictResolutions(), index, wasParked);
    }
    for (int branchIndex = 0; branchIndex < commands.getDiscardedBranchesCount(); branchIndex++) {
      Branch branch = commands.getDiscardedBranches(branchIndex);
      getResource(branch.getResourceId()).discard(branch.getTransactionId());
    }
    for (int branchIndex = 0; branchIndex < commands.getEndedBranchesCount(); branchIndex++) {
      Branch branch = commands.getEndedBranches(branchIndex);
      getResource(branch.getResourceId())
          .endBranch(branch.getTransactionId(), branch.getBranchId(), commands.getFormatVersion());
    }
    for (int cancelIndex = 0; cancelIndex < commands.getCancelledWaitsCount(); cancelIndex++) {
      CancelWait cancel = commands.getCancelledWaits(cancelIndex);
      getResource(cancel.getResourceId()).cancelWait(cancel.getWaiterId());
    }
    for (int raiseIndex = 0; raiseIndex < commands.getRaisedPrioritiesCount(); raiseIndex++) {
      RaisePriority raise = commands.getRaisedPriorities(raiseIndex);
      getResource(raise.getResourceId()).raisePriority(raise.getWaiterId(), raise.getPriority());
    }
    for (int changeIndex = 0; changeIndex < commands.getDeclarationChangesCount(); changeIndex++) {
      DeclarationChange change = commands.getDeclarationChanges(changeIndex);
      getResource(change.getResourceId())
          .changeDeclarations(change, locations.getEpoch(change.getResourceId()));
    }
    List<Acquire> acquires = new ArrayList<>();
    for (WordReader words = new WordReader(commands.getAcquires()); words.hasNext(); ) {
      acquires.add(Acquire.readFrom(words));
    }
    prefetcher.prefetchLocks(acquires);
    for (int index = 0; index < acquires.size(); index++) {
      reportResult(
          callbacks.acquires(),
          index,
          applyAcquire(acquires.get(index), commands.getFormatVersion()));
    }
  }

  private AcquireOutcome applyAcquire(Acquire acquire, int entryFormatVersion) {
    if (enlistsLocally(acquire.transactionId(), entryFormatVersion)) {
      EnlistmentResult result =
          transactions.enlistBranch(
              acquire.transactionId(),
              transactions.getGroupId(),
              acquire.resourceId(),
              acquire.branchId());
      if (result != EnlistmentResult.ACCEPTED) {
        return new AcquireOutcome.NotEnlisted(result == EnlistmentResult.OVER_LIMIT);
      }
    }
    Resource resource = getResource(acquire.resourceId());
    AcquireOutcome earlier =
        entryFormatVersion >= REPEATED_ACQUIRE_FORMAT_VERSION
            ? resource.findEarlierOutcome(acquire)
            : null;
    if (earlier instanceof AcquireOutcome.Answer) {
      resource.recordRepeatedGrant(acquire);
    }
    return earlier == null ? resource.acquire(acquire) : earlier;
  }

  /**
   * Evicts from the largest undo history, so that one resource's undos do not displace another's.
   */
  private void completePhaseTwo(PhaseTwoDone result) {
    Resource resource = getResource(result.getResourceId());
    undoneKeyCount -= resource.getUndoHistory().getKeyCount();
    recentUndoBytes -= resource.getRecentUndoBytes();
    resource.completePhaseTwo(result);
    recentUndoBytes += resource.getRecentUndoBytes();
    while (recentUndoBytes > maxRecentUndoBytes) {
      recentUndoBytes -=
          Collections.max(resources.values(), comparingLong(Resource::getRecentUndoBytes))
              .evictOlderRecentUndos();
    }
    undoneKeyCount += resource.getUndoHistory().getKeyCount();
    while (undoneKeyCount > maxUndoneKeyCount) {
      undoneKeyCount -=
          resources.values().stream()
              .map(Resource::getUndoHistory)
              .max(comparingInt(UndoHistory::getKeyCount))
              .orElseThrow()
              .evictOlderHalf();
    }
  }

  @Nullable Resource removeResource(long resourceId) {
    Resource removed = resources.remove(resourceId);
    if (removed != null) {
      lastRetirementIndex = clock.getIndex();
      recentUndoBytes -= removed.getRecentUndoBytes();
      undoneKeyCount -= removed.getUndoHistory().getKeyCount();
      multiBranchKeyCount -= removed.getMultiBranchHistory().getKeyCount();
      conflictResolutions.removeIf(resolution -> resolution.getResourceId() == resourceId);
    }
    return removed;
  }

  /**
   * A request that was in progress when its resource was retired or frozen is applied to an empty
   * one.
   */
  private Resource getResource(long resourceId) {
    Resource resource = resources.get(resourceId);
    if (resource == null) {
      resource = new Resource(new ResourceName("retired"), clock, 0, 0, 0, 0);
      resource.setObserver(resourceObserver);
    }
    return resource;
  }
}
