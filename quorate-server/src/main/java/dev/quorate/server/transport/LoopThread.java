package dev.quorate.server.transport;

import dev.quorate.protocol.Batching;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.core.DataDirectory;
import dev.quorate.server.core.HostedGroup;
import dev.quorate.server.core.LoopCore;
import dev.quorate.server.core.PeerMessage;
import dev.quorate.server.wire.Directory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * A thread that runs any number of {@link GroupLoop}s. They share its turns, and so one write to
 * each peer per turn.
 */
final class LoopThread implements PeerLinks.Listener {
  /** From this load level, the pause between turns is longer than a poll. */
  private static final int MAX_POLLING_LEVEL = 20;

  private final NodeContext context;
  private final boolean mayPoll;
  private final EventLoop eventLoop;
  private final List<GroupLoop> allLoops;
  private final List<GroupLoop> loops = new ArrayList<>();
  private final PeerLinks peers;
  private IntPredicate removedNodes = _ -> false;
  private Supplier<List<String>> revocationSource = List::of;
  private Consumer<List<String>> revocationHandler = _ -> {};
  private int roundTripUs;
  private int batchLevel;
  private boolean isTickScheduled;

  LoopThread(NodeContext context, int threadIndex, EventLoop eventLoop, List<GroupLoop> allLoops) {
    this.context = context;
    mayPoll = context.config().runtime().mayPoll(Runtime.getRuntime().availableProcessors());
    this.eventLoop = eventLoop;
    this.allLoops = allLoops;
    peers = new PeerLinks(context, eventLoop, threadIndex, this);
    eventLoop.setInputServer(this::serveInput);
    eventLoop.setTurnFinisher(this::finishTurn);
    eventLoop.setWorkAfterOutput(this::applyFollowerEntries);
  }

  void start(DataDirectory dataDirectory) {
    removedNodes = dataDirectory::isNodeRemoved;
    revocationSource = dataDirectory::listRevokedSerialNumbers;
    revocationHandler = dataDirectory::addRevocations;
    eventLoop.start();
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  PeerLinks getPeers() {
    return peers;
  }

  int getRoundTripUs() {
    return roundTripUs;
  }

  int getBatchLevel() {
    return batchLevel;
  }

  void addLoop(GroupLoop loop) {
    loops.add(loop);
    scheduleTick();
  }

  void removeLoop(GroupLoop loop) {
    loops.remove(loop);
  }

  /** Keeps an idle thread connected, so that a loop which moves to it waits for no handshake. */
  void sendKeepAlives(List<NodeEndpoint> nodes) {
    PeerMessage empty =
        new PeerMessage.Gossip(context.config().nodeId(), Directory.getDefaultInstance());
    eventLoop.execute(() -> nodes.forEach(node -> peers.sendMessage(node, empty)));
  }

  @Override
  public void handleMessage(PeerMessage message) {
    if (message instanceof PeerMessage.Gossip gossip) {
      // They take effect before the next message, which may be for another loop.
      revocationHandler.accept(gossip.directory().getRevokedSerialNumbersList());
    }
    GroupLoop recipient = allLoops.get(context.layout().findRecipientIndex(message));
    if (loops.contains(recipient)) {
      recipient.getCore().handleMessage(message);
    } else {
      recipient.postMessages(List.of(message));
    }
  }

  @Override
  public void handlePeerDisconnected(int nodeId) {
    loops.forEach(loop -> loop.getCore().handlePeerDisconnected(nodeId));
  }

  @Override
  public boolean isNodeRemoved(int nodeId) {
    return removedNodes.test(nodeId);
  }

  @Override
  public List<String> listRevocations() {
    return revocationSource.get();
  }

  /** Moves the loops that were assigned to other threads. It must not run within a task. */
  private void releaseLoops() {
    for (int index = loops.size() - 1; index >= 0; index--) {
      if (loops.get(index).isMoveDue()) {
        loops.get(index).moveToAssignedThread();
      }
    }
  }

  private boolean serveInput() {
    boolean hasWork = false;
    for (GroupLoop loop : loops) {
      hasWork |= loop.serveInput();
    }
    for (GroupLoop loop : loops) {
      hasWork |= loop.hasTasks();
    }
    return hasWork;
  }

  private boolean finishTurn() {
    releaseLoops();
    boolean hasWork = false;
    for (GroupLoop loop : loops) {
      hasWork |= loop.finishTurn();
    }
    // The answers to messages between these loops share this turn's writes.
    for (GroupLoop loop : loops) {
      hasWork |= loop.hasTasks() && loop.finishTurn();
    }
    return hasWork;
  }

  private boolean applyFollowerEntries() {
    boolean hasWork = false;
    for (GroupLoop loop : loops) {
      hasWork |= loop.getCore().applyFollowerEntries() || loop.hasTasks();
    }
    return hasWork;
  }

  private void scheduleTick() {
    if (!isTickScheduled && !loops.isEmpty()) {
      isTickScheduled = true;
      eventLoop.scheduleOnce(this::tick, LoopCore.TICK_INTERVAL_MS);
    }
  }

  private void tick() {
    roundTripUs = peers.findShortestRoundTripUs();
    // On a slower network a wake-up is a small part of a wait, and the added packets would cost a
    // lock's holder more than the pauses do.
    boolean isNetworkFast = roundTripUs < Batching.FAST_ROUND_TRIP_US;
    int loadLevel = context.loadLevel().getLevel();
    batchLevel =
        Batching.computeBatchLevel(
            loadLevel, roundTripUs, context.loadLevel().getRequestsPerS() / allLoops.size());
    if (isNetworkFast && isAnyLockContended()) {
      loadLevel = 0;
      roundTripUs = 0;
    }
    eventLoop.setTurnIntervalNanos(Batching.computeTurnIntervalNanos(loadLevel, roundTripUs));
    eventLoop.setPolling(mayPoll && isNetworkFast && loadLevel < MAX_POLLING_LEVEL);
    loops.forEach(loop -> loop.getCore().tick());
    isTickScheduled = false;
    scheduleTick();
  }

  private boolean isAnyLockContended() {
    for (GroupLoop loop : loops) {
      for (HostedGroup group : loop.getCore().listGroups()) {
        if (group.getCoordinator().isAnyLockContended()) {
          return true;
        }
      }
    }
    return false;
  }
}
