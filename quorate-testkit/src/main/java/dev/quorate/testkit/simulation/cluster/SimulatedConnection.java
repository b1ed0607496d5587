package dev.quorate.testkit.simulation.cluster;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.quorate.client.internal.core.Connection;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceEpochs;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Welcome;
import dev.quorate.server.core.ClientLink;
import dev.quorate.server.core.ClientSession;
import dev.quorate.server.core.HelloValidator;
import dev.quorate.server.core.OutdatedClients;
import dev.quorate.testkit.simulation.invariant.Observation;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;
import dev.quorate.testkit.simulation.runtime.Stream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A TCP connection from a client to a node. Either end can vanish without the other knowing. */
final class SimulatedConnection implements Connection {
  private final int id;
  private final SimulatedCluster cluster;
  private final SimulatedProcess clientProcess;
  private final SimulatedNode node;
  private final Hello hello;
  private final Listener listener;
  private final Stream upstream;
  private final Stream downstream;
  private final @Nullable SimulatedTunnel tunnel;
  private final Runnable clientExitAction = this::close;
  private @Nullable NodeEnd nodeEnd;
  private boolean isClosed;

  SimulatedConnection(
      int id,
      SimulatedCluster cluster,
      SimulatedProcess clientProcess,
      @Nullable SimulatedNode relay,
      SimulatedNode node,
      Hello hello,
      Listener listener) {
    this.id = id;
    this.cluster = cluster;
    this.clientProcess = clientProcess;
    this.node = node;
    this.hello = hello;
    this.listener = listener;
    int firstHopId = (relay == null ? node : relay).getId();
    upstream = cluster.getNetwork().createStream(clientProcess.getHostId(), firstHopId);
    downstream = cluster.getNetwork().createStream(firstHopId, clientProcess.getHostId());
    tunnel = relay == null ? null : new SimulatedTunnel(cluster, relay, node, this::resetAtRelay);
    clientProcess.addExitAction(clientExitAction);
    sendToNode(this::accept);
  }

  boolean isOpen() {
    return !isClosed && clientProcess.isAlive();
  }

  /** Ends the connection as a middlebox would: each end learns of it after the data in flight. */
  void reset() {
    sendToNode(this::closeNodeEnd);
    sendReset();
  }

  /** Stalls one direction, and returns it. */
  Stream stallStream() {
    Stream stream = cluster.getScheduler().drawChance(0.7) ? upstream : downstream;
    stream.setStalled(true);
    return stream;
  }

  @Override
  public void send(ByteBuffer frame) {
    RequestBatch requests;
    try {
      requests = RequestBatch.parseFrom(frame);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("The client sent an invalid frame", e);
    }
    sendToNode(
        () -> {
          if (nodeEnd != null && nodeEnd.loop.getProcess().isAlive()) {
            nodeEnd.receive(requests);
          } else if (node.hasPower()) {
            sendReset();
          }
        });
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      clientProcess.removeExitAction(clientExitAction);
      sendToNode(this::closeNodeEnd);
    }
  }

  private void accept() {
    SimulatedLoop loop = node.findLoop(hello.getGroupId());
    if (loop != null) {
      nodeEnd = new NodeEnd(loop);
      loop.handleInput(nodeEnd::sendWelcome);
    } else if (node.hasPower()) {
      sendReset();
    }
  }

  private void closeNodeEnd() {
    if (nodeEnd != null) {
      nodeEnd.loop.handleInput(nodeEnd::handleClosed);
    }
  }

  private void sendReset() {
    sendToClient(this::handleReset);
  }

  private void resetAtRelay() {
    closeNodeEnd();
    sendOnLastHop(this::handleReset);
  }

  private void handleReset() {
    close();
    listener.handleClosed("connection reset");
  }

  private void sendToNode(Runnable arrival) {
    upstream.send(tunnel == null ? arrival : () -> tunnel.sendToTarget(arrival));
  }

  private void deliverReplies(ReplyBatch replies) {
    for (Reply reply : replies.getRepliesList()) {
      if (reply.hasOrders()) {
        cluster
            .getHistory()
            .recordObservation(
                new Observation.BatchReceived(
                    clientProcess.getHostId(),
                    hello.getGroupId(),
                    ResourceEpochs.removeEpoch(reply.getOrders().getTerm())));
      }
    }
    listener.handleReplies(replies);
  }

  private void sendToClient(Runnable delivery) {
    if (tunnel == null) {
      sendOnLastHop(delivery);
    } else {
      tunnel.sendToRelay(() -> sendOnLastHop(delivery));
    }
  }

  private void sendOnLastHop(Runnable delivery) {
    downstream.send(
        () -> {
          if (!isClosed && !clientProcess.isAlive()) {
            // The host lost power. It resets the connection once it is up again.
            cluster
                .getScheduler()
                .schedule(cluster.getScheduler().drawDelayNanos(100, 5_000), this::close);
          }
          clientProcess.runWhenRunning(
              () -> {
                if (!isClosed) {
                  delivery.run();
                }
              });
        });
  }

  private final class NodeEnd implements ClientLink {
    private final SimulatedLoop loop;
    private final Runnable nodeExitAction = SimulatedConnection.this::sendReset;
    private final Queue<RequestBatch> unreadBatches = new ArrayDeque<>();
    private @Nullable ClientSession session;
    private boolean isReadingPaused;
    private boolean isEndClosed;

    NodeEnd(SimulatedLoop loop) {
      this.loop = loop;
      loop.getProcess().addExitAction(nodeExitAction);
    }

    void sendWelcome() {
      boolean isOutdated = OutdatedClients.isOutdatedClient(hello);
      int requiredVersion = loop.getCore().getRequiredFormatVersion();
      int groupCount = loop.getCore().getGroupCount();
      Optional<String> refusal =
          HelloValidator.findRefusal(hello, node.getConfig(), requiredVersion, groupCount);
      if (refusal.isPresent()) {
        boolean isGroupUnknown =
            hello.getGroupId() >= groupCount
                && (hello.getGroupId() < cluster.getGroupCount()
                    || cluster.getHistory().getLostTransactions().hasAnyLoss());
        if (!isGroupUnknown && (!isOutdated || requiredVersion < FormatVersions.LATEST)) {
          throw new IllegalStateException("The node refuses " + hello + ": " + refusal.get());
        }
        Welcome refused = Welcome.newBuilder().setRefusal(refusal.get()).build();
        loop.writeAtEndOfTurn(() -> sendToClient(() -> listener.handleWelcome(refused)));
        closeAfterFlush();
        return;
      }
      if (isOutdated) {
        cluster.getHistory().recordObservation(new Observation.OutdatedClientConnected(id));
      }
      Welcome welcome = loop.getCore().createWelcome();
      loop.writeAtEndOfTurn(() -> sendToClient(() -> listener.handleWelcome(welcome)));
      if (hello.getPurpose() == Hello.Purpose.CLIENT) {
        session = loop.getCore().openClientSession(hello, resource -> true, this);
      } else {
        closeAfterFlush();
      }
    }

    void receive(RequestBatch requests) {
      cluster
          .getHistory()
          .recordObservation(new Observation.RequestsArrived(id, hello.getGroupId(), requests));
      unreadBatches.add(requests);
      loop.handleInput(this::readBatches);
    }

    void handleClosed() {
      isEndClosed = true;
      loop.getProcess().removeExitAction(nodeExitAction);
      if (session != null) {
        session.handleClosed();
        session = null;
      }
    }

    @Override
    public void send(ReplyBatch replies) {
      if (!isEndClosed) {
        loop.writeAtEndOfTurn(
            () -> {
              cluster
                  .getHistory()
                  .recordObservation(new Observation.RepliesSent(id, hello.getGroupId(), replies));
              sendToClient(() -> deliverReplies(replies));
            });
      }
    }

    @Override
    public void setReadingPaused(boolean isPaused) {
      isReadingPaused = isPaused;
      if (!isPaused) {
        loop.execute(this::readBatches);
      }
    }

    @Override
    public void closeAfterFlush() {
      isEndClosed = true;
      loop.writeAtEndOfTurn(SimulatedConnection.this::sendReset);
      loop.execute(this::handleClosed);
    }

    @Override
    public void close(String reason) {
      throw new IllegalStateException("The client violated the protocol: " + reason);
    }

    private void readBatches() {
      while (session != null && !isEndClosed && !isReadingPaused && !unreadBatches.isEmpty()) {
        RequestBatch batch = unreadBatches.remove();
        session.handleFrame(batch.toByteArray());
        node.chargeRequests(batch);
      }
    }
  }
}
