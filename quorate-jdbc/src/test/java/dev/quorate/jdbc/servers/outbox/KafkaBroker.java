package dev.quorate.jdbc.servers.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** A Kafka broker in a child process, on loopback ports. Its topics have four partitions. */
final class KafkaBroker implements AutoCloseable {
  private final Path directory;
  private final Path settingsFile;
  private final int port;
  private Process process;

  KafkaBroker(Path directory, String... extraSettings) throws IOException, InterruptedException {
    this.directory = directory;
    settingsFile = directory.resolve("kafka.properties");
    port = reservePort();
    Files.writeString(
        settingsFile,
        """
        process.roles=broker,controller
        node.id=1
        controller.quorum.voters=1@127.0.0.1:%2$d
        listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
        controller.listener.names=CONTROLLER
        log.dirs=%3$s/data
        num.partitions=4
        broker.heartbeat.interval.ms=500
        broker.session.timeout.ms=3000
        """
                .formatted(port, reservePort(), directory)
            + String.join("\n", extraSettings));
    startJava(
        "kafka.tools.StorageTool",
        "format",
        "-t",
        "c2hvcC1jbHVzdGVyLTAwMQ",
        "-c",
        settingsFile.toString());
    assertThat(process.waitFor()).as(Files.readString(directory.resolve("kafka.log"))).isZero();
    startBroker();
  }

  String getAddress() {
    return "127.0.0.1:" + port;
  }

  /** Does not wait until it listens. */
  void startBroker() throws IOException {
    startJava("kafka.Kafka", settingsFile.toString());
  }

  void killBroker() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    killBroker();
  }

  private void startJava(String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(List.of(arguments));
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("kafka.log").toFile()))
            .start();
  }

  /**
   * The broker binds a port twice. It is below the ephemeral range, so no outgoing connection takes
   * it in between.
   */
  private static int reservePort() throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      int candidate = ThreadLocalRandom.current().nextInt(10_000, 20_000);
      try (ServerSocket socket = new ServerSocket(candidate, 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (IOException inUse) {
        if (attemptCount == 100) {
          throw inUse;
        }
      }
    }
  }
}
