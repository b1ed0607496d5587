package dev.quorate.coordinator.warmup;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.quorate.coordinator.ClientConnection;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a {@link VirtualCluster}. It encodes its frames, as the node's connections do.
 */
final class VirtualConnection implements ClientConnection {
  private final VirtualCluster cluster;
  private final int groupId;
  private final Map<Long, Consumer<Reply>> callbacks = new HashMap<>();
  private RequestBatch.@Nullable Builder frame;
  private long lastRequestId;
  private long appliedIndex;
  private long declarationsVersion;

  VirtualConnection(VirtualCluster cluster, int groupId) {
    this.cluster = cluster;
    this.groupId = groupId;
  }

  /** Returns the id of a new request, whose reply {@code onReply} will get. */
  long allocateRequestId(Consumer<Reply> onReply) {
    callbacks.put(++lastRequestId, onReply);
    return lastRequestId;
  }

  /** Returns the open frame, which is sent after one hop. */
  RequestBatch.Builder getFrame() {
    if (frame == null) {
      RequestBatch.Builder opened = RequestBatch.newBuilder();
      cluster.scheduleTask(VirtualCluster.HOP_US, () -> sendFrame(opened));
      frame = opened;
    }
    return frame;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  long getDeclarationsVersion() {
    return declarationsVersion;
  }

  @Override
  public void send(ReplyBatch replies) {
    var _ = replies.toByteArray();
    cluster.scheduleTask(VirtualCluster.HOP_US, () -> handleReplies(replies));
  }

  @Override
  public void disconnect() {}

  @Override
  public boolean isAuthorized(ResourceName resource) {
    return true;
  }

  @Override
  public String getName() {
    return "warm-up";
  }

  private void sendFrame(RequestBatch.Builder requests) {
    frame = null;
    try {
      RequestBatch parsed = RequestBatch.parseFrom(requests.build().toByteArray());
      cluster.sendToLeader(groupId, leader -> leader.handleRequests(this, parsed, 0));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void handleReplies(ReplyBatch replies) {
    appliedIndex = replies.getPosition().getIndex();
    if (replies.getDeclarationSetsCount() > 0) {
      declarationsVersion = replies.getDeclarationSets(0).getDeclarations().getVersion();
    }
    for (long requestId : replies.getSucceededRequestIdsList()) {
      completeRequest(requestId, Reply.getDefaultInstance());
    }
    for (Reply reply : replies.getRepliesList()) {
      completeRequest(reply.getRequestId(), reply);
    }
  }

  private void completeRequest(long requestId, Reply reply) {
    if (callbacks.remove(requestId) instanceof Consumer<Reply> onReply) {
      onReply.accept(reply);
    }
  }
}
