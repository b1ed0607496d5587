package dev.quorate.server.admin;

import dev.quorate.coordinator.GroupInspector.LocationView;
import dev.quorate.coordinator.GroupInspector.OwnershipView;
import dev.quorate.coordinator.GroupInspector.ResourceChange;
import dev.quorate.protocol.ResourceName;
import dev.quorate.server.admin.ResourceLocator.Owner;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Makes the groups agree on a resource's owner after a forced recovery has lost moves (G6). Every
 * step can be repeated. See journal/decisions/coordinator/lost-moves.md.
 */
final class LostMoveRepair {
  private final GroupLeaders leaders;
  private final ResourceLocator locator;
  private final ResourceName name;

  LostMoveRepair(GroupLeaders leaders, ResourceName name) {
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
    if (!locator.canInspectOwnership()) {
      return owner;
    }
    // A confirmed owner needs only the target. The other groups may still have outdated copies.
    boolean isUnconfirmed = locator.inspectOwnership(name, owner.groupId()).isUnconfirmed();
    Map<Integer, OwnershipView> views = new TreeMap<>();
    for (int groupId = 0; groupId < leaders.getGroupCount(); groupId++) {
      if (isUnconfirmed
          || groupId == owner.groupId()
          || groupId == targetGroupId
          || leaders.hasLeader(groupId)) {
        views.put(groupId, locator.inspectOwnership(name, groupId));
      }
    }
    // The views contradict each other if another command has moved the resource meanwhile.
    Owner current = locator.findOwner(name);
    if (current.groupId() == owner.groupId() && current.epoch() == owner.epoch()) {
      assignEverywhere(views, findLatestCopy(views), targetGroupId);
    }
    return findInstalledOwner();
  }

  /**
   * Returns the copy with the highest epoch, unless the database has used another since. That
   * follows if the source of a move lost it before any instance had reached the target.
   */
  private LocationView findLatestCopy(Map<Integer, OwnershipView> views) throws AdminException {
    List<OwnershipView> copies =
        views.entrySet().stream()
            .filter(entry -> entry.getValue().location().ownerGroupId() == entry.getKey())
            .map(Map.Entry::getValue)
            .toList();
    OwnershipView highest =
        copies.stream()
            .max(Comparator.comparingInt(copy -> copy.location().epoch()))
            .orElseThrow(
                () ->
                    new AdminException("Another command is moving " + name + "; repeat this one"));
    return copies.stream()
        .filter(copy -> copy.checkpoint() > highest.checkpoint())
        .filter(copy -> highest.checkpoint() > 0 || !copy.isUnconfirmed())
        .max(Comparator.comparingLong(OwnershipView::checkpoint))
        .orElse(highest)
        .location();
  }

  /** Keeps the state of {@code copy}, and drops every other. It changes nothing without a loss. */
  private void assignEverywhere(
      Map<Integer, OwnershipView> views, LocationView copy, int targetGroupId) throws IOException {
    int ownerGroupId = copy.ownerGroupId();
    int epoch = copy.epoch();
    int lostEpoch = findLostEpoch(views.values(), copy);
    if (lostEpoch > 0) {
      // The lost epoch is skipped, because the database has a term of a log that no longer exists.
      epoch = lostEpoch + 1;
      if (ownerGroupId == targetGroupId) {
        ownerGroupId = moveToOtherGroup(ownerGroupId, epoch++, views.keySet());
      }
      assignOwner(ownerGroupId, epoch, targetGroupId);
      ownerGroupId = targetGroupId;
    }
    for (Map.Entry<Integer, OwnershipView> entry : views.entrySet()) {
      LocationView location = entry.getValue().location();
      if (location.epoch() < epoch
          && (location.ownerGroupId() == entry.getKey()
              || entry.getValue().presentedEpoch() > 0
              || lacksInstallation(entry.getKey(), location, views.values())
              || (lostEpoch > 0 && location.epoch() > 0))) {
        assignOwner(entry.getKey(), epoch, ownerGroupId);
      }
    }
  }

  /** Such a group would drop the outcomes that are redirected to it, or send them back. */
  private static boolean lacksInstallation(
      int groupId, LocationView location, Collection<OwnershipView> views) {
    return views.stream()
        .map(OwnershipView::location)
        .anyMatch(other -> other.ownerGroupId() == groupId && other.epoch() > location.epoch());
  }

  /** Returns the highest epoch that follows or contradicts that of {@code copy}, or 0. */
  private static int findLostEpoch(Collection<OwnershipView> views, LocationView copy) {
    int lostEpoch = 0;
    for (OwnershipView view : views) {
      if (view.presentedEpoch() > copy.epoch()) {
        lostEpoch = Math.max(lostEpoch, view.presentedEpoch());
      }
      if (view.location().epoch() >= copy.epoch() && !view.location().equals(copy)) {
        lostEpoch = Math.max(lostEpoch, view.location().epoch());
      }
    }
    return lostEpoch;
  }

  /** Only a move raises the epoch, so a resource that stays in its group moves away and back. */
  private int moveToOtherGroup(int groupId, int epoch, Set<Integer> availableIds)
      throws IOException {
    int groupCount = leaders.getGroupCount();
    if (groupCount == 1) {
      throw new AdminException(
          name + " has moved to a group that the cluster lacks; repeat `quorate groups add` first");
    }
    int otherGroupId =
        availableIds.stream()
            .filter(id -> id != groupId)
            .findFirst()
            .orElse((groupId + 1) % groupCount);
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
