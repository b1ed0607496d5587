package dev.quorate.coordinator.leader.session;

import dev.quorate.coordinator.ClientConnection;
import dev.quorate.protocol.Batching;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.wire.ArrivalIndex;
import dev.quorate.protocol.wire.DeclarationSet;
import dev.quorate.protocol.wire.LogPosition;
import dev.quorate.protocol.wire.MinCheckpoint;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.ResourceDeclarations;
import dev.quorate.protocol.wire.Topology;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One client connection at the leader: the resources it attached, and its unsent replies. Under
 * load, a request batch gets one reply frame for its decisions and one for its other requests.
 */
public final class ClientSession {
  /** With {@link #MAX_ORDER_BYTES_PER_FRAME}, keeps a frame well below the size limit. */
  private static final int MAX_REPLIES_PER_FRAME = 16_384;

  private static final int MAX_ORDER_BYTES_PER_FRAME = 1 << 20;

  private static final int INITIAL_ID_CAPACITY = 16;
  private static final int MAX_RETAINED_ID_CAPACITY = 256;

  public final ClientConnection connection;
  public final LongSet resourceIds = new LongLinkedOpenHashSet(2);

  /** By resource id, the reply to the requests of each resource whose attach was redirected. */
  public final Long2ObjectMap<Reply> redirections = new Long2ObjectArrayMap<>();

  private final ClientSessions sessions;
  private final List<AwaitedReplies> incompleteBatches = new ArrayList<>();
  private ReplyBatch.@Nullable Builder replies;

  /** Most replies are these. In the builder, each would cost three cache misses. */
  private long[] succeededIds = new long[INITIAL_ID_CAPACITY];

  private int succeededCount;

  /** The last arguments of {@link #putMinCheckpoint} for the next frame, or 0. */
  private long checkpointResourceId;

  private long minCheckpoint;
  private int replyCount;
  private int orderBytes;
  private int queueDelayMs;
  private boolean isSendScheduled;
  private boolean isClosed;

  ClientSession(ClientConnection connection, ClientSessions sessions) {
    this.connection = connection;
    this.sessions = sessions;
  }

  /** Returns the leader's applied position. */
  public LogPosition getPosition() {
    return sessions.getPosition();
  }

  /** Loads what a reply reads, and returns an arbitrary value. */
  public long prefetchReplies() {
    return replyCount
        + incompleteBatches.size()
        + succeededIds[succeededCount & (INITIAL_ID_CAPACITY - 1)];
  }

  /** Returns how long the latest request batch waited for the event loop. */
  public int getQueueDelayMs() {
    return queueDelayMs;
  }

  void add(Reply reply) {
    getReplies().addReplies(reply);
    orderBytes += reply.hasOrders() ? reply.getSerializedSize() : 0;
    countReply();
    stopAwaitingReply(reply.getRequestId());
  }

  void addSuccess(long requestId) {
    addDeferredSuccess(requestId);
    stopAwaitingReply(requestId);
  }

  /**
   * Adds a success that no caller waits for, to the next frame. A quiet client's ping causes one.
   */
  public void addDeferredSuccess(long requestId) {
    if (succeededCount == succeededIds.length) {
      succeededIds = Arrays.copyOf(succeededIds, 2 * succeededCount);
    }
    succeededIds[succeededCount++] = requestId;
    countReply();
  }

  /**
   * Tells the client that a request waits, so that it holds back no other request for its reply.
   */
  public void reportWait(long requestId) {
    getReplies().addWaitingRequestIds(requestId);
    countReply();
    stopAwaitingReply(requestId);
  }

  public void reportArrivalIndex(long requestId, long index) {
    getReplies()
        .addArrivalIndexes(ArrivalIndex.newBuilder().setRequestId(requestId).setIndex(index));
    countReply();
    sendRepliesIfAny();
  }

  /** Tells the client, in the next frame, which checkpoint a resource's database has stored. */
  public void putMinCheckpoint(long resourceId, long checkpoint) {
    if (resourceId != checkpointResourceId || checkpoint != minCheckpoint) {
      checkpointResourceId = resourceId;
      minCheckpoint = checkpoint;
      ReplyBatch.Builder frame = getReplies();
      MinCheckpoint entry =
          MinCheckpoint.newBuilder().setResourceId(resourceId).setCheckpoint(checkpoint).build();
      for (int index = 0; index < frame.getMinCheckpointsCount(); index++) {
        if (frame.getMinCheckpoints(index).getResourceId() == resourceId) {
          frame.setMinCheckpoints(index, entry);
          return;
        }
      }
      frame.addMinCheckpoints(entry);
    }
  }

  /** Sends a resource's declarations, no later than any reply that is added afterwards (D2). */
  public void sendDeclarations(long resourceId, DeclarationSet declarations) {
    getReplies()
        .addDeclarationSets(
            ResourceDeclarations.newBuilder()
                .setResourceId(resourceId)
                .setDeclarations(declarations));
    orderBytes += declarations.getSerializedSize();
    countReply();
    scheduleSend();
  }

  /** Adds {@code topology} to the next frame. */
  public void putTopology(Topology topology) {
    getReplies().setTopology(topology);
  }

  /** Sends a frame at the end of this turn, even an empty one. */
  public void scheduleSend() {
    if (!isSendScheduled) {
      isSendScheduled = true;
      sessions.scheduleSend(this);
    }
  }

  /**
   * Precedes the requests of {@code batch}, which has waited {@code delayMs} for the event loop.
   */
  public void startRequestBatch(RequestBatch batch, long delayMs) {
    queueDelayMs = (int) delayMs;
    long holdLimitMs = Batching.scaleLimit(Batching.MAX_FRAME_DELAY_MS, sessions.getBatchLevel());
    if (holdLimitMs > 0
        && batch.getBeginsCount() + batch.getAcquiresCount() + batch.getDecidesCount() > 1) {
      AwaitedReplies awaited = new AwaitedReplies(batch);
      incompleteBatches.add(awaited);
      sessions.scheduleBatchTimeout(this, awaited, holdLimitMs);
    }
  }

  /**
   * Notes that a request is answered, or will take long. Sends the replies unless its batch has
   * more of its kind.
   */
  public void stopAwaitingReply(long requestId) {
    for (int index = 0; index < incompleteBatches.size(); index++) {
      AwaitedReplies awaited = incompleteBatches.get(index);
      if (awaited.containsRequest(requestId)) {
        if (awaited.countReply(requestId)) {
          sendRepliesIfAny();
        }
        if (awaited.isComplete()) {
          incompleteBatches.remove(index);
        }
        return;
      }
    }
    sendRepliesIfAny();
  }

  void endRequestBatch(AwaitedReplies awaited) {
    if (incompleteBatches.remove(awaited)) {
      sendRepliesIfAny();
    }
  }

  void flush(LogPosition position) {
    isSendScheduled = false;
    send(position);
  }

  public void close() {
    isClosed = true;
  }

  public boolean isClosed() {
    return isClosed;
  }

  private void sendRepliesIfAny() {
    if (replyCount > 0) {
      scheduleSend();
    }
  }

  private void countReply() {
    if (++replyCount >= MAX_REPLIES_PER_FRAME || orderBytes >= MAX_ORDER_BYTES_PER_FRAME) {
      send(sessions.getPosition());
    }
  }

  private ReplyBatch.Builder getReplies() {
    if (replies == null) {
      replies = ReplyBatch.newBuilder();
    }
    return replies;
  }

  private void send(LogPosition position) {
    ReplyBatch.Builder frame = replies == null ? ReplyBatch.newBuilder() : replies;
    for (int index = 0; index < succeededCount; index++) {
      frame.addSucceededRequestIds(succeededIds[index]);
    }
    if (succeededIds.length > MAX_RETAINED_ID_CAPACITY) {
      succeededIds = new long[INITIAL_ID_CAPACITY];
    }
    int batchLevel = sessions.getBatchLevel();
    if (batchLevel < Batching.FULL_LEVEL) {
      frame.setBatchLevel(batchLevel);
    }
    for (long transactionId : sessions.getUrgentTransactionIds()) {
      frame.addUrgentTransactionIds(transactionId);
    }
    ReplyBatch batch =
        frame
            .setPosition(position)
            .setQueueDelayMs(queueDelayMs)
            .setClusterFormatVersion(
                FormatVersions.encodeVersion(sessions.getClusterFormatVersion()))
            .setSlowLogLatencyMs(sessions.getSlowLogLatencyMs())
            .build();
    replies = null;
    succeededCount = 0;
    checkpointResourceId = 0;
    replyCount = 0;
    orderBytes = 0;
    connection.send(batch);
  }
}
