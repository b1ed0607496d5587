package dev.quorate.testkit.command;

import dev.quorate.cli.TextTable;
import dev.quorate.protocol.Framing;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.testkit.cluster.CoordinatorProcess;
import dev.quorate.testkit.cluster.LocalCluster;
import dev.quorate.testkit.cluster.Ports;
import dev.quorate.testkit.cluster.Tasks;
import dev.quorate.testkit.cluster.Workspace;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "dev",
    description = {
      "Run a local cluster for an application to connect to, until Ctrl-C.",
      "Each node is a process on a loopback address, without TLS. A node that is killed is restarted."
    },
    sortOptions = false)
public final class DevCommand extends ProcessSubcommand {
  private static final int MAX_NODE_COUNT = 15;
  private static final Duration SUPERVISION_INTERVAL = Duration.ofSeconds(3);

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Coordinator processes (default: ${DEFAULT-VALUE}).")
  private int nodeCount = ClusterConfig.DEFAULT_REPLICAS_PER_GROUP;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "The first of the nodes' consecutive ports, or 0 for any free ports (default: ${DEFAULT-VALUE}).")
  private int firstPort = Framing.DEFAULT_PORT;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description =
          "Keep the cluster here, and resume it with its own nodes and ports on the next run (default: a temporary directory).")
  private @Nullable Path directory;

  @Override
  public Integer call() throws IOException {
    if (nodeCount < 1 || nodeCount > MAX_NODE_COUNT) {
      throw new IllegalArgumentException(
          "--nodes must be in 1.." + MAX_NODE_COUNT + ", but is " + nodeCount);
    }
    List<Address> addresses =
        IntStream.range(0, nodeCount)
            .mapToObj(
                index ->
                    firstPort == 0
                        ? Ports.allocateAddress(Ports.LOOPBACK_HOST)
                        : new Address(Ports.LOOPBACK_HOST, firstPort + index))
            .toList();
    int replicaCount =
        nodeCount < ClusterConfig.DEFAULT_REPLICAS_PER_GROUP
            ? 1
            : ClusterConfig.DEFAULT_REPLICAS_PER_GROUP;
    try (Workspace workspace = Workspace.open(directory)) {
      LocalCluster cluster =
          LocalCluster.start(
              workspace,
              ClusterConfig.create(addresses, ClusterConfig.DEFAULT_GROUP_COUNT, replicaCount));
      printInstructions(cluster, workspace);
      while (!workspace.isClosed()) {
        cluster.nodes().forEach(this::restartIfExited);
        Tasks.sleepFor(SUPERVISION_INTERVAL);
      }
    }
    return ExitCode.OK;
  }

  private void printInstructions(LocalCluster cluster, Workspace workspace) {
    PrintWriter output = getOutput();
    TextTable table = new TextTable("NODE", "ADDRESS", "PID");
    cluster
        .nodes()
        .forEach(
            node ->
                table.addRow(
                    node.getConfig().nodeId(),
                    node.getConfig().getAdvertisedAddress(),
                    node.getProcess().findPid().map(String::valueOf).orElse("-")));
    table.printRows(output);
    output.println();
    output.println("Client configuration: " + cluster.files().getClientFile());
    Address address = cluster.nodes().getFirst().getConfig().getAdvertisedAddress();
    output.println("Console:              http://" + address + "/");
    output.println("Status:               quorate status --seeds " + address);
    output.println("Logs:                 " + workspace.getLogDirectory());
    output.println("The cluster is ready. Press Ctrl-C to stop it.");
  }

  private void restartIfExited(CoordinatorProcess node) {
    if (node.getProcess().findPid().isEmpty()) {
      node.restartNode();
      getOutput().println("Node " + node.getConfig().nodeId() + " exited and was restarted.");
    }
  }
}
