package dev.quorate.coordinator.leader.binding;

import static dev.quorate.coordinator.leader.binding.Attachments.NO_SERVER;

import dev.quorate.coordinator.format.DatabaseBinding;
import dev.quorate.coordinator.format.ResourceLocation;
import dev.quorate.coordinator.leader.context.AlertLog;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.resource.Checkpoints;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.AttachRequest;
import dev.quorate.protocol.wire.DatabaseClaim.Role;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which database server a resource's name stands for.
 *
 * <p>A copy has everything that is stored in the original, so the log names the running server.
 * Another one takes over, as after a restart or a failover, only if it is writable, is reached
 * through an address that led to the bound one, and has the latest checkpoint while the bound one
 * stores no later one. Every batch stores a checkpoint, so a server that has the latest has every
 * settled order.
 *
 * <p>The log may have been restored too. So a leader sends no order until a claim has shown that
 * the database has no checkpoint beyond the entries that this leader inherited. A claim also
 * presents the database's epoch (G3). After a forced recovery, which can lose a move, a leader
 * serves no branch or query before such a claim either (G6).
 */
public final class DatabaseBinder {

  /** A database that is in use and has no orders gets an empty batch this often. */
  private static final long CHECKPOINT_INTERVAL_MS = Timeouts.OUTAGE_MS;

  private static final long TAKEOVER_DELAY_MS = Limits.TAKEOVER_DELAY.toMillis();

  private static final int MAX_ENDPOINT_COUNT = 16;

  /** Keeps a checkpoint positive. */
  private static final long MAX_CHECKPOINT_OFFSET = 1L << 58;

  private record PendingClaim(Request request, AttachRequest message, long arrivalMs) {}

  private final LeaderContext context;
  private final Resource resource;
  private final Attachments attachments;
  private final List<PendingClaim> claims = new ArrayList<>();

  /** A checkpoint can overtake every claim, so a repeated one needs only what the first lacked. */
  private final Map<ClientSession, Long> requiredCheckpoints = new HashMap<>();

  /** The sessions that were on the bound server at a takeover, and have made no claim since. */
  private final Set<ClientSession> displacedSessions = new HashSet<>();

  /** Includes the commands that are not applied yet. */
  private DatabaseBinding binding;

  private long boundSinceMs;
  private long nextCheckpointMs;
  private long lastIssuedCheckpoint;

  private boolean hasWritesSinceCheckpoint = true;

  /** Whether the log records that a claim in this term had no checkpoint beyond it. */
  private boolean isVerified;

  /** Set while the bound database is known to have seen entries that this log lacks. */
  private @Nullable String lostEntriesRefusal;

  private boolean hasBecomeVerified;
  private boolean hasReceivedClaim;

  /** Whether an instance has presented an epoch that this log lacks, before any accepted claim. */
  private boolean lacksMove;

  /**
   * Exists from the first claim after a forced recovery, until the other groups have confirmed the
   * epoch.
   */
  private @Nullable LocationInquiry inquiry;

  public DatabaseBinder(LeaderContext context, Resource resource, Attachments attachments) {
    this.context = context;
    this.attachments = attachments;
    this.resource = resource;
    this.binding = resource.getBinding();
    this.boundSinceMs = context.nowMs;
    isVerified = getServerId() == NO_SERVER;
    if (!isVerified && binding.getUnverifiedIndex() == 0) {
      logBinding(binding.toBuilder().setUnverifiedIndex(context.state.getAppliedIndex()));
    }
  }

  public long getServerId() {
    return binding.getServerId();
  }

  /** Returns whether a claim has shown that the database has no checkpoint beyond this log. */
  public boolean isVerified() {
    return isVerified;
  }

  /** Returns whether another group may own the resource, until a claim is accepted here (G6). */
  public boolean isOwnershipUnconfirmed() {
    return !isVerified && (lacksMove || lacksCheckpointSinceRecovery());
  }

  public boolean lacksCheckpointSinceRecovery() {
    return computeLogIndex(binding.getCheckpoint()) < context.state.getRecoveryIndex();
  }

  /** Follows the answer of {@code groupId} to a {@link LocationInquiry}. */
  public void handleLocationAnswer(int groupId, ResourceLocation answer) {
    if (inquiry != null) {
      inquiry.handleAnswer(groupId, answer);
    }
  }

  public boolean hasLaterEpochElsewhere() {
    return inquiry != null && inquiry.hasLaterEpoch();
  }

  /** Follows the attach of an instance that knows a later epoch than this group. */
  public void recordLostMove() {
    lacksMove = !isVerified;
  }

  /** Returns why no instance can use the resource until an operator acts, or null. */
  public @Nullable String findObstacle() {
    if (lacksMove && !isVerified) {
      return describeLostMove(context.groupId);
    }
    return inquiry != null && inquiry.findObstacle() instanceof String obstacle
        ? obstacle
        : lostEntriesRefusal;
  }

  public static String describeLostMove(int groupId) {
    return "Group %d lacks the resource's latest move; after a forced recovery, repeat `quorate resources move`"
        .formatted(groupId);
  }

  /**
   * Precedes the freeze of an outdated copy. Its indexes mean nothing in the next group, and its
   * checkpoints must continue above those of the lost owners.
   */
  public void prepareRepair() {
    logBinding(
        binding.toBuilder()
            .clearUnverifiedIndex()
            .setCheckpointOffset(computeRepairOffset(context, binding.getCheckpointOffset())));
  }

  /** Raises {@code offset} above the checkpoints that any group can have issued (G6). */
  public static long computeRepairOffset(LeaderContext context, long offset) {
    return context.state.getFormatVersion() < FormatVersions.V5
        ? offset
        : Math.max(
            offset,
            Checkpoints.computeClockOffset(
                context.state.getAppliedIndex(), context.runtime.getWallTimeMs()));
  }

  public boolean hasSession(ClientSession session) {
    return attachments.hasSession(session);
  }

  public boolean mayReceiveOrders(ClientSession session) {
    return isVerified && isOnBoundServer(session);
  }

  private boolean isOnBoundServer(ClientSession session) {
    return attachments.getServerId(session) == getServerId();
  }

  /**
   * Returns whether an attached session may start a branch, and otherwise refuses {@code request}.
   */
  public boolean checkServer(Request request) {
    if (displacedSessions.contains(request.session())) {
      // The client repeats the request, while an empty batch makes its instance claim a server.
      request.refuse(Status.MOVED, describeBinding() + ". This client has not claimed it yet");
      return false;
    }
    return checkBoundServer(request);
  }

  private boolean checkBoundServer(Request request) {
    if (lostEntriesRefusal != null) {
      request.refuse(Status.WRONG_DATABASE, lostEntriesRefusal);
      return false;
    }
    boolean isAllowed =
        attachments.areAllOnServer(getServerId()) || isOnBoundServer(request.session());
    if (!isAllowed) {
      boolean hasServer = attachments.getServerId(request.session()) != NO_SERVER;
      request.refuse(
          Status.WRONG_DATABASE,
          describeBinding() + (hasServer ? "" : ". This client has claimed no database"));
    } else if (!checkOwnership(request)) {
      return false;
    } else if (getServerId() != NO_SERVER) {
      request.session().putMinCheckpoint(resource.getId(), binding.getCheckpoint());
    }
    return isAllowed;
  }

  /**
   * Like {@link #checkServer}, for a check of locks and reads, which leads to no order.
   *
   * @param precedesWrite if false, a displaced session is refused, because no commit would notice
   *     that its query has run on the previous server
   */
  public boolean checkReadServer(Request request, boolean precedesWrite) {
    if (attachments.getServerId(request.session()) == NO_SERVER) {
      return checkOwnership(request);
    }
    return precedesWrite ? checkServer(request) : checkBoundServer(request);
  }

  /** A client repeats a request that gets MOVED. */
  private boolean checkOwnership(Request request) {
    if (isOwnershipUnconfirmed()) {
      request.refuse(
          Status.MOVED,
          lacksMove
              ? describeLostMove(context.groupId)
              : "Group %d was recovered by force, and no instance has presented the database since"
                  .formatted(context.groupId));
      return false;
    }
    return true;
  }

  public void removeSession(ClientSession session) {
    attachments.removeSession(session);
    requiredCheckpoints.remove(session);
    displacedSessions.remove(session);
    claims.removeIf(claim -> claim.request.session().equals(session));
  }

  public void handleClaim(Request request, AttachRequest message) {
    if (message.getServerId() == NO_SERVER) {
      request.refuse(Status.INVALID_REQUEST, "server_id must not be " + NO_SERVER);
    } else {
      claims.add(new PendingClaim(request, message, context.nowMs));
    }
  }

  /**
   * Binds the resource to a server whatever it has stored. Returns whether the operator's command
   * with {@code commandId} has been applied.
   */
  public boolean bindServer(long serverId, long commandId) {
    if (binding.getRebindId() != commandId) {
      isVerified = false;
      requiredCheckpoints.clear();
      displacedSessions.clear();
      logBinding(
          DatabaseBinding.newBuilder()
              .setServerId(serverId)
              .setRebindId(commandId)
              .setCheckpointOffset(binding.getCheckpointOffset()));
      requestCheckpoint();
    }
    return resource.getBinding().getRebindId() == commandId;
  }

  /** Answers the claims that can be decided, and returns whether more sessions may get orders. */
  public boolean flush() {
    hasWritesSinceCheckpoint |= resource.getOpenCount() > 0 || resource.getBacklogCount() > 0;
    boolean hasAccepted = hasBecomeVerified;
    hasBecomeVerified = false;
    if ((claims.isEmpty() && inquiry == null) || !checkOtherGroups()) {
      return hasAccepted;
    }
    boolean isUncontested =
        context.nowMs - boundSinceMs >= TAKEOVER_DELAY_MS && !hasInstanceOnBoundServer();
    for (PendingClaim claim : List.copyOf(claims)) {
      if (tryRefuse(claim)) {
        claims.remove(claim);
      } else if (tryAccept(claim, isUncontested)) {
        claims.remove(claim);
        hasAccepted = true;
      }
    }
    return hasAccepted;
  }

  /** Returns false while the claims wait for a {@link LocationInquiry}, or if it refuses them. */
  private boolean checkOtherGroups() {
    if (!hasReceivedClaim
        && lacksCheckpointSinceRecovery()
        && context.state.getFormatVersion() >= FormatVersions.V5) {
      inquiry = new LocationInquiry(context, resource.getId());
    }
    hasReceivedClaim = true;
    if (inquiry == null || (!inquiry.hasLaterEpoch() && inquiry.tryFinish())) {
      inquiry = null;
      return true;
    } else if (!claims.isEmpty() && inquiry.findObstacle() instanceof String obstacle) {
      claims.forEach(claim -> claim.request.refuse(Status.MOVED, obstacle));
      claims.clear();
    }
    return false;
  }

  public boolean isCheckpointDue() {
    return getServerId() != NO_SERVER
        && context.nowMs >= nextCheckpointMs
        && hasWritesSinceCheckpoint;
  }

  /** Returns a value for a batch to store, or 0 without a database. */
  public long issueCheckpoint() {
    long firstCheckpoint = computeFirstCheckpoint(context.state.getAppliedIndex());
    lastIssuedCheckpoint =
        Math.max(Math.max(lastIssuedCheckpoint, binding.getCheckpoint()) + 1, firstCheckpoint);
    if (lastIssuedCheckpoint - firstCheckpoint >= 1 << (Checkpoints.COUNTER_BITS - 1)) {
      context.proposals.runAfterApply(() -> {}); // A new index keeps the counter from overflowing.
    }
    return getServerId() == NO_SERVER ? 0 : lastIssuedCheckpoint;
  }

  /** Adds what the instance must find in its database. */
  public OrderBatch.Builder addBinding(OrderBatch.Builder batch) {
    return batch.setServerId(getServerId()).setMinCheckpoint(binding.getCheckpoint());
  }

  public void onCheckpointStored(long checkpoint) {
    if (checkpoint > binding.getCheckpoint()) {
      hasWritesSinceCheckpoint = false;
      nextCheckpointMs = context.nowMs + CHECKPOINT_INTERVAL_MS;
      logBinding(binding.toBuilder().setCheckpoint(checkpoint));
    }
  }

  private boolean tryRefuse(PendingClaim claim) {
    AttachRequest message = claim.message;
    String description = AlertLog.truncate(message.getClaim().getDescription());
    if (findObjection(claim) instanceof String objection) {
      String refusal =
          "%s. %s is refused because %s. If that is the right database, run `quorate resources rebind %s %016x`"
              .formatted(
                  describeBinding(),
                  description,
                  objection,
                  resource.getName(),
                  message.getServerId());
      if (isAheadOfLog(message)) {
        context.alerts.raise(context.nowMs, refusal);
        if (!isVerified && message.getServerId() == getServerId()) {
          lostEntriesRefusal = refusal;
        }
      } else if (message.getServerId() == getServerId()) {
        requiredCheckpoints.putIfAbsent(claim.request.session(), binding.getCheckpoint());
      } else {
        context.alerts.raise(context.nowMs, refusal);
      }
      displacedSessions.remove(claim.request.session());
      claim.request.refuse(Status.WRONG_DATABASE, refusal);
      return true;
    }
    return false;
  }

  /** Returns false while {@code claim} waits for its takeover, or for the log. */
  private boolean tryAccept(PendingClaim claim, boolean isUncontested) {
    AttachRequest message = claim.message;
    boolean isTakeover = getServerId() != NO_SERVER && getServerId() != message.getServerId();
    if (isTakeover && !isUncontested && context.nowMs - claim.arrivalMs < TAKEOVER_DELAY_MS) {
      requestCheckpoint();
      return false;
    } else if (isTakeover) {
      displacedSessions.addAll(attachments.listSessionsOnServer(getServerId()));
    }

    if (getServerId() != message.getServerId() || !hasEndpoint(message)) {
      List<Long> endpointIds =
          Stream.concat(
                  Stream.of(message.getClaim().getEndpointId()),
                  binding.getEndpointIdsList().stream())
              .distinct()
              .limit(MAX_ENDPOINT_COUNT)
              .toList();
      logBinding(
          binding.toBuilder()
              .setServerId(message.getServerId())
              .setDescription(AlertLog.truncate(message.getClaim().getDescription()))
              .clearEndpointIds()
              .addAllEndpointIds(endpointIds));
    }
    if (resource.getBinding().getServerId() != message.getServerId()) {
      return false;
    }
    recordVerification(message.getClaim().getCheckpoint());
    attachments.setServerId(claim.request.session(), message.getServerId());
    requiredCheckpoints.remove(claim.request.session());
    displacedSessions.remove(claim.request.session());
    claim.request.reply(Status.OK);
    return true;
  }

  /** After a rebind, {@code checkpoint} may be ahead of the log, and later ones must exceed it. */
  private void recordVerification(long checkpoint) {
    long excess = Math.max(checkpoint, computeMaxCheckpoint()) - computeMaxCheckpoint();
    if (isVerified && excess == 0) {
      return;
    }
    lostEntriesRefusal = null;
    logBinding(
        binding.toBuilder()
            .clearUnverifiedIndex()
            .setCheckpointOffset(binding.getCheckpointOffset() + excess));
    context.proposals.runAfterApply(
        () -> {
          isVerified = true;
          hasBecomeVerified = true;
        });
  }

  /** Returns the applied index at which {@code checkpoint} was issued, or a lower one. */
  public long computeLogIndex(long checkpoint) {
    return Math.max(0, checkpoint - binding.getCheckpointOffset()) >> Checkpoints.COUNTER_BITS;
  }

  private long computeFirstCheckpoint(long index) {
    return Checkpoints.computeFirstCheckpoint(index, binding.getCheckpointOffset());
  }

  /** Bounds what this log has issued, and what a forced recovery has given up. */
  private long computeMaxCheckpoint() {
    long endIndex =
        binding.getUnverifiedIndex() == 0
            ? context.state.getAppliedIndex() + 1
            : Math.max(binding.getUnverifiedIndex(), context.state.getRecoveryIndex());
    return computeFirstCheckpoint(endIndex) - 1;
  }

  private boolean isAheadOfLog(AttachRequest attach) {
    boolean isRebound = binding.getRebindId() != 0 && binding.getCheckpoint() == 0;
    long tolerance =
        isRebound ? Math.max(0, MAX_CHECKPOINT_OFFSET - binding.getCheckpointOffset()) : 0;
    return attach.getClaim().getCheckpoint() > computeMaxCheckpoint() + tolerance;
  }

  private @Nullable String findObjection(PendingClaim claim) {
    AttachRequest attach = claim.message;
    long requiredCheckpoint =
        attach.getServerId() == getServerId()
            ? requiredCheckpoints.getOrDefault(claim.request.session(), binding.getCheckpoint())
            : binding.getCheckpoint();
    if (isAheadOfLog(attach)) {
      return "its checkpoint %d is ahead of the group's log; after a restore of the nodes, run `quorate recover groups`"
          .formatted(attach.getClaim().getCheckpoint());
    } else if (attach.getClaim().getCheckpoint() < requiredCheckpoint) {
      return "it has checkpoint %d instead of %d, so it is another database or lacks commits"
          .formatted(attach.getClaim().getCheckpoint(), requiredCheckpoint);
    } else if (attach.getServerId() == getServerId()) {
      return null;
    } else if (attach.getClaim().getRole() == Role.READ_ONLY) {
      return "it is read-only";
    } else if (getServerId() == NO_SERVER) {
      return attach.getClaim().getRole() != Role.PRIMARY
          ? "it is a replica"
          : isFromEarlierEpoch(attach)
              ? "it was last used before the resource's latest move"
              : null;
    } else if (binding.getRebindId() != 0 && binding.getCheckpoint() == 0) {
      return "an operator has chosen the bound server, which has not stored a checkpoint yet";
    }
    return hasEndpoint(attach)
        ? null
        : "it is another server at another address, such as a replica or a copy";
  }

  /**
   * A repeated move has no binding, so only the epoch shows that a database was replaced (G6). A
   * retirement frees the name for any database.
   */
  private boolean isFromEarlierEpoch(AttachRequest attach) {
    return context.runtime.getClusterFormatVersion() >= FormatVersions.V5
        && attach.getClaim().getCheckpoint() > 0
        && attach.getStoredEpoch() < attach.getEpoch()
        && !context.state.getLocations().wasRetired(resource.getId());
  }

  private boolean hasEndpoint(AttachRequest attach) {
    return binding.getEndpointIdsList().contains(attach.getClaim().getEndpointId());
  }

  private boolean hasInstanceOnBoundServer() {
    Set<ClientSession> sessions = new HashSet<>(attachments.listSessionsOnServer(getServerId()));
    claims.forEach(claim -> sessions.remove(claim.request.session()));
    return !sessions.isEmpty();
  }

  private void requestCheckpoint() {
    hasWritesSinceCheckpoint = true;
    nextCheckpointMs = 0;
  }

  private void logBinding(DatabaseBinding.Builder next) {
    long previousServerId = getServerId();
    binding = next.setResourceId(resource.getId()).build();
    context.proposals.addDeferrable(binding.getSerializedSize()).addDatabaseBindings(binding);
    if (previousServerId != getServerId()) {
      boundSinceMs = context.nowMs;
      requestCheckpoint();
      if (previousServerId != NO_SERVER) {
        context.alerts.raise(context.nowMs, describeBinding() + " from now on");
      }
    }
  }

  private String describeBinding() {
    return getServerId() == NO_SERVER
        ? "Resource " + resource.getName() + " has no database yet"
        : "Resource %s is bound to server %016x %s"
            .formatted(resource.getName(), getServerId(), binding.getDescription())
            .strip();
  }
}
