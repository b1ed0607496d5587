package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.GroupInspector.LocationView;
import dev.quorate.coordinator.GroupInspector.OwnershipView;
import dev.quorate.coordinator.GroupInspector.ResourceChange;
import dev.quorate.coordinator.format.GroupMessage;
import dev.quorate.coordinator.format.ResourceLocation;
import dev.quorate.coordinator.leader.binding.DatabaseBinder;
import dev.quorate.coordinator.leader.binding.LocationInquiry;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.lock.AttachedResource;
import dev.quorate.coordinator.leader.lock.AttachedResources;
import dev.quorate.coordinator.leader.member.OrphanSweep;
import dev.quorate.coordinator.leader.member.PhaseTwoWaits;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.coordinator.state.ResourceLocations;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceEpochs;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.Timeouts;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves resources between groups, in three entries: the source freezes one, the target installs it,
 * and the source drops its copy (G2). To the resource's clients this is a change of leader. See
 * journal/decisions/coordinator/elastic-groups.md.
 */
final class ResourceMover {
  /** A frozen resource never resumes here, so its pages must be certain to fit one entry. */
  private static final long MAX_RESOURCE_BYTES = 8 << 20;

  /** Leaves space for a forced recovery of the target, which raises checkpoints by up to 2^62. */
  private static final long MAX_CHECKPOINT = 1L << 62;

  /**
   * A transfer is repeated only after a link of this rate would have sent it, which is 8 Mbit/s.
   */
  private static final int MIN_TRANSFER_BYTES_PER_MS = 1_000;

  private static final ResourceChange IN_PROGRESS = new ResourceChange(/* isDone= */ false, null);

  private final LeaderContext context;
  private final ResourceLocations locations;
  private final AttachedResources resources;
  private final OrphanSweep orphanSweep;
  private final PhaseTwoWaits phaseTwoWaits;
  private final Consumer<ClientSession> sessionCloser;

  /** The frozen resources whose drop this leader has not appended. */
  private final LongSet unacknowledgedIds = new LongArraySet();

  /** By resource id, the inquiries that outcomes have started after a forced recovery. */
  private final Map<Long, LocationInquiry> outcomeInquiries = new HashMap<>();

  private long retransmitMs;

  /**
   * A freeze closes connections, so it waits until the clients of the previous freeze or
   * installation have been served. Otherwise consecutive moves could starve a client.
   */
  private long nextFreezeMs = Long.MIN_VALUE;

  ResourceMover(
      LeaderContext context, ResourceLeader leader, Consumer<ClientSession> sessionCloser) {
    this.context = context;
    locations = context.state.getLocations();
    resources = leader.resources;
    orphanSweep = leader.orphanSweep;
    phaseTwoWaits = leader.phaseTwoWaits;
    this.sessionCloser = sessionCloser;
    locations.copyLocations().stream()
        .filter(ResourceLocation::getIsMoving)
        .forEach(location -> unacknowledgedIds.add(computeId(location)));
  }

  LocationView locateResource(ResourceName name) {
    return locations.findLocation(name.computeId()) instanceof ResourceLocation location
        ? new LocationView(location.getOwnerGroupId(), location.getEpoch(), location.getIsMoving())
        : new LocationView(name.computeGroupId(context.foundingGroupCount), 0, false);
  }

  OwnershipView inspectOwnership(ResourceName name) {
    int presentedEpoch = resources.getPresentedEpoch(name.computeId());
    AttachedResource resource = resources.find(name.computeId());
    boolean isUnconfirmed = presentedEpoch > 0 || context.state.getRecoveryIndex() > 0;
    if (resource != null && resource.binder.getServerId() != 0) {
      isUnconfirmed = resource.binder.isOwnershipUnconfirmed();
    }
    long checkpoint = resource == null ? 0 : resource.state.getBinding().getCheckpoint();
    return new OwnershipView(locateResource(name), presentedEpoch, isUnconfirmed, checkpoint);
  }

  /**
   * Records that {@code ownerGroupId} owns the resource in {@code epoch}, unless this group knows
   * that epoch (G6). An owner that lacks the epoch gets this group's copy.
   */
  ResourceChange assignOwner(ResourceName name, int epoch, int ownerGroupId) {
    long id = name.computeId();
    LocationView location = locateResource(name);
    if (location.epoch() >= epoch) {
      return new ResourceChange(/* isDone= */ !location.isMoving(), null);
    } else if (resources.isInTransition(id) || location.isMoving()) {
      return IN_PROGRESS;
    } else if (epoch > ResourceEpochs.MAX_EPOCH
        || ownerGroupId >= context.groupCount
        || ownerGroupId == context.groupId) {
      return new ResourceChange(
          /* isDone= */ false,
          "%s cannot get the epoch %d in group %d".formatted(name, epoch, ownerGroupId));
    }
    if (resources.find(id) instanceof AttachedResource resource) {
      if (findSizeObjection(resource) instanceof String reason) {
        return new ResourceChange(/* isDone= */ false, name + " cannot move: " + reason);
      }
      resource.binder.prepareRepair();
    }
    startMove(name, epoch, ownerGroupId);
    return IN_PROGRESS;
  }

  /** Starts the move that follows {@code epoch}, unless it has started. */
  ResourceChange moveResource(ResourceName name, int epoch, int targetGroupId) {
    long id = name.computeId();
    LocationView location = locateResource(name);
    if (location.epoch() > epoch) {
      return new ResourceChange(/* isDone= */ !location.isMoving(), null);
    } else if (resources.isInTransition(id)) {
      return IN_PROGRESS;
    }
    AttachedResource resource = resources.find(id);
    if (resource == null || location.epoch() != epoch) {
      return new ResourceChange(
          /* isDone= */ false, "Group %d has no resource %s".formatted(context.groupId, name));
    } else if (findObjection(resource, targetGroupId) instanceof String objection) {
      return new ResourceChange(/* isDone= */ false, name + " cannot move: " + objection);
    } else if (resource.binder.isVerified() && context.nowMs >= nextFreezeMs) {
      startMove(name, epoch + 1, targetGroupId);
    }
    return IN_PROGRESS;
  }

  private void startMove(ResourceName name, int epoch, int ownerGroupId) {
    boolean hasWallTime = context.state.getFormatVersion() >= FormatVersions.V5;
    startTransition(
        ResourceLocation.newBuilder()
            .setName(name.value())
            .setEpoch(epoch)
            .setOwnerGroupId(ownerGroupId)
            .setFreezeWallTimeMs(hasWallTime ? context.runtime.getWallTimeMs() : 0)
            .build(),
        () -> startTransfer(name.computeId()));
  }

  /** Offers a resource again, without its state, to an owner whose log has lost the move. */
  void repeatMove(ResourceName name) {
    long id = name.computeId();
    if (locations.findLocation(id) instanceof ResourceLocation location
        && locations.hasLeft(id)
        && !location.getIsMoving()) {
      logLocation(location.toBuilder().setIsMoving(true).build(), () -> startTransfer(id));
    }
  }

  void handleGroupMessage(GroupMessage message) {
    for (int index = 0; index < message.getResourceTransfersCount(); index++) {
      installResource(message.getResourceTransfers(index), message.getSourceGroupId());
    }
    for (int index = 0; index < message.getInstalledResourcesCount(); index++) {
      ResourceLocation installed = message.getInstalledResources(index);
      long id = computeId(installed);
      if (installed.getEpoch() == locations.getEpoch(id) && unacknowledgedIds.remove(id)) {
        logLocation(installed, () -> {});
      }
    }
    if (message.getLocationQueriesCount() > 0) {
      context.runtime.runLinearizableRead(() -> answerLocationQueries(message));
    }
    for (int index = 0; index < message.getLocationAnswersCount(); index++) {
      handleLocationAnswer(message.getLocationAnswers(index), message.getSourceGroupId());
    }
  }

  /** Drops an outdated copy at once if its successor has answered, and has the latest state. */
  private void handleLocationAnswer(ResourceLocation answer, int sourceGroupId) {
    if (outcomeInquiries.get(answer.getResourceId()) instanceof LocationInquiry inquiry) {
      inquiry.handleAnswer(sourceGroupId, answer);
    }
    if (resources.find(answer.getResourceId()) instanceof AttachedResource resource) {
      resources.markActive(resource).binder.handleLocationAnswer(sourceGroupId, answer);
      if (resource.binder.hasLaterEpochElsewhere()
          && answer.getOwnerGroupId() == sourceGroupId
          && answer.getCheckpoint() >= resource.state.getBinding().getCheckpoint()) {
        var _ = assignOwner(resource.state.getName(), answer.getEpoch(), sourceGroupId);
      }
    }
  }

  /** The sender repeats the query of a resource that is being installed. */
  private void answerLocationQueries(GroupMessage message) {
    for (long id : message.getLocationQueriesList()) {
      if (!resources.isInTransition(id)) {
        ResourceLocation.Builder answer =
            context
                .channels
                .get(message.getSourceGroupId())
                .getMessage()
                .addLocationAnswersBuilder()
                .setResourceId(id);
        if (locations.findLocation(id) instanceof ResourceLocation location) {
          answer.setEpoch(location.getEpoch()).setOwnerGroupId(location.getOwnerGroupId());
        }
        if (resources.find(id) instanceof AttachedResource resource) {
          answer.setCheckpoint(resource.state.getBinding().getCheckpoint());
        }
      }
    }
  }

  /**
   * Returns the group to which an outcome must be repeated that this recovered group has applied,
   * because the resource may have left in the lost entries (G6). That is this group until the
   * others have answered. The result is empty if the outcome has reached the owner.
   */
  OptionalInt findOutcomeRedirect(long resourceId) {
    if (context.state.getFormatVersion() < FormatVersions.V5 || !mayHaveLostMove(resourceId)) {
      return OptionalInt.empty();
    }
    LocationInquiry inquiry =
        outcomeInquiries.computeIfAbsent(resourceId, id -> new LocationInquiry(context, id));
    boolean isFinished = inquiry.tryFinish();
    if (inquiry.hasLaterEpoch()) {
      if (inquiry.isOverdue()) {
        outcomeInquiries.remove(resourceId); // A repair can replace the answers.
      }
      return OptionalInt.of(inquiry.getRedirectGroupId());
    }
    return isFinished ? OptionalInt.empty() : OptionalInt.of(context.groupId);
  }

  /**
   * A resource without a database stores no checkpoint, so an attached instance confirms it.
   * Otherwise each election would make its outcomes depend on all groups.
   */
  private boolean mayHaveLostMove(long resourceId) {
    return !(resources.find(resourceId) instanceof AttachedResource resource)
        || (resource.binder.getServerId() == 0
            ? resource.listSessions().isEmpty()
            : resource.binder.lacksCheckpointSinceRecovery());
  }

  /** A target's new leader has not seen the transfers that its predecessor got. */
  void handleLeaderChange(int groupId) {
    for (long id : unacknowledgedIds.toLongArray()) {
      if (locations.findLocation(id) instanceof ResourceLocation location
          && location.getOwnerGroupId() == groupId) {
        retransmitMs = 0;
      }
    }
  }

  void flush() {
    if (unacknowledgedIds.isEmpty() || context.nowMs < retransmitMs) {
      return;
    }
    retransmitMs = context.nowMs + Timeouts.SILENCE_MS;
    for (long id : unacknowledgedIds.toLongArray()) {
      if (locations.findLocation(id) instanceof ResourceLocation location
          && location.getIsMoving()) {
        context
            .channels
            .get(location.getOwnerGroupId())
            .getMessage()
            .addResourceTransfers(location);
        retransmitMs += location.getPages().size() / MIN_TRANSFER_BYTES_PER_MS;
      } else {
        unacknowledgedIds.remove(id); // It has already moved back.
      }
    }
  }

  private @Nullable String findObjection(AttachedResource resource, int targetGroupId) {
    if (context.runtime.getClusterFormatVersion() < FormatVersions.V4) {
      return "that needs format version 4";
    } else if (targetGroupId == context.groupId || targetGroupId >= context.groupCount) {
      return "group %d is its own, or does not exist".formatted(targetGroupId);
    } else if (findSizeObjection(resource) instanceof String objection) {
      return objection;
    } else if (!unacknowledgedIds.isEmpty()) {
      return "group %d has not finished an earlier move".formatted(context.groupId);
    } else if (resource.epoch == ResourceEpochs.MAX_EPOCH
        || resource.state.getBinding().getCheckpoint() > MAX_CHECKPOINT) {
      return "it has had too many moves, or forced recoveries in different groups";
    } else if (!resource.binder.isVerified() && resource.listSessions().isEmpty()) {
      return "no instance has presented its database to this leader; start one";
    }
    return null;
  }

  private @Nullable String findSizeObjection(AttachedResource resource) {
    long sizeBytes = resource.state.estimateSizeBytes() + context.proposals.getUnappliedBytes();
    return sizeBytes > MAX_RESOURCE_BYTES
        ? "its locks and backlog take %d MiB, and the limit is %d MiB; wait until they shrink"
            .formatted(sizeBytes >> 20, MAX_RESOURCE_BYTES >> 20)
        : null;
  }

  private void installResource(ResourceLocation transfer, int sourceGroupId) {
    long id = computeId(transfer);
    Runnable acknowledgement =
        () ->
            context
                .channels
                .get(sourceGroupId)
                .getMessage()
                .addInstalledResourcesBuilder()
                .setName(transfer.getName())
                .setEpoch(transfer.getEpoch())
                .setOwnerGroupId(context.groupId);
    if (transfer.getEpoch() <= locations.getEpoch(id)) {
      acknowledgement.run();
    } else if (!resources.isInTransition(id)) {
      // Only the repair of a lost move has no pages.
      long offset =
          transfer.getPages().isEmpty() ? DatabaseBinder.computeRepairOffset(context, 0) : 0;
      startTransition(
          transfer.toBuilder().setCheckpointOffset(offset).build(),
          () -> {
            if (context.state.findResource(id) instanceof Resource installed) {
              orphanSweep.addResource(installed);
            }
            acknowledgement.run();
          });
    }
  }

  /** No reply follows this call, so none is based on a state that a later command lacks. */
  private void startTransition(ResourceLocation command, Runnable onApplied) {
    long id = computeId(command);
    if (resources.find(id) instanceof AttachedResource resource) {
      resource.listSessions().forEach(sessionCloser);
    }
    resources.startTransition(id);
    phaseTwoWaits.redirectWaits(id);
    logLocation(
        command,
        () -> {
          resources.endTransition(id);
          nextFreezeMs = context.nowMs + Timeouts.FAILOVER_MS;
          onApplied.run();
        });
  }

  private void startTransfer(long resourceId) {
    unacknowledgedIds.add(resourceId);
    retransmitMs = 0;
  }

  /** Starts an entry, because locations are applied before the entry's other commands. */
  private void logLocation(ResourceLocation command, Runnable onApplied) {
    context.proposals.flush();
    context.proposals.add(command.getSerializedSize()).addResourceLocations(command);
    context.proposals.runAfterApply(onApplied);
  }

  private static long computeId(ResourceLocation location) {
    return new ResourceName(location.getName()).computeId();
  }
}
