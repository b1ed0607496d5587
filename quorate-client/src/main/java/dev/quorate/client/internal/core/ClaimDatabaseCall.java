package dev.quorate.client.internal.core;

import dev.quorate.client.DatabaseIdentity;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.DatabaseClaim;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Presents a database to its resource group. The result is the accepted server's id. */
final class ClaimDatabaseCall extends FutureCall<Long> {
  private final Dispatcher dispatcher;
  private final ResourceRoute resource;
  private final long serverId;
  private final DatabaseClaim claim;
  private @Nullable GroupSession session;

  ClaimDatabaseCall(Dispatcher dispatcher, ResourceRoute resource, DatabaseIdentity identity) {
    super(
        resource.groupId(), dispatcher.getRequestTimeoutNanos() + Limits.TAKEOVER_DELAY.toNanos());
    this.dispatcher = dispatcher;
    this.resource = resource;
    serverId = DatabaseIdentity.computeId(identity.server());
    claim =
        DatabaseClaim.newBuilder()
            .setDescription(identity.server())
            .setEndpointId(DatabaseIdentity.computeId(identity.endpoint()))
            .setCheckpoint(identity.checkpoint())
            .setPosition(WireConversions.parsePosition(identity.signedPosition()))
            .setRole(DatabaseClaim.Role.valueOf(identity.role().name()))
            .build();
  }

  @Override
  void addTo(RequestFrame frame, long requestId, long nowNanos) {
    frame.addRequest(
        RequestBatch.ATTACHES_FIELD_NUMBER,
        Objects.requireNonNull(session)
            .createAttach(resource, requestId)
            .setServerId(serverId)
            .setClaim(claim)
            .build());
  }

  @Override
  ResourceRoute getRoutedResource() {
    return resource;
  }

  @Override
  void routeToGroup(Dispatcher unused, long nowNanos) {
    repeatInSession(dispatcher.getSession(resource.groupId()), nowNanos);
  }

  @Override
  void repeatInSession(GroupSession owner, long nowNanos) {
    session = owner;
    owner.submit(this, nowNanos);
  }

  @Override
  Long convertReply(Reply reply) {
    if (reply.getStatus() != Status.OK) {
      throw WireConversions.convertRefusal("The database check of " + resource.name(), reply);
    }
    resource.view().serverId = serverId;
    return serverId;
  }
}
