package dev.quorate.server.admin;

import dev.quorate.coordinator.GroupInspector.RequestCountView;
import dev.quorate.coordinator.GroupInspector.ResourceChange;
import dev.quorate.coordinator.leader.lock.AttachedResources;
import dev.quorate.protocol.ResourceName;
import java.io.IOException;

/** The steps of {@code quorate resources move}. */
public final class ResourceMove {
  private ResourceMove() {}

  /** Returns once {@code targetGroupId} owns the resource, and its former owner says so. */
  public static void moveResource(GroupLeaders leaders, ResourceName name, int targetGroupId)
      throws IOException {
    if (targetGroupId < 0 || targetGroupId >= leaders.getGroupCount()) {
      throw new AdminException(
          "The cluster has the groups 0 to %d, and no group %d"
              .formatted(leaders.getGroupCount() - 1, targetGroupId));
    }
    ResourceLocator locator = new ResourceLocator(leaders);
    ResourceLocator.Owner owner = new LostMoveRepair(leaders, name).repairMoves(targetGroupId);
    if (owner.groupId() == targetGroupId) {
      return;
    }
    // A frozen resource waits for its target, so that must have a quorum now.
    if (leaders.callLeader(
                new AdminRequest.ListRequestCounts(targetGroupId), RequestCountView[].class)
            .length
        >= AttachedResources.MAX_RESOURCE_COUNT) {
      throw new AdminException(
          "Group %d already has %d resources"
              .formatted(targetGroupId, AttachedResources.MAX_RESOURCE_COUNT));
    }
    ResourceChange change =
        leaders.callLeader(
            owner.groupId(),
            new AdminRequest.MoveResource(
                owner.groupId(), name.value(), owner.epoch(), targetGroupId),
            ResourceChange.class,
            each -> each.isDone() || each.refusal() != null);
    if (change.refusal() != null) {
      throw new AdminException(change.refusal());
    }
    int groupId = locator.findOwnerGroupId(name);
    if (groupId != targetGroupId) {
      throw new AdminException(
          "Another command has moved %s to group %d meanwhile".formatted(name, groupId));
    }
  }
}
