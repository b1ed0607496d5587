package dev.quorate.coordinator.replica;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.quorate.coordinator.ClientConnection;
import dev.quorate.coordinator.CoordinatorSettings;
import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.GroupInspector;
import dev.quorate.coordinator.GroupRuntime;
import dev.quorate.coordinator.GroupStatistics;
import dev.quorate.coordinator.GroupStatistics.DeliveryStatistics;
import dev.quorate.coordinator.GroupStatistics.ResourceStatistics;
import dev.quorate.coordinator.MemoryBudget;
import dev.quorate.coordinator.StateSnapshot;
import dev.quorate.coordinator.format.CommandBatch;
import dev.quorate.coordinator.format.GroupMessage;
import dev.quorate.coordinator.format.MemoryReport;
import dev.quorate.coordinator.home.TransactionTable;
import dev.quorate.coordinator.leader.Leader;
import dev.quorate.coordinator.leader.binding.DatabaseBinder;
import dev.quorate.coordinator.leader.context.Counters;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.session.PositionSigner;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.coordinator.state.CommandCallbacks;
import dev.quorate.coordinator.state.GroupState;
import dev.quorate.coordinator.state.SnapshotReader;
import dev.quorate.coordinator.state.SnapshotWriter;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.LogPosition;
import dev.quorate.protocol.wire.RequestBatch;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of one group, above consensus: the replicated state and, while this replica leads,
 * the {@link Leader} that serves clients and other groups from it.
 *
 * <p>Every method but {@link #readSnapshot} is called on the event loop that owns the group. The
 * handlers only collect work; {@link #flush} appends and sends it.
 */
public final class GroupCoordinator {
  /** A move that takes longer than a failover of its target appears in the statistics. */
  private static final long STALLED_MOVE_MS = 2_000;

  private static final Logger LOG = LoggerFactory.getLogger(GroupCoordinator.class);

  private final int groupId;
  private final int groupCount;
  private final CoordinatorSettings settings;
  private final GroupRuntime runtime;
  private final RandomGenerator random;
  private final Counters counters = new Counters();
  private GroupState state;
  private long chargedBytes;
  private long chargedUnusedHistoryBytes;
  private long chargedKeyBytes;
  private int chargedResourceCount;

  /** The last estimate of the state's size, or -1 if the state has changed since. */
  private long stateBytes = -1;

  private @Nullable Leader leader;

  public GroupCoordinator(
      int groupId,
      int groupCount,
      CoordinatorSettings settings,
      GroupRuntime runtime,
      RandomGenerator random) {
    this.groupId = groupId;
    this.groupCount = groupCount;
    this.settings = settings;
    this.runtime = runtime;
    this.random = random;
    this.state = new GroupState(groupId);
    PositionSigner.loadAlgorithm();
  }

  /** Applies the next committed entry. {@code payload} is empty for Raft's own entries. */
  public void apply(long index, long term, long timeMs, byte[] payload) {
    stateBytes = -1;
    if (leader != null && payload.length > 0) {
      leader.applyOwnEntry(index, term, timeMs);
    } else {
      state.apply(index, term, timeMs, parseCommands(index, payload), CommandCallbacks.NONE);
    }
  }

  /** Captures the state as of the last applied entry. */
  public StateSnapshot captureSnapshot() {
    return new SnapshotWriter(state)::writeTo;
  }

  /** Reads a snapshot on any thread. The result installs it, and is run on the event loop. */
  public Runnable readSnapshot(InputStream input) throws IOException {
    GroupState restored = SnapshotReader.read(groupId, input);
    return () -> {
      stopLeading();
      state = restored;
      stateBytes = -1;
    };
  }

  /** Starts to serve, once the first entry of {@code term} is applied. */
  public void startLeading(long term) {
    stopLeading();
    leader =
        new Leader(
            new LeaderContext.Environment(groupId, groupCount, settings, runtime, random, counters),
            state,
            term);
  }

  /** Drops every request in progress. Clients repeat them at the next leader. */
  public void stopLeading() {
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }

  /** Makes the leader log the switch to {@code version}, unless it has done so. */
  public void raiseFormatVersion(int version) {
    getLeader().raiseFormatVersion(version);
  }

  /**
   * Returns whether the leader has yet to apply a switch. The host must hold requests meanwhile, so
   * that each is validated and logged under one format version.
   */
  public boolean isFormatSwitchPending() {
    return Math.max(getLeader().getFormatVersion(), runtime.getClusterFormatVersion())
        > state.getFormatVersion();
  }

  /** Serves {@code requests}, which have waited {@code queueDelayMs} for the event loop. */
  public void handleRequests(
      ClientConnection connection, RequestBatch requests, long queueDelayMs) {
    getLeader().handleRequests(connection, requests, queueDelayMs);
  }

  /** Returns whether a leader of this group has sent {@code position}. Only a leader can tell. */
  public boolean hasValidSignature(LogPosition position) {
    return getLeader().hasValidSignature(position);
  }

  public void handleConnectionClosed(ClientConnection connection) {
    if (leader != null) {
      leader.handleConnectionClosed(connection);
    }
  }

  /** Handles what another group's leader sent. A follower drops it, and the sender repeats it. */
  public void handleGroupMessage(byte[] message) {
    try {
      if (leader != null) {
        leader.handleGroupMessage(GroupMessage.parseFrom(createAliasingInput(message)));
      }
    } catch (IOException e) {
      LOG.warn("Group {} dropped a malformed message of {} bytes", groupId, message.length, e);
    }
  }

  /** Repeats what the group {@code otherGroupId} has not acknowledged, as it has a new leader. */
  public void handleLeaderChange(int otherGroupId) {
    if (leader != null) {
      leader.handleLeaderChange(otherGroupId);
    }
  }

  /** Sends the replies that are ready, which {@link #flush} does too. */
  public void sendReplies() {
    if (leader != null) {
      leader.sendReplies();
    }
  }

  /** Runs timers, appends and sends. Called after each turn, and every 10 ms at least. */
  public void flush() {
    if (leader != null) {
      leader.flush();
    }
  }

  /** Estimates the heap that the state uses. That visits every resource, so it is cached. */
  public long estimateSizeBytes() {
    if (stateBytes < 0) {
      stateBytes = state.estimateSizeBytes();
    }
    return stateBytes;
  }

  /** Charges the current size of the state to the node's budget. Called every 10 ms at least. */
  public void chargeMemoryBudget() {
    MemoryBudget budget = runtime.getMemoryBudget();
    state.limitUndoHistories(budget.getCacheBytesPerGroup());
    long sizeBytes = estimateSizeBytes();
    budget.addUsedBytes(sizeBytes - chargedBytes);
    chargedBytes = sizeBytes;
    chargeUnusedHistoryBytes(state.computeUnusedHistoryBytes());
    chargeLongLivedState(
        state.getTransactions().getBusinessKeys().estimateSizeBytes(), state.getResources().size());
  }

  private void chargeUnusedHistoryBytes(long sizeBytes) {
    runtime.getMemoryBudget().addUnusedHistoryBytes(sizeBytes - chargedUnusedHistoryBytes);
    chargedUnusedHistoryBytes = sizeBytes;
  }

  private void chargeLongLivedState(long keyBytes, int resourceCount) {
    if (keyBytes != chargedKeyBytes || resourceCount != chargedResourceCount) {
      runtime
          .getMemoryBudget()
          .addLongLivedState(keyBytes - chargedKeyBytes, resourceCount - chargedResourceCount);
      chargedKeyBytes = keyBytes;
      chargedResourceCount = resourceCount;
    }
  }

  /**
   * Tells the leader if this follower's node is filling, which groups of other leaders may cause.
   */
  public void reportMemoryUse() {
    MemoryBudget budget = runtime.getMemoryBudget();
    if (leader == null && budget.getUsedBytes() > budget.getLimitBytes() / 2) {
      MemoryReport.Builder report =
          MemoryReport.newBuilder()
              .setNodeId(budget.getNodeId())
              .setUsedBytes(budget.getUsedBytes())
              .setLimitBytes(budget.getLimitBytes());
      runtime.sendToGroup(
          groupId, GroupMessage.newBuilder().setMemory(report).build().toByteArray());
    }
  }

  /** Frees the state, because a snapshot is about to replace it or the replica is deleted. */
  public void discardState() {
    stopLeading();
    state = new GroupState(groupId);
    stateBytes = -1;
    chargeMemoryBudget();
  }

  /** Returns whether this replica leads, and a lock of any group is being passed along a queue. */
  public long getCount(Counter counter) {
    return counters.getCount(counter);
  }

  public boolean isAnyLockContended() {
    return leader != null && leader.isAnyLockContended();
  }

  public GroupStatistics getStatistics() {
    TransactionTable table = state.getTransactions();
    return new GroupStatistics(
        table.getUndecidedCount(),
        table.getTransactionCount() - table.getUndecidedCount(),
        Stream.concat(
                state.getResources().stream().map(this::getStatistics), streamAbsentResources())
            .toList(),
        counters.toMap(),
        counters.copyCommitDurationCounts());
  }

  /** Returns the operator's view. Only a leader has one. */
  public GroupInspector getInspector() {
    return getLeader().createInspector();
  }

  /** Returns the replicated state, for checks that only read it. */
  public GroupState getState() {
    return state;
  }

  /** A frozen resource exists only as encoded pages, so its counts are unknown. */
  private Stream<ResourceStatistics> streamStalledMoves() {
    return state.getLocations().copyLocations().stream()
        .filter(
            location ->
                leader != null
                    && location.getIsMoving()
                    && runtime.getTimeMs() - location.getFreezeTimeMs() > STALLED_MOVE_MS)
        .map(
            location ->
                describeAbsentResource(
                    location.getName(),
                    "it is frozen with its locks and phase two until group %d confirms its move"
                        .formatted(location.getOwnerGroupId())));
  }

  private Stream<ResourceStatistics> streamAbsentResources() {
    List<ResourceName> lostNames = leader == null ? List.of() : leader.listLostResources();
    return Stream.concat(
        streamStalledMoves(),
        lostNames.stream()
            .map(
                name ->
                    describeAbsentResource(
                        name.value(), DatabaseBinder.describeLostMove(groupId))));
  }

  private static ResourceStatistics describeAbsentResource(String name, String obstacle) {
    return new ResourceStatistics(
        name,
        0,
        0,
        0,
        0,
        0,
        0,
        /* hasRecentLoss= */ false,
        new DeliveryStatistics(0, 0, null, obstacle));
  }

  private ResourceStatistics getStatistics(Resource resource) {
    return new ResourceStatistics(
        resource.getName().value(),
        resource.getOpenCount(),
        resource.getBacklogCount(),
        resource.getPendingCount(),
        resource.getParkedIds().size(),
        resource.getLocks().getLockedKeyCount(),
        resource.getLocks().getQueues().getWaiterCount()
            + (leader == null ? 0 : leader.countDependencyWaits(resource)),
        leader != null
            && resource.getLastLossMs() instanceof Long lossMs
            && runtime.getTimeMs() - lossMs < TimeUnit.HOURS.toMillis(1),
        leader == null ? DeliveryStatistics.NONE : leader.getDeliveryStatistics(resource));
  }

  private Leader getLeader() {
    if (leader == null) {
      throw new IllegalStateException("This replica does not lead group " + groupId);
    }
    return leader;
  }

  private CommandBatch parseCommands(long index, byte[] payload) {
    try {
      return CommandBatch.parseFrom(createAliasingInput(payload));
    } catch (IOException e) {
      throw new IllegalStateException(
          "Entry " + index + " of group " + groupId + " is malformed", e);
    }
  }

  /** Lets the parsed {@code bytes} fields share {@code encoded}, which nobody modifies. */
  private static CodedInputStream createAliasingInput(byte[] encoded) {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(encoded).newCodedInput();
    input.enableAliasing(true);
    return input;
  }
}
