package dev.quorate.coordinator.state;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.format.DatabaseBinding;
import dev.quorate.coordinator.format.ResourceLocation;
import dev.quorate.coordinator.resource.Checkpoints;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The resources that have moved to or from one group (G2). A resource without a location belongs to
 * the group that its name gives.
 */
public final class ResourceLocations {
  private final GroupState state;
  private final int groupId;
  private final Long2ObjectMap<ResourceLocation> locationsById =
      new Long2ObjectLinkedOpenHashMap<>();

  ResourceLocations(GroupState state, int groupId) {
    this.state = state;
    this.groupId = groupId;
  }

  public @Nullable ResourceLocation findLocation(long resourceId) {
    return locationsById.isEmpty() ? null : locationsById.get(resourceId);
  }

  public int getEpoch(long resourceId) {
    return findLocation(resourceId) instanceof ResourceLocation location ? location.getEpoch() : 0;
  }

  /** Returns whether the resource is frozen, or belongs to another group after a move. */
  public boolean hasLeft(long resourceId) {
    return findLocation(resourceId) instanceof ResourceLocation location
        && location.getOwnerGroupId() != groupId;
  }

  /** Returns where to ask for a resource that {@link #hasLeft}: here, until it is installed. */
  public int getRedirectGroupId(long resourceId) {
    return findLocation(resourceId) instanceof ResourceLocation location && !location.getIsMoving()
        ? location.getOwnerGroupId()
        : groupId;
  }

  public List<ResourceLocation> copyLocations() {
    return List.copyOf(locationsById.values());
  }

  void putLocation(ResourceLocation location) {
    locationsById.put(new ResourceName(location.getName()).computeId(), location);
  }

  /** Returns whether the resource has been retired since its latest move. */
  public boolean wasRetired(long resourceId) {
    return findLocation(resourceId) instanceof ResourceLocation location
        && location.getWasRetired();
  }

  void recordRetirement(long resourceId) {
    if (findLocation(resourceId) instanceof ResourceLocation location) {
      putLocation(location.toBuilder().setWasRetired(true).build());
    }
  }

  /** Gives a resource that is registered again the checkpoints of its retired predecessor. */
  void inheritCheckpointOffset(Resource empty) {
    if (findLocation(empty.getId()) instanceof ResourceLocation location) {
      empty.setBinding(
          DatabaseBinding.newBuilder().setCheckpointOffset(location.getCheckpointOffset()).build());
    }
  }

  void applyCommand(ResourceLocation command) {
    long resourceId = new ResourceName(command.getName()).computeId();
    if (command.getEpoch() > getEpoch(resourceId)) {
      // After a forced recovery, the new owner may still have the resource of an earlier epoch.
      Resource removed = state.removeResource(resourceId);
      putLocation(
          command.getOwnerGroupId() == groupId
              ? installResource(command)
              : freezeResource(command, removed));
    } else if (findLocation(resourceId) instanceof ResourceLocation location
        && location.getEpoch() == command.getEpoch()
        && hasLeft(resourceId)
        && location.getIsMoving() != command.getIsMoving()) {
      putLocation(command);
    }
  }

  private ResourceLocation freezeResource(ResourceLocation command, @Nullable Resource resource) {
    return command.toBuilder()
        .setIsMoving(true)
        .setPages(resource == null ? ByteString.EMPTY : SnapshotWriter.encodeResource(resource))
        .setFreezeIndex(state.getAppliedIndex())
        .setFreezeTimeMs(state.getClock().getTimeMs())
        .build();
  }

  private boolean isFrozenBeforeRecovery(ResourceLocation command) {
    return state.getFormatVersion() >= FormatVersions.V5
        && Checkpoints.computeClockIndex(command.getFreezeWallTimeMs()) < state.getRecoveryIndex();
  }

  /** Without pages, the resource is registered by its first instance. */
  private ResourceLocation installResource(ResourceLocation command) {
    ResourceLocation.Builder location =
        ResourceLocation.newBuilder()
            .setName(command.getName())
            .setEpoch(command.getEpoch())
            .setOwnerGroupId(groupId);
    if (command.getPages().isEmpty()) {
      return location.setCheckpointOffset(command.getCheckpointOffset()).build();
    }
    long index = state.getAppliedIndex();
    Resource resource = SnapshotReader.decodeResource(command.getPages(), state.getClock());
    // The checkpoints of this index directly follow those of the freeze.
    long offset =
        Checkpoints.computeFirstCheckpoint(
            command.getFreezeIndex() + 1 - index, resource.getBinding().getCheckpointOffset());
    if (isFrozenBeforeRecovery(command)) {
      // A lost installation may have issued checkpoints. All are below those of the recovery's
      // index.
      offset = Math.max(offset, 0);
    }
    resource.setBinding(resource.getBinding().toBuilder().setCheckpointOffset(offset).build());
    resource.getUndoHistory().raiseFloor(index);
    if (resource.getLastLossMs() instanceof Long lossMs) {
      resource.setLastLossMs(lossMs - command.getFreezeTimeMs() + state.getClock().getTimeMs());
    }
    state.addResource(resource);
    return location.setCheckpointOffset(offset).build();
  }
}
