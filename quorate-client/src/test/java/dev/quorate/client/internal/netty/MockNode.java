package dev.quorate.client.internal.netty;

import com.google.protobuf.MessageLite;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.ScriptedReplies;
import dev.quorate.protocol.wire.GroupRoute;
import dev.quorate.protocol.wire.NodeAddress;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Topology;
import dev.quorate.protocol.wire.Welcome;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ServerSocketFactory;
import javax.net.ssl.SSLServerSocket;

/** A one-node, one-group mock cluster on a loopback port. */
final class MockNode implements AutoCloseable {
  final ScriptedReplies script = new ScriptedReplies();
  final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  /** If set, these bytes replace the Welcome. */
  volatile byte[] malformedWelcome;

  private final ServerSocket serverSocket;
  private final ExecutorService threads = Executors.newCachedThreadPool();

  MockNode(ServerSocketFactory factory) throws IOException {
    serverSocket = factory.createServerSocket(0, 100, InetAddress.getByName("localhost"));
    if (serverSocket instanceof SSLServerSocket tlsSocket) {
      tlsSocket.setNeedClientAuth(true);
    }
    threads.execute(this::acceptConnections);
  }

  ClientConfig.Builder createConfig() {
    Duration timeout = Duration.ofSeconds(60);
    return ClientConfig.builder()
        .setSeeds("localhost:" + serverSocket.getLocalPort())
        .setConnectTimeout(timeout)
        .setBeginTimeout(timeout)
        .setRequestTimeout(timeout);
  }

  int getPort() {
    return serverSocket.getLocalPort();
  }

  void closeConnections() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    serverSocket.close();
    closeConnections();
    threads.shutdown();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = serverSocket.accept();
        sockets.add(socket);
        threads.execute(() -> serveConnection(socket));
      }
    } catch (IOException expected) {
      // The node was closed.
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      DataInputStream input = new DataInputStream(socket.getInputStream());
      input.readNBytes(input.readInt());
      socket
          .getOutputStream()
          .write(malformedWelcome == null ? encodeFrame(createWelcome()) : malformedWelcome);
      while (true) {
        RequestBatch requests = RequestBatch.parseFrom(input.readNBytes(input.readInt()));
        ReplyBatch replies = script.createReplies(0, 1, requests);
        if (replies != null) {
          socket.getOutputStream().write(encodeFrame(replies));
        }
      }
    } catch (IOException closed) {
      sockets.remove(socket);
    }
  }

  private Welcome createWelcome() {
    return Welcome.newBuilder()
        .setClusterId("cluster")
        .setNodeId(1)
        .setTopology(
            Topology.newBuilder()
                .addNodes(
                    NodeAddress.newBuilder()
                        .setNodeId(1)
                        .setHost("localhost")
                        .setPort(serverSocket.getLocalPort()))
                .addGroups(GroupRoute.newBuilder().addReplicaNodeIds(1).setLeaderNodeId(1)))
        .build();
  }

  private static byte[] encodeFrame(MessageLite message) {
    byte[] body = message.toByteArray();
    return ByteBuffer.allocate(Integer.BYTES + body.length).putInt(body.length).put(body).array();
  }
}
