package dev.quorate.jdbc.servers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.ClientConfig;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.RuntimeConfig;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Three nodes in a child process, which can all be killed, paused or partitioned. */
public final class FaultyCluster implements AutoCloseable {
  public enum Fault {
    KILL,
    PAUSE,
    /** No node exchanges a byte with a client or another node. */
    PARTITION
  }

  private static final int NODE_COUNT = 3;
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  /** In the child process, incomplete during a partition. */
  private static volatile CompletableFuture<Boolean> partitionEnd =
      CompletableFuture.completedFuture(true);

  private final Process process;
  private final List<String> seeds;

  public FaultyCluster() throws IOException {
    Path directory = Files.createTempDirectory(Path.of("target"), "cluster-");
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx2g",
                "-cp",
                System.getProperty("java.class.path"),
                FaultyCluster.class.getName(),
                directory.resolve("nodes").toString())
            .redirectError(directory.resolve("nodes.log").toFile())
            .start();
    seeds = List.of(process.inputReader().readLine().split(",", -1));
  }

  /** Runs the nodes until the standard input ends. */
  public static void main(String[] arguments) throws IOException {
    PrintStream replies = System.out;
    System.setOut(System.err);
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(
            Path.of(arguments[0]), NODE_COUNT, 1, FaultyCluster::addRelay, null)) {
      replies.println(String.join(",", cluster.getSeeds()));
      BufferedReader requests = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String request; (request = requests.readLine()) != null; replies.println(request)) {
        if (request.equals("start PARTITION")) {
          partitionEnd = new CompletableFuture<>();
        } else if (request.equals("end PARTITION")) {
          partitionEnd.complete(true);
        }
        for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
          if (request.equals("start KILL")) {
            cluster.killNode(nodeId);
          } else if (request.equals("end KILL")) {
            cluster.startNode(nodeId);
          }
        }
      }
    }
  }

  public ClientConfig.Builder createClientConfig() {
    return ClientConfig.builder()
        .setSeeds(seeds)
        .setConnectTimeout(TestCluster.TIMEOUT)
        .setBeginTimeout(TestCluster.TIMEOUT)
        .setRequestTimeout(TestCluster.TIMEOUT);
  }

  public void startFault(Fault fault) throws IOException, InterruptedException {
    if (fault == Fault.PAUSE) {
      sendSignal("STOP");
    } else {
      sendRequest("start " + fault);
    }
  }

  public void endFault(Fault fault) throws IOException, InterruptedException {
    if (fault == Fault.PAUSE) {
      sendSignal("CONT");
    } else {
      sendRequest("end " + fault);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  private void sendSignal(String name) throws IOException, InterruptedException {
    String command = "kill -" + name + " " + process.pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  private void sendRequest(String request) throws IOException {
    process.outputWriter().append(request).append('\n').flush();
    assertThat(process.inputReader().readLine()).isEqualTo(request);
  }

  /** Moves the node to another port, behind a relay at its advertised address. */
  private static NodeConfig addRelay(NodeConfig node) {
    try {
      ServerSocket listener = new ServerSocket(node.getAdvertisedAddress().port(), 0, LOOPBACK);
      Address address = EmbeddedCluster.findFreeAddresses(1).get(0);
      startDaemon(() -> acceptConnections(listener, address.port()));
      RuntimeConfig runtime = node.runtime();
      return node.withRuntime(
          new RuntimeConfig(
              address,
              runtime.eventLoopCount(),
              runtime.maxConnectionCount(),
              runtime.maxBufferMib(),
              runtime.balanceLeaders(),
              runtime.busyPoll(),
              runtime.repairDelay()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void acceptConnections(ServerSocket listener, int nodePort) {
    try (listener) {
      while (true) {
        Socket client = listener.accept();
        startDaemon(() -> relayConnection(client, nodePort));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void relayConnection(Socket client, int nodePort) {
    try (client;
        Socket node = new Socket(LOOPBACK, nodePort)) {
      startDaemon(() -> forwardBytes(node, client));
      forwardBytes(client, node);
    } catch (IOException killed) {
      // The client sees its connection close.
    }
  }

  private static void forwardBytes(Socket source, Socket destination) {
    byte[] buffer = new byte[8_192];
    try (destination) {
      destination.setTcpNoDelay(true);
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        partitionEnd.join();
        destination.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException closed) {
      // Closing the destination ends the other direction too.
    }
  }

  private static void startDaemon(Runnable task) {
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
  }
}
