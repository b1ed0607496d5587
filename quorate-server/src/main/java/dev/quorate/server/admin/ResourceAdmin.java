package dev.quorate.server.admin;

import dev.quorate.coordinator.GroupInspector.ResourceChange;
import dev.quorate.protocol.ResourceName;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Rebinds and retires resources. Each method returns once the change is logged. */
public final class ResourceAdmin {
  private final LeaderCaller leaders;

  /** {@code timeout} limits the wait for the resource's group. */
  public ResourceAdmin(AdminClient client, Duration timeout) {
    leaders = new LeaderCaller(client, timeout);
  }

  /** Makes the server with {@code serverId} the resource's only database. */
  public void rebindResource(ResourceName name, long serverId) throws IOException {
    long commandId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    applyChange(
        new AdminRequest.RebindResource(findGroupId(name), name.value(), serverId, commandId));
  }

  /** Removes a resource and its binding. It does nothing if the cluster has no such resource. */
  public void retireResource(ResourceName name, boolean discardsOrders) throws IOException {
    applyChange(new AdminRequest.RetireResource(findGroupId(name), name.value(), discardsOrders));
  }

  private int findGroupId(ResourceName name) throws IOException {
    return name.computeGroupId(leaders.getGroupCount());
  }

  private void applyChange(AdminRequest.ToLeader request) throws IOException {
    ResourceChange change =
        leaders.callLeader(
            request.groupId(),
            request,
            ResourceChange.class,
            each -> each.isDone() || each.refusal() != null);
    if (change.refusal() != null) {
      throw new AdminException(change.refusal());
    }
  }
}
