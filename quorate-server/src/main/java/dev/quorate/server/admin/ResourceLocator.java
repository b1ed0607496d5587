package dev.quorate.server.admin;

import dev.quorate.coordinator.GroupInspector.LocationView;
import dev.quorate.coordinator.GroupInspector.OwnershipView;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the owner of a resource, by following its moves from the group that its name gives. */
record ResourceLocator(GroupLeaders leaders) {
  /**
   * The end of the search.
   *
   * @param previousGroupId the group that has named {@code groupId}, or -1
   * @param isLost whether the group lacks the move, as after a forced recovery
   */
  record Owner(int groupId, int epoch, int previousGroupId, boolean isLost) {}

  /** Returns the group with the latest copy, also if an earlier owner has lost the move. */
  int findOwnerGroupId(ResourceName name) throws IOException {
    Owner owner = findOwner(name);
    return listViewsIfUnconfirmed(name, owner).stream()
        .map(OwnershipView::location)
        .filter(location -> location.epoch() > owner.epoch())
        .max(Comparator.comparingInt(LocationView::epoch))
        .map(LocationView::ownerGroupId)
        .orElse(owner.groupId());
  }

  /**
   * Returns what each group knows of the resource, by group id, if {@code owner} may have lost a
   * move. Otherwise the list is empty, and no other group has to be available.
   */
  List<OwnershipView> listViewsIfUnconfirmed(ResourceName name, Owner owner) throws IOException {
    List<OwnershipView> views = new ArrayList<>();
    if (canInspectOwnership() && inspectOwnership(name, owner.groupId()).isUnconfirmed()) {
      for (int groupId = 0; groupId < leaders.getGroupCount(); groupId++) {
        views.add(inspectOwnership(name, groupId));
      }
    }
    return views;
  }

  /** A node of an earlier release would refuse the requests. */
  boolean canInspectOwnership() throws IOException {
    ClusterFormat format = leaders.getFormat();
    return format.version() >= FormatVersions.V4 && format.outdatedNodeIds().isEmpty();
  }

  /** Waits for a move that is in progress. */
  OwnershipView inspectOwnership(ResourceName name, int groupId) throws IOException {
    return leaders.callLeader(
        groupId,
        new AdminRequest.InspectOwnership(groupId, name.value()),
        OwnershipView.class,
        view -> !view.location().isMoving());
  }

  /** Waits for a move that is in progress. */
  Owner findOwner(ResourceName name) throws IOException {
    Owner owner = new Owner(name.computeGroupId(leaders.getFoundingGroupCount()), 0, -1, false);
    // Nothing moves before the switch, and a node of release 0.3 would refuse the request.
    if (leaders.getFormat().version() < FormatVersions.V4) {
      return owner;
    }
    while (true) {
      int groupId = owner.groupId();
      LocationView location =
          leaders.callLeader(
              groupId,
              new AdminRequest.LocateResource(groupId, name.value()),
              LocationView.class,
              view -> !view.isMoving());
      if (location.epoch() < owner.epoch()) {
        return new Owner(groupId, owner.epoch(), owner.previousGroupId(), /* isLost= */ true);
      } else if (location.ownerGroupId() == groupId) {
        return new Owner(groupId, location.epoch(), owner.previousGroupId(), /* isLost= */ false);
      }
      owner = new Owner(location.ownerGroupId(), location.epoch(), groupId, /* isLost= */ false);
    }
  }
}
