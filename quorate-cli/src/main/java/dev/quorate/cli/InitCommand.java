package dev.quorate.cli;

import dev.quorate.server.NodeEnvironment;
import dev.quorate.server.QuorateServer;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeConfigFile;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.config.Zones;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "init",
    customSynopsis = {
      "quorate init --nodes=HOST:PORT,... [OPTIONS]",
      "   or: quorate init NODE.toml..."
    },
    description = {
      "Configure a new cluster, or format a founding node.",
      "With --nodes, write the configuration files and certificates. With a node's file, format its data directory; do that once, when the cluster is created. A node that has lost its disk needs only 'quorate server'."
    },
    sortOptions = false)
final class InitCommand extends Subcommand {
  @Parameters(paramLabel = "NODE.toml", description = "The configuration of a node to format.")
  private List<Path> configFiles = new ArrayList<>();

  @Option(
      names = "--nodes",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "The addresses of the founding nodes.")
  private List<String> nodes = new ArrayList<>();

  @Option(
      names = "--zones",
      paramLabel = "ZONE",
      split = ",",
      description = "The zone of each of --nodes. No group gets a majority in one zone.")
  private List<String> zones = new ArrayList<>();

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Where to write the files (default: ${DEFAULT-VALUE}).")
  private Path directory = Path.of("cluster");

  @Option(
      names = "--groups",
      paramLabel = "N",
      description = "Raft groups; fixed for the life of the cluster (default: ${DEFAULT-VALUE}).")
  private int groupCount = ClusterConfig.DEFAULT_GROUP_COUNT;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Replicas per group: 1, 3 or 5 (default: 3, or 1 for a single node).")
  private @Nullable Integer replicaCount;

  @Option(
      names = "--no-tls",
      description = "Issue no certificates. Every address must be a loopback address.")
  private boolean omitsTls;

  @Override
  public Integer call() throws IOException {
    if (nodes.isEmpty() == configFiles.isEmpty()) {
      throw new IllegalArgumentException(
          "expected either --nodes or NODE.toml; see 'quorate init --help'");
    }
    if (!nodes.isEmpty()) {
      writeClusterFiles();
    }
    for (Path configFile : configFiles) {
      NodeConfig config = NodeConfigFile.read(configFile);
      QuorateServer.formatFoundingNode(config, NodeEnvironment.SYSTEM);
      getOutput()
          .printf(
              "Formatted %s for node %d. Start it with: quorate server %s%n",
              config.dataDirectory(), config.nodeId(), configFile);
    }
    return ExitCode.OK;
  }

  private void writeClusterFiles() throws IOException {
    List<Address> addresses = nodes.stream().map(Address::parse).toList();
    for (Address address : addresses) {
      if (omitsTls && !isLoopback(address)) {
        throw new IllegalArgumentException(
            "--no-tls needs loopback addresses, but --nodes contains " + address);
      }
    }
    int defaultReplicaCount = addresses.size() == 1 ? 1 : ClusterConfig.DEFAULT_REPLICAS_PER_GROUP;
    ClusterFiles files = new ClusterFiles(directory);
    ClusterConfig cluster =
        assignZones(
            ClusterConfig.create(
                addresses, groupCount, replicaCount == null ? defaultReplicaCount : replicaCount));
    Zones.checkPlacement(cluster);
    files.writeFiles(cluster, !omitsTls);
    getOutput()
        .printf(
            """
        Wrote the configuration of %1$d node(s) to %2$s. On the machine of each node N, run:
          quorate init %3$s
          quorate server %3$s
        Then check the cluster with:
          quorate status --config %4$s
        """,
            addresses.size(), directory, directory.resolve("node-N.toml"), files.getOperatorFile());
    getOutput().println("Services connect with " + files.getClientFile() + ".");
    if (!omitsTls) {
      getOutput()
          .println(
              "A machine needs its own file, ca.pem, and its own certificate and key from "
                  + files.getCertificateDirectory()
                  + ". Keep ca.key off the nodes.");
    }
  }

  private ClusterConfig assignZones(ClusterConfig cluster) {
    if (zones.isEmpty()) {
      return cluster;
    }
    if (zones.size() != nodes.size()) {
      throw new IllegalArgumentException(
          "--zones has %d entries, but --nodes has %d".formatted(zones.size(), nodes.size()));
    }
    return cluster.withNodes(
        cluster.nodes().stream()
            .map(
                node ->
                    new NodeEndpoint(node.id(), node.address(), zones.get(node.id() - 1).strip()))
            .toList());
  }

  private static boolean isLoopback(Address address) {
    InetAddress resolved = address.resolve().getAddress();
    return resolved != null && resolved.isLoopbackAddress();
  }
}
