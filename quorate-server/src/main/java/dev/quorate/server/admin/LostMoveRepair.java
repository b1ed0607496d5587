package dev.quorate.server.admin;

import dev.quorate.coordinator.GroupInspector.LocationView;
import dev.quorate.coordinator.GroupInspector.OwnershipView;
import dev.quorate.coordinator.GroupInspector.ResourceChange;
import dev.quorate.protocol.ResourceName;
import dev.quorate.server.admin.ResourceLocator.Owner;
import java.io.IOException;
import java.util.List;

/**
 * Makes the groups agree on a resource's owner after a forced recovery has lost moves (G6). Every
 * step can be repeated. See journal/decisions/coordinator/lost-moves.md.
 */
final class LostMoveRepair {
  private final LeaderCaller leaders;
  private final ResourceLocator locator;
  private final ResourceName name;

  LostMoveRepair(LeaderCaller leaders, ResourceName name) {
    this.leaders = leaders;
    this.locator = new ResourceLocator(leaders);
    this.name = name;
  }

  /**
   * Returns the owner, from which an ordinary move to {@code targetGroupId} is safe. If no group
   * has the latest move, that target becomes the owner.
   */
  Owner repairMoves(int targetGroupId) throws IOException {
    Owner owner = findInstalledOwner();
    List<OwnershipView> views = locator.listViewsIfUnconfirmed(name, owner);
    if (!views.isEmpty()) {
      assignLatestOwner(views, targetGroupId);
      return findInstalledOwner();
    } else if (locator.canInspectOwnership() && owner.groupId() != targetGroupId) {
      // The database has confirmed the owner, so no instance has used a later move to the target.
      int unusedEpoch = locator.inspectOwnership(name, targetGroupId).location().epoch();
      if (unusedEpoch > owner.epoch() && locator.findOwner(name).equals(owner)) {
        assignOwner(owner.groupId(), unusedEpoch + 1, targetGroupId);
        return findInstalledOwner();
      }
    }
    return owner;
  }

  private void assignLatestOwner(List<OwnershipView> views, int targetGroupId) throws IOException {
    int ownerGroupId = -1;
    int epoch = -1;
    int maxEpoch = 0;
    for (int groupId = 0; groupId < views.size(); groupId++) {
      LocationView location = views.get(groupId).location();
      maxEpoch =
          Math.max(maxEpoch, Math.max(location.epoch(), views.get(groupId).presentedEpoch()));
      if (location.ownerGroupId() == groupId && location.epoch() > epoch) {
        ownerGroupId = groupId;
        epoch = location.epoch();
      }
    }
    if (ownerGroupId < 0) {
      throw new AdminException("Another command is moving " + name + "; repeat this one");
    }
    if (maxEpoch > epoch) {
      // The lost epoch is skipped, because the database has a term of a log that no longer exists.
      epoch = maxEpoch + 1;
      if (ownerGroupId == targetGroupId) {
        ownerGroupId = moveToOtherGroup(ownerGroupId, epoch++, views.size());
      }
      assignOwner(ownerGroupId, epoch, targetGroupId);
      ownerGroupId = targetGroupId;
    }
    for (int groupId = 0; groupId < views.size(); groupId++) {
      OwnershipView view = views.get(groupId);
      if (view.location().ownerGroupId() == groupId
          || view.location().epoch() > 0
          || view.presentedEpoch() > 0) {
        assignOwner(groupId, epoch, ownerGroupId);
      }
    }
  }

  /** Only a move raises the epoch, so a resource that stays in its group moves away and back. */
  private int moveToOtherGroup(int groupId, int epoch, int groupCount) throws IOException {
    if (groupCount == 1) {
      throw new AdminException(
          name + " has moved to a group that the cluster lacks; repeat `quorate groups add` first");
    }
    int otherGroupId = (groupId + 1) % groupCount;
    assignOwner(groupId, epoch, otherGroupId);
    return otherGroupId;
  }

  /** Follows the moves, and repeats each that its target has lost. */
  private Owner findInstalledOwner() throws IOException {
    Owner owner = locator.findOwner(name);
    for (; owner.isLost(); owner = locator.findOwner(name)) {
      var _ =
          leaders.callLeader(
              new AdminRequest.RepeatMove(owner.previousGroupId(), name.value()), Boolean.class);
    }
    return owner;
  }

  private void assignOwner(int groupId, int epoch, int ownerGroupId) throws IOException {
    ResourceChange change =
        leaders.callLeader(
            groupId,
            new AdminRequest.AssignOwner(groupId, name.value(), epoch, ownerGroupId),
            ResourceChange.class,
            each -> each.isDone() || each.refusal() != null);
    if (change.refusal() != null) {
      throw new AdminException(change.refusal());
    }
  }
}
