package dev.quorate.server.admin;

import dev.quorate.coordinator.GroupInspector.LocationView;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import java.io.IOException;

/** Finds the owner of a resource, by following its moves from the group that its name gives. */
record ResourceLocator(LeaderCaller leaders) {
  /**
   * The end of the search.
   *
   * @param previousGroupId the group that has named {@code groupId}, or -1
   * @param isLost whether the group lacks the move, as after a forced recovery
   */
  record Owner(int groupId, int epoch, int previousGroupId, boolean isLost) {}

  int findOwnerGroupId(ResourceName name) throws IOException {
    return findOwner(name).groupId();
  }

  /** Waits for a move that is in progress. */
  Owner findOwner(ResourceName name) throws IOException {
    Owner owner = new Owner(name.computeGroupId(leaders.getFoundingGroupCount()), 0, -1, false);
    // Nothing moves before the switch, and a node of release 0.3 would refuse the request.
    if (leaders.getCachedStatus().getFormat().version() < FormatVersions.V4) {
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
