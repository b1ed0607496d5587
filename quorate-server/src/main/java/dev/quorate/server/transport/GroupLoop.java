package dev.quorate.server.transport;

import dev.quorate.protocol.Batching;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.core.DataDirectory;
import dev.quorate.server.core.LoopCore;
import dev.quorate.server.core.LoopRuntime;
import dev.quorate.server.core.PeerMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Runs a {@link LoopCore} on a real event loop, with real connections to its peers. */
final class GroupLoop implements LoopRuntime {
  /** Each batch is one turn of another loop, so this is seconds of backlog under load. */
  private static final int MAX_MAILBOX_BATCH_COUNT = 8_192;

  private final NodeContext context;
  private final int loopIndex;
  private final EventLoop eventLoop;
  private final IntFunction<GroupLoop> loopsByIndex;
  private final AtomicInteger mailboxBatchCount = new AtomicInteger();
  private final Int2ObjectMap<PeerLink> links = new Int2ObjectOpenHashMap<>();

  /** Snapshots have connections of their own, so that heartbeats never queue behind them. */
  private final Int2ObjectMap<PeerLink> bulkLinks = new Int2ObjectOpenHashMap<>();

  /** The connections that peers have opened and that {@link #links} have yet to adopt. */
  private final Int2ObjectMap<PeerConnection> acceptedConnections = new Int2ObjectOpenHashMap<>();

  private @Nullable LoopCore core;
  private int roundTripUs;

  GroupLoop(
      NodeContext context,
      int loopIndex,
      EventLoop eventLoop,
      IntFunction<GroupLoop> loopsByIndex) {
    this.context = context;
    this.loopIndex = loopIndex;
    this.eventLoop = eventLoop;
    this.loopsByIndex = loopsByIndex;
  }

  /** Opens the loop's groups. It must be the loop's first task. */
  void openCore(DataDirectory dataDirectory) {
    SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
    LoopCore opened =
        new LoopCore(
            context.config(),
            dataDirectory,
            context.heap(),
            context.layout(),
            loopIndex,
            this,
            random);
    core = opened;
    eventLoop.setTurnFinisher(opened::finishTurn);
    eventLoop.setRoundTripSource(this::getRoundTripUs);
    eventLoop.scheduleRepeatedly(this::tick, LoopCore.TICK_INTERVAL_MS);
  }

  /** Returns the core, which only this loop may use. */
  LoopCore getCore() {
    return Objects.requireNonNull(core, "The loop has not opened its core");
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Returns the listener for a peer's channel. Two nodes share the one that the lower id opens. */
  PeerConnection acceptPeer(FramedChannel channel, int peerNodeId) {
    return new PeerConnection(
        channel,
        getCore(),
        peerNodeId,
        connection -> {
          if (peerNodeId < context.config().nodeId()) {
            acceptedConnections.put(peerNodeId, connection);
          }
        });
  }

  @Override
  public void execute(Runnable task) {
    eventLoop.execute(task);
  }

  @Override
  public long getMonotonicTimeMs() {
    return EventLoop.getMonotonicTimeMs();
  }

  @Override
  public void sendToNode(NodeEndpoint node, PeerMessage message) {
    Int2ObjectMap<PeerLink> linksByNodeId = message.isBulk() ? bulkLinks : links;
    PeerLink link = linksByNodeId.get(node.id());
    if (link == null || !link.getPeer().equals(node)) {
      Runnable disconnectionHandler =
          message.isBulk() ? () -> {} : () -> getCore().handlePeerDisconnected(node.id());
      link = new PeerLink(context, eventLoop, getCore(), loopIndex, node, disconnectionHandler);
      linksByNodeId.put(node.id(), link);
    }
    if (!message.isBulk()
        && acceptedConnections.remove(node.id()) instanceof PeerConnection accepted
        && accepted.isOpen()) {
      link.adoptConnection(accepted);
    }
    link.sendMessage(message);
  }

  @Override
  public void flushPeerMessages() {
    eventLoop.flushPeerChannels();
  }

  @Override
  public int getRoundTripUs() {
    return roundTripUs;
  }

  @Override
  public boolean isLinkFailing(int nodeId) {
    PeerLink link = links.get(nodeId);
    return link != null && link.isFailing();
  }

  @Override
  public void sendToLoop(int targetLoopIndex, List<PeerMessage> messages) {
    GroupLoop target = loopsByIndex.apply(targetLoopIndex);
    if (target.mailboxBatchCount.get() < MAX_MAILBOX_BATCH_COUNT) {
      target.mailboxBatchCount.incrementAndGet();
      target.execute(() -> target.handleMailboxBatch(messages));
    }
  }

  private void handleMailboxBatch(List<PeerMessage> messages) {
    mailboxBatchCount.decrementAndGet();
    messages.forEach(getCore()::handleMessage);
  }

  private void tick() {
    roundTripUs =
        links.values().stream()
            .filter(link -> !link.isFailing())
            .mapToInt(PeerLink::getRoundTripUs)
            .filter(linkUs -> linkUs > 0)
            .min()
            .orElse(0);
    // On a slower network the added packets would cost the lock's holder more than the waits do.
    boolean shouldPoll =
        Batching.computeTurnIntervalNanos(roundTripUs) < EventLoop.POLL_NANOS
            && getCore().listGroups().stream()
                .anyMatch(group -> group.getCoordinator().isAnyLockContended());
    eventLoop.setPolling(shouldPoll);
    if (shouldPoll) {
      roundTripUs = 0;
    }
    getCore().tick();
  }
}
