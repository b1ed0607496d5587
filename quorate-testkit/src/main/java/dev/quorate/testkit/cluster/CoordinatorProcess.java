package dev.quorate.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.quorate.server.QuorateServer;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeConfigFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** One coordinator node as a child process, with the JVM options of {@code quorate server}. */
public final class CoordinatorProcess {
  private final Path configFile;
  private final NodeConfig config;
  private final CoordinatorControl.Wrappers wrappers;
  private final ManagedProcess<CoordinatorControl> process;

  /** Reads {@code configFile}. Does not start the process. */
  public CoordinatorProcess(
      Path configFile,
      CoordinatorControl.Wrappers wrappers,
      List<String> extraJvmOptions,
      Path logDirectory)
      throws IOException {
    this.configFile = configFile;
    this.wrappers = wrappers;
    config = NodeConfigFile.read(configFile);
    process =
        new ManagedProcess<>(
            "coordinator-" + config.nodeId(),
            CoordinatorMain.class,
            CoordinatorControl.class,
            Stream.concat(readServerJvmOptions(), extraJvmOptions.stream()).toList(),
            logDirectory);
  }

  public NodeConfig getConfig() {
    return config;
  }

  public ManagedProcess<CoordinatorControl> getProcess() {
    return process;
  }

  /** Formats the data directory as that of a founding member, and returns once the node listens. */
  public void foundNode() {
    process.startProcess().startNode(configFile.toString(), true, wrappers);
  }

  /** Starts the node on its data directory as it is, and returns once the node listens. */
  public void restartNode() {
    process.startProcess().startNode(configFile.toString(), false, wrappers);
  }

  private static Stream<String> readServerJvmOptions() throws IOException {
    try (InputStream input =
        requireNonNull(QuorateServer.class.getResourceAsStream("jvm.options"))) {
      return new String(input.readAllBytes(), UTF_8).lines().filter(line -> line.startsWith("-"));
    }
  }
}
