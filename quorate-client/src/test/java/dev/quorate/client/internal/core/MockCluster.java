package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.ScriptedReplies;
import dev.quorate.client.ServerAddress;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.GroupRoute;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.NodeAddress;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.Redirect;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Topology;
import dev.quorate.protocol.wire.Welcome;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Three mock nodes on virtual time. Group g starts with its leader on node g mod 3 + 1. */
final class MockCluster implements ClientEnvironment {
  static final int GROUP_COUNT = 6;

  private record Event(long timeNanos, long sequence, Runnable task) {}

  final ScriptedReplies[] scripts = new ScriptedReplies[GROUP_COUNT];
  final List<MockConnection> connections = new ArrayList<>();
  final List<RequestBatch> leaderFrames = new ArrayList<>();
  final Set<Integer> unreachableNodeIds = new HashSet<>();
  List<Integer> nodeIds = List.of(1, 2, 3);
  long oneWayDelayNanos = 200_000;
  long handshakeNanos;

  /** Until then, the nodes are completing the handshakes of other clients of the process. */
  private long otherHandshakesEndNanos = Long.MIN_VALUE;

  int homeGroupCount;

  /** How long a task waits for the event loop. */
  long loopDelayNanos;

  /** The part of a handshake for which all connections share one processor. */
  long handshakeCpuNanos;

  Welcome.Builder welcome = Welcome.newBuilder().setClusterId("cluster");

  private final int[] leaderNodeIds = {1, 2, 3, 1, 2, 3};
  private final long[] terms = {1, 1, 1, 1, 1, 1};
  private final Set<Integer> crashedNodeIds = new HashSet<>();
  private final Set<Integer> pausedNodeIds = new HashSet<>();
  private final List<Runnable> pausedTasks = new ArrayList<>();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private final SplittableRandom random;
  private long handshakeQueueEndNanos;
  private long nowNanos;
  private long lastSequence;

  MockCluster(long seed) {
    random = new SplittableRandom(seed);
    Arrays.setAll(scripts, groupId -> new ScriptedReplies());
  }

  static ClientConfig.Builder createConfig() {
    return ClientConfig.builder().setSeeds("node:2");
  }

  ClientCore connectClient(ClientConfig.Builder config, int clientIndex) {
    return runUntilDone(ClientCore.connectAsync(config.build(), this, clientIndex)).join();
  }

  void runFor(long durationMs) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(durationMs);
    while (!events.isEmpty() && events.peek().timeNanos() <= endNanos) {
      runNextEvent();
    }
    nowNanos = endNanos;
  }

  <T> CompletableFuture<T> runUntilDone(CompletableFuture<T> future) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(60_000);
    while (!future.isDone()) {
      if (nowNanos > endNanos) {
        throw new AssertionError("The future is not done after 60 s of virtual time");
      }
      runNextEvent();
    }
    return future;
  }

  long measureMs(Supplier<CompletableFuture<?>> operation) {
    long startNanos = nowNanos;
    var unused = runUntilDone(operation.get());
    return (nowNanos - startNanos) / 1_000_000;
  }

  void setLeader(int groupId, int nodeId) {
    leaderNodeIds[groupId] = nodeId;
    terms[groupId]++;
  }

  void crashNode(int nodeId) {
    crashedNodeIds.add(nodeId);
    listOpenConnections().stream().filter(open -> open.nodeId == nodeId).forEach(this::reset);
  }

  void reset(MockConnection connection) {
    connection.respond(
        () -> {
          connection.close();
          connection.listener.handleClosed("connection reset");
        });
  }

  void restartNode(int nodeId) {
    crashedNodeIds.remove(nodeId);
  }

  void pauseNode(int nodeId) {
    pausedNodeIds.add(nodeId);
  }

  void resumeNodes() {
    pausedNodeIds.clear();
    pausedTasks.forEach(this::execute);
    pausedTasks.clear();
  }

  List<MockConnection> listOpenConnections() {
    return connections.stream().filter(connection -> !connection.isClosed).toList();
  }

  <T> List<T> listRequests(Function<RequestBatch, List<T>> kind) {
    return leaderFrames.stream().flatMap(frame -> kind.apply(frame).stream()).toList();
  }

  /** Answers the latest poll on the only open connection. */
  void deliverOrders(OrderBatch orders) {
    var polls = listRequests(RequestBatch::getPollsList);
    Reply.Builder reply =
        Reply.newBuilder().setRequestId(polls.get(polls.size() - 1).getRequestId());
    listOpenConnections()
        .get(0)
        .listener
        .handleReplies(ReplyBatch.newBuilder().addReplies(reply.setOrders(orders)).build());
  }

  @Override
  public long getTimeNanos() {
    return nowNanos;
  }

  @Override
  public long generateSecret() {
    return 1;
  }

  @Override
  public long nextRandomLong() {
    return random.nextLong();
  }

  @Override
  public boolean isEventLoopThread() {
    return true;
  }

  @Override
  public void execute(Runnable task) {
    schedule(loopDelayNanos, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, ++lastSequence, task));
  }

  @Override
  public Connection connect(ServerAddress address, Hello hello, Connection.Listener listener) {
    MockConnection connection = openConnection(address, hello, listener);
    if (unreachableNodeIds.contains(address.port())) {
      schedule(MILLISECONDS.toNanos(Timeouts.FAILOVER_MS), () -> reset(connection));
    }
    return connection;
  }

  @Override
  public Connection connectThroughTunnel(
      TunnelRoute route, ServerAddress address, Hello hello, Connection.Listener listener) {
    MockConnection connection = openConnection(address, hello, listener);
    connection.relayNodeId = route.relayAddress().port();
    return connection;
  }

  private MockConnection openConnection(
      ServerAddress address, Hello hello, Connection.Listener listener) {
    MockConnection connection = new MockConnection(address.port(), hello, listener);
    connections.add(connection);
    connection.runOnNode(
        () -> {
          Welcome reply = welcome.setNodeId(address.port()).setTopology(createTopology()).build();
          handshakeQueueEndNanos = Math.max(handshakeQueueEndNanos, nowNanos) + handshakeCpuNanos;
          schedule(
              handshakeQueueEndNanos - nowNanos + handshakeNanos,
              () -> connection.respond(() -> listener.handleWelcome(reply)));
        });
    return connection;
  }

  private void runNextEvent() {
    Event event = events.remove();
    nowNanos = event.timeNanos();
    event.task().run();
  }

  private Topology createTopology() {
    Topology.Builder topology = Topology.newBuilder().setHomeGroupCount(homeGroupCount);
    for (int nodeId : nodeIds) {
      topology.addNodes(NodeAddress.newBuilder().setNodeId(nodeId).setHost("node").setPort(nodeId));
    }
    for (int leaderNodeId : leaderNodeIds) {
      topology.addGroups(
          GroupRoute.newBuilder().addAllReplicaNodeIds(nodeIds).setLeaderNodeId(leaderNodeId));
    }
    return topology.build();
  }

  /** Makes each handshake wait {@code delayMs} for those of other clients. */
  void delayHandshakes(long delayMs) {
    handshakeNanos = MILLISECONDS.toNanos(delayMs);
    otherHandshakesEndNanos = nowNanos + handshakeNanos;
  }

  final class MockConnection implements Connection {
    final int nodeId;
    final Hello hello;
    final Listener listener;
    int relayNodeId;
    boolean isClosed;
    boolean isHalfOpen;

    MockConnection(int nodeId, Hello hello, Listener listener) {
      this.nodeId = nodeId;
      this.hello = hello;
      this.listener = listener;
    }

    @Override
    public void send(ByteBuffer frame) {
      RequestBatch requests;
      try {
        requests = RequestBatch.parseFrom(frame);
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalArgumentException("The client sent an invalid frame", e);
      }
      runOnNode(
          () -> {
            ReplyBatch replies = createReplies(requests);
            if (replies != null) {
              respond(() -> listener.handleReplies(replies));
            }
          });
    }

    @Override
    public void close() {
      isClosed = true;
    }

    @Override
    public boolean isDelayedByOtherHandshakes() {
      return nowNanos < otherHandshakesEndNanos;
    }

    private ReplyBatch createReplies(RequestBatch requests) {
      int groupId = hello.getGroupId();
      if (leaderNodeIds[groupId] != nodeId) {
        return ReplyBatch.newBuilder()
            .setRedirect(Redirect.newBuilder().setLeaderNodeId(leaderNodeIds[groupId]))
            .build();
      }
      leaderFrames.add(requests);
      return scripts[groupId].createReplies(groupId, terms[groupId], requests);
    }

    private void runOnNode(Runnable task) {
      schedule(
          oneWayDelayNanos,
          () -> {
            if (crashedNodeIds.contains(nodeId)) {
              reset(this);
            } else if (pausedNodeIds.contains(nodeId)) {
              pausedTasks.add(task);
            } else if (!isHalfOpen
                && !unreachableNodeIds.contains(relayNodeId == 0 ? nodeId : relayNodeId)) {
              task.run();
            }
          });
    }

    private void respond(Runnable delivery) {
      schedule(
          oneWayDelayNanos,
          () -> {
            if (!isClosed) {
              delivery.run();
            }
          });
    }
  }
}
