package dev.quorate.seata;

import dev.quorate.testkit.cluster.ProcessException;
import dev.quorate.testkit.cluster.ProcessSpawner;
import dev.quorate.testkit.cluster.Tasks;
import dev.quorate.testkit.cluster.Workspace;
import java.io.IOException;
import java.io.InputStream;
import java.net.NetworkInterface;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Three Seata servers in one Raft group. {@code file.conf} repeats their addresses. */
public record SeataCluster(Workspace workspace, List<Process> servers) {
  private static final int SERVER_COUNT = 3;

  /** Seata rejects 127.0.0.1 as its own address. */
  private static final String HOST = "127.0.0.2";

  private static final int FIRST_HTTP_PORT = 7091;
  private static final int FIRST_SERVICE_PORT = 8091;
  private static final int FIRST_RAFT_PORT = 9091;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  /** Starts the servers without waiting for them. Closing {@code workspace} kills them. */
  public static SeataCluster start(Workspace workspace, Path javaHome, List<String> jvmOptions)
      throws IOException {
    for (NetworkInterface device : NetworkInterface.networkInterfaces().toList()) {
      if (device.isUp() && !device.isLoopback()) {
        throw new ProcessException(
            "Seata would listen on interface " + device.getName() + "; use scripts/bench-seata");
      }
    }
    List<Process> servers = new ArrayList<>();
    for (int index = 0; index < SERVER_COUNT; index++) {
      Process server =
          ProcessSpawner.startProcess(
              "Seata server " + index,
              new ProcessBuilder(buildCommand(workspace, javaHome, jvmOptions, index))
                  .directory(workspace.getDirectory().toFile())
                  .redirectErrorStream(true)
                  .redirectOutput(workspace.getLogDirectory().resolve(index + ".log").toFile()));
      workspace.addResource(() -> server.destroyForcibly().onExit().join());
      servers.add(server);
    }
    return new SeataCluster(workspace, servers);
  }

  /** Returns once every server accepts connections and knows the leader. */
  public void awaitLeader() {
    if (!Tasks.waitUntil(
        START_TIMEOUT, () -> IntStream.range(0, SERVER_COUNT).allMatch(this::isReady))) {
      throw createFailure("Seata had no leader after " + START_TIMEOUT);
    }
  }

  long measureCpuTimeUs() {
    return servers.stream().mapToLong(server -> measureCpuTimeUs(server.toHandle())).sum();
  }

  static long measureCpuTimeUs(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1_000;
  }

  /** Retains the logs, and returns an exception that names their directory. */
  ProcessException createFailure(String problem) {
    workspace.retainDirectory();
    return new ProcessException(problem + "; see " + workspace.getLogDirectory());
  }

  private boolean isReady(int index) {
    if (!servers.get(index).isAlive()) {
      throw createFailure("Seata server " + index + " exited");
    }
    URI metadata =
        URI.create("http://" + HOST + ":" + (FIRST_HTTP_PORT + index) + "/metadata/v1/cluster");
    try (var _ = new Socket(HOST, FIRST_SERVICE_PORT + index);
        InputStream response = metadata.toURL().openStream()) {
      return new String(response.readAllBytes(), StandardCharsets.UTF_8).contains("LEADER");
    } catch (IOException notReady) {
      return false;
    }
  }

  private static List<String> buildCommand(
      Workspace workspace, Path javaHome, List<String> jvmOptions, int index) {
    Path serverDirectory = Path.of(System.getProperty("seata.server.directory"));
    Path dataDirectory = workspace.getDirectory().resolve("server-" + index);
    String peers =
        IntStream.range(0, SERVER_COUNT)
            .mapToObj(peerIndex -> HOST + ":" + (FIRST_RAFT_PORT + peerIndex))
            .collect(Collectors.joining(","));
    List<String> command =
        new ArrayList<>(
            List.of(
                javaHome.resolve("bin/java").toString(),
                "@" + serverDirectory.resolve("jvm.options"),
                "-Duser.home=" + dataDirectory,
                "-Djava.io.tmpdir=" + workspace.getDirectory(),
                "-Dserver.address=" + HOST,
                "-Dserver.port=" + (FIRST_HTTP_PORT + index),
                "-Dseata.server.service-port=" + (FIRST_SERVICE_PORT + index),
                "-Dserver.raftPort=" + (FIRST_RAFT_PORT + index),
                "-Dseata.server.raft.server-addr=" + peers,
                "-Dseata.store.file.dir=" + dataDirectory));
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", serverDirectory + "/target/lib/*"));
    command.addAll(
        List.of("io.seata.server.ServerApplication", "-h", HOST, "-n", String.valueOf(index + 1)));
    return command;
  }
}
