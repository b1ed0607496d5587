package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.format.ResourceLocation;
import dev.quorate.coordinator.leader.binding.DatabaseBinder;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.coordinator.state.ResourceLocations;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.AttachRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.ResourceOwner;
import dev.quorate.protocol.wire.Status;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Authorizes sessions for resources, and registers a resource when it is first attached. */
public final class AttachedResources {
  public static final int MAX_RESOURCE_COUNT = 4_096;

  /** A running service has connected to a new leader, or after a lost connection, by then. */
  private static final long RECONNECT_TIMEOUT_MS = 3_000;

  /** The timers of a resource are checked this often, however many turns there are. */
  private static final long SCAN_INTERVAL_MS = 10;

  private final LeaderContext context;
  private final Long2ObjectMap<AttachedResource> resourcesById = new Long2ObjectOpenHashMap<>();
  private final List<AttachedResource> resources = new ArrayList<>();
  private final List<AttachedResource> activeResources = new ArrayList<>();
  private long lastScanMs = Long.MIN_VALUE;
  private final LongSet transitionIds = new LongArraySet();
  private final Long2IntLinkedOpenHashMap presentedEpochs = new Long2IntLinkedOpenHashMap();
  private final LostMoveRefusals lostMoveRefusals = new LostMoveRefusals();

  public AttachedResources(LeaderContext context) {
    this.context = context;
    context.state.getResources().forEach(this::addResource);
  }

  /** Returns the resource if {@code request}'s session attached it, and otherwise refuses. */
  public @Nullable AttachedResource authorize(Request request, long resourceId) {
    AttachedResource resource = findAttached(request.session(), resourceId);
    if (resource != null) {
      resource.requestCount++;
    } else if (request.session().redirections.get(resourceId) instanceof Reply redirection) {
      request.reply(redirection.toBuilder());
    } else {
      request.refuse(Status.PERMISSION_DENIED, "The connection has not attached the resource");
    }
    return resource;
  }

  public @Nullable AttachedResource findAttached(ClientSession session, long resourceId) {
    return session.resourceIds.contains(resourceId) ? find(resourceId) : null;
  }

  public void handleSessionClosed(ClientSession session) {
    for (long resourceId : session.resourceIds.toLongArray()) {
      if (find(resourceId) instanceof AttachedResource resource) {
        markActive(resource).lastDisconnectMs = context.nowMs;
        resource.dispatcher.handleSessionClosed(session);
      }
    }
  }

  public @Nullable AttachedResource find(long resourceId) {
    return resourcesById.get(resourceId);
  }

  /** Returns a live view, in the order of registration. */
  public List<AttachedResource> getAll() {
    return resources;
  }

  /** Follows an event that may give {@code resource} work, and returns it. */
  public AttachedResource markActive(AttachedResource resource) {
    if (!resource.isActive) {
      resource.isActive = true;
      activeResources.add(resource);
    }
    return resource;
  }

  /**
   * Returns the resources to flush in this turn. Those are all in one millisecond of each interval,
   * and otherwise the ones that have had an event since.
   */
  public List<AttachedResource> listDueResources() {
    if (context.nowMs >= lastScanMs + SCAN_INTERVAL_MS) {
      lastScanMs = context.nowMs;
      activeResources.forEach(
          resource ->
              resource.isActive = resource.declarations.isChanging() || resource.pauses.isActive());
      activeResources.removeIf(resource -> !resource.isActive);
    }
    return context.nowMs == lastScanMs ? resources : List.copyOf(activeResources);
  }

  /** Starts to remove a resource from the state. Returns why it must stay, or null. */
  public @Nullable String retireResource(AttachedResource resource, boolean discardsOrders) {
    Resource state = resource.state;
    if (resource.attachments.getSessionCount() > 0 || state.getOpenCount() > 0) {
      return "%s has %d connected clients and %d undecided transactions; stop its service first"
          .formatted(state.getName(), resource.attachments.getSessionCount(), state.getOpenCount());
    }
    if (state.getBacklogCount() > 0 && !discardsOrders) {
      return "%s has %d pending phase-two commands, of which %d are undos or confirms; let an instance apply them, or pass --discard-commands"
          .formatted(state.getName(), state.getBacklogCount(), state.getPendingCount());
    }
    if (context.nowMs - resource.lastDisconnectMs < RECONNECT_TIMEOUT_MS) {
      return null; // The caller repeats the request.
    }
    context.proposals.add().addRetiredResourceIds(resource.id);
    resourcesById.remove(resource.id);
    resources.remove(resource);
    activeResources.remove(resource);
    context.alerts.raise(
        context.nowMs,
        "Resource %s is retired with %d pending phase-two commands"
            .formatted(state.getName(), state.getBacklogCount()));
    return null;
  }

  public void handleAttach(ClientSession session, AttachRequest attach) {
    Request request = new Request(session, attach.getRequestId());
    ResourceName name;
    try {
      name = new ResourceName(attach.getResourceName());
    } catch (IllegalArgumentException e) {
      request.refuse(Status.INVALID_REQUEST, String.valueOf(e.getMessage()));
      return;
    }
    long id = name.computeId();
    ResourceLocation location = context.state.getLocations().findLocation(id);
    boolean isFirstGroup = name.computeGroupId(context.foundingGroupCount) == context.groupId;
    if (location == null && !isFirstGroup && attach.getEpoch() == 0) {
      request.refuse(Status.INVALID_REQUEST, "Group " + context.groupId + " does not own " + name);
    } else if (!session.connection.isAuthorized(name)) {
      request.refuse(Status.PERMISSION_DENIED, "The client's certificate does not cover " + name);
    } else if (findRedirection(id, attach) instanceof Reply.Builder redirection) {
      recordPresentedEpoch(id, attach);
      if (!redirection.hasOwner() && getPresentedEpoch(id) > 0) {
        lostMoveRefusals.recordRefusal(name, context.nowMs);
      }
      session.redirections.put(id, redirection.build());
      if (redirection.getOwner().getEpoch() > attach.getEpoch()) {
        session.putTopology(context.runtime.getTopology());
      }
      request.reply(redirection);
    } else {
      session.redirections.remove(id);
      attachResource(request, name, attach);
    }
  }

  /** Stops serving a resource, which must have no session, until {@link #endTransition}. */
  public void startTransition(long resourceId) {
    transitionIds.add(resourceId);
    if (resourcesById.remove(resourceId) instanceof AttachedResource resource) {
      resources.remove(resource);
      activeResources.remove(resource);
      context.enlistedBranches.removeResource(resourceId);
    }
  }

  /** Follows the entry that has frozen or installed a resource. */
  public void endTransition(long resourceId) {
    transitionIds.remove(resourceId);
    if (context.state.findResource(resourceId) instanceof Resource installed) {
      var _ = addResource(installed);
    }
  }

  /** Returns whether this leader has appended a freeze or an installation, and not applied it. */
  public boolean isInTransition(long resourceId) {
    return transitionIds.contains(resourceId);
  }

  /** Returns whether the resource is moving, or has moved to another group. */
  public boolean isElsewhere(long resourceId) {
    return isInTransition(resourceId) || context.state.getLocations().hasLeft(resourceId);
  }

  /** Answers a request that needs no attach, for a resource that {@link #isElsewhere}. */
  public void redirectRequest(Request request, long resourceId) {
    request.session().putTopology(context.runtime.getTopology());
    request.reply(
        Objects.requireNonNull(findRedirection(resourceId, AttachRequest.getDefaultInstance())));
  }

  /** Returns null if this group serves the epoch that {@code attach} names (G3). */
  private Reply.@Nullable Builder findRedirection(long resourceId, AttachRequest attach) {
    ResourceLocations locations = context.state.getLocations();
    int epoch = locations.getEpoch(resourceId);
    int ownerGroupId = locations.getRedirectGroupId(resourceId);
    Reply.Builder reply = Reply.newBuilder().setStatus(Status.MOVED);
    if (isInTransition(resourceId)
        || (locations.hasLeft(resourceId) && ownerGroupId == context.groupId)) {
      return reply.setDetail("The resource is moving to another group");
    } else if (epoch > attach.getEpoch()) {
      return reply.setOwner(ResourceOwner.newBuilder().setGroupId(ownerGroupId).setEpoch(epoch));
    } else if (locations.hasLeft(resourceId)
        || epoch < Math.max(attach.getEpoch(), attach.getStoredEpoch())) {
      if (epoch == attach.getEpoch() && locations.hasLeft(resourceId)) {
        // A lost move may have given the same epoch to this group (G6).
        reply.setOwner(ResourceOwner.newBuilder().setGroupId(ownerGroupId).setEpoch(epoch));
      }
      return reply.setDetail(DatabaseBinder.describeLostMove(context.groupId));
    }
    return null;
  }

  /** Returns the highest epoch that an instance has presented and this group lacks, or 0. */
  public int getPresentedEpoch(long resourceId) {
    int epoch = presentedEpochs.get(resourceId);
    return epoch > context.state.getLocations().getEpoch(resourceId) ? epoch : 0;
  }

  /** Returns the resources that instances expect here, and whose installation this log has lost. */
  public List<ResourceName> listLostResources() {
    return lostMoveRefusals.listNames(context.runtime.getTimeMs()).stream()
        .filter(name -> find(name.computeId()) == null && getPresentedEpoch(name.computeId()) > 0)
        .toList();
  }

  private void recordPresentedEpoch(long resourceId, AttachRequest attach) {
    int epoch = Math.max(attach.getEpoch(), attach.getStoredEpoch());
    if (epoch > context.state.getLocations().getEpoch(resourceId) && !isInTransition(resourceId)) {
      presentedEpochs.putAndMoveToLast(resourceId, Math.max(epoch, getPresentedEpoch(resourceId)));
      if (presentedEpochs.size() > MAX_RESOURCE_COUNT) {
        presentedEpochs.removeFirstInt();
      }
      if (find(resourceId) instanceof AttachedResource resource) {
        resource.binder.recordLostMove();
      }
    }
  }

  private void attachResource(Request request, ResourceName name, AttachRequest attach) {
    long id = name.computeId();
    AttachedResource resource = resourcesById.get(id);
    if (resource == null && resources.size() >= MAX_RESOURCE_COUNT) {
      request.refuse(
          Status.LIMIT_EXCEEDED,
          "A group has at most "
              + MAX_RESOURCE_COUNT
              + " resources; see `quorate resources retire`");
      return;
    }
    if (resource == null) {
      if (!context.memory.checkNewResource(request)) {
        return;
      }
      context.proposals.add(name.value().length()).addRegisteredResourceNames(name.value());
      resource = addResource(context.state.prepareResource(name));
    } else if (!resource.state.getName().equals(name)) {
      request.refuse(
          Status.INVALID_REQUEST, "The id of " + name + " is taken; choose another name");
      return;
    }
    if (resource.attachments.isSuperseded(attach)) {
      request.refuse(Status.PERMISSION_DENIED, "The client has a later connection");
      return;
    }
    for (ClientSession superseded : resource.attachments.addSession(request.session(), attach)) {
      superseded.resourceIds.remove(id);
      resource.dispatcher.handleSessionClosed(superseded);
    }
    request.session().resourceIds.add(id);
    markActive(resource);
    if (attach.getDeclarationsVersion() != resource.state.getDeclarations().getVersion()) {
      request.session().sendDeclarations(id, resource.state.getDeclarations());
    }
    if (attach.hasClaim()) {
      resource.binder.handleClaim(request, attach);
    } else {
      request.reply(Status.OK);
    }
  }

  private AttachedResource addResource(Resource state) {
    AttachedResource resource = new AttachedResource(context, state);
    resourcesById.put(resource.id, resource);
    resources.add(resource);
    return resource;
  }
}
