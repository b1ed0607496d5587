package dev.quorate.server.admin;

import dev.quorate.coordinator.GroupInspector.DeclarationsView;
import dev.quorate.coordinator.GroupInspector.ResourceChange;
import dev.quorate.protocol.ResourceName;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Lists, rebinds and retires resources. A method that changes one returns once that is logged. */
public final class ResourceAdmin {
  private final LeaderCaller leaders;

  /** {@code timeout} limits the wait for the resource's group. */
  public ResourceAdmin(AdminClient client, Duration timeout) {
    leaders = new LeaderCaller(client, timeout);
  }

  /** Returns all resources by name. Unlike a status, it fails unless every leader answers. */
  public List<ResourceStatus> listResources() throws IOException {
    List<ResourceStatus> resources = new ArrayList<>();
    for (int groupId = 0; groupId < leaders.getGroupCount(); groupId++) {
      resources.addAll(listResources(groupId));
    }
    resources.sort(Comparator.comparing(ResourceStatus::name));
    return resources;
  }

  /** Asks the leader of the resource's group. */
  public Optional<ResourceStatus> findResource(ResourceName name) throws IOException {
    return listResources(findGroupId(name)).stream()
        .filter(resource -> resource.name().equals(name.value()))
        .findFirst();
  }

  public Optional<DeclarationsView> findDeclarations(ResourceName name) throws IOException {
    return Stream.of(
            leaders.callLeader(
                new AdminRequest.GetDeclarations(findGroupId(name), name.value()),
                DeclarationsView[].class))
        .findFirst();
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

  private List<ResourceStatus> listResources(int groupId) throws IOException {
    return List.of(
        leaders.callLeader(new AdminRequest.ListResources(groupId), ResourceStatus[].class));
  }

  private int findGroupId(ResourceName name) throws IOException {
    return new ResourceLocator(leaders).findOwnerGroupId(name);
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
