package dev.quorate.cli;

import dev.quorate.coordinator.CoordinatorSettings;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.ClusterDescription;
import dev.quorate.server.admin.GroupAdmin;
import dev.quorate.server.admin.MembershipAdmin;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeConfigFile;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "Add, remove or replace nodes while the cluster serves.",
    subcommands = {
      NodeCommand.Configure.class,
      NodeCommand.Add.class,
      NodeCommand.Remove.class,
      NodeCommand.Replace.class,
      NodeCommand.Rebalance.class
    })
final class NodeCommand {
  @Command(
      name = "configure",
      description = "Write the configuration and certificate of a new node.")
  static final class Configure extends ReportingSubcommand {
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);

    @Mixin private final ClusterOptions cluster = new ClusterOptions();

    @Parameters(index = "0", paramLabel = "ID", description = "An id that no node has ever had.")
    private int nodeId;

    @Parameters(index = "1", paramLabel = "HOST:PORT", description = "The new node's address.")
    private String address = "";

    @Option(names = "--zone", paramLabel = "ZONE", description = "The new node's zone.")
    private @Nullable String zone;

    @Option(
        names = "--directory",
        paramLabel = "DIRECTORY",
        description = "The directory that 'quorate init' wrote (default: ${DEFAULT-VALUE}).")
    private Path directory = Path.of("cluster");

    @Override
    public Integer call() throws IOException {
      NodeEndpoint node =
          new NodeEndpoint(nodeId, Address.parse(address), zone == null ? null : zone.strip());
      ClusterFiles files = new ClusterFiles(directory);
      Path file = files.getNodeFile(nodeId);
      if (Files.exists(file)) {
        throw new IOException(file + " already exists");
      }
      AdminClient client = cluster.createAdminClient();
      ClusterDescription current =
          new MembershipAdmin(client, LEADER_TIMEOUT, change -> {}).describeCluster();
      ClusterConfig clusterConfig = addNode(current, node);
      NodeConfig config =
          NodeConfig.create(nodeId, Path.of("node-" + nodeId), clusterConfig)
              .withCoordinator(
                  new CoordinatorSettings(
                      Duration.ofMillis(current.outcomeRetentionMs()),
                      CoordinatorSettings.DEFAULTS.maxBacklogCount(),
                      CoordinatorSettings.DEFAULTS.maxOpenTransactionCount()));
      Files.createDirectories(directory);
      NodeConfigFile.write(
          client.usesTls() ? config.withTls(prepareTls(files, node)) : config, file);
      printResult(
          Map.of("config_file", file.toString()),
          () ->
              getOutput()
                  .printf(
                      "Wrote %1$s. Without 'quorate init', run:%n  quorate server %1$s%n"
                          + "Then give it replicas with 'quorate node add %2$d' or"
                          + " 'quorate node replace OLD_ID %2$d'.%n",
                      file, nodeId));
      return ExitCode.OK;
    }

    private static ClusterConfig addNode(ClusterDescription current, NodeEndpoint node) {
      if (current.listNodeIds().contains(node.id())) {
        throw new IllegalArgumentException("the cluster already has a node " + node.id());
      }
      List<NodeEndpoint> nodes = new ArrayList<>(current.nodes());
      nodes.removeIf(replaced -> replaced.address().equals(node.address()));
      nodes.add(node);
      return new ClusterConfig(
          current.clusterId(), current.groupCount(), current.replicasPerGroup(), nodes);
    }

    private TlsConfig prepareTls(ClusterFiles files, NodeEndpoint node) throws IOException {
      Path certificates = files.getCertificateDirectory();
      if (CertificateAuthority.existsIn(certificates)) {
        var _ =
            CertificateAuthority.load(certificates)
                .issueNodeCertificate(node.id(), List.of(node.address().host()));
      } else {
        printProgress(
            "There is no authority's key in " + certificates + ". Provide the files under [tls].");
      }
      return CertificateAuthority.locateFiles(
          directory.relativize(certificates), "node-" + node.id());
    }
  }

  /** Moves replicas, and reports each step. Running it again continues after an interruption. */
  abstract static class MembershipSubcommand extends ReportingSubcommand {
    @Mixin private final ClusterOptions cluster = new ClusterOptions();

    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        description = "The limit for each step, such as a catch-up (default: ${DEFAULT-VALUE}).")
    private int stepTimeoutS = 300;

    /** Runs the operation and returns a sentence about the result. */
    abstract String changeMembership(MembershipAdmin admin) throws IOException;

    final GroupAdmin createGroupAdmin() throws IOException {
      return new GroupAdmin(cluster.createAdminClient(), Duration.ofSeconds(stepTimeoutS));
    }

    @Override
    public final Integer call() throws IOException {
      List<MembershipAdmin.Change> changes = new ArrayList<>();
      MembershipAdmin admin =
          new MembershipAdmin(
              cluster.createAdminClient(),
              Duration.ofSeconds(stepTimeoutS),
              change -> {
                changes.add(change);
                String verb = change.isAddition() ? "added" : "removed";
                printProgress(
                    "Group " + change.groupId() + ": " + verb + " node " + change.nodeId());
              });
      String summary = changeMembership(admin);
      printResult(changes, () -> getOutput().println(summary));
      return ExitCode.OK;
    }
  }

  @Command(name = "add", description = "Give a running new node its share of the replicas.")
  static final class Add extends MembershipSubcommand {
    @Parameters(paramLabel = "ID", description = "The new node.")
    private int nodeId;

    @Override
    String changeMembership(MembershipAdmin admin) throws IOException {
      admin.addNode(nodeId);
      return "Node " + nodeId + " has its share of the replicas.";
    }
  }

  @Command(name = "remove", description = "Move a node's replicas to the others and forget it.")
  static final class Remove extends MembershipSubcommand {
    @Parameters(paramLabel = "ID", description = "The node, which may be down.")
    private int nodeId;

    @Override
    String changeMembership(MembershipAdmin admin) throws IOException {
      admin.removeNode(nodeId);
      return "Node " + nodeId + " is removed and can be stopped.";
    }
  }

  @Command(name = "replace", description = "Move a node's replicas to a new node and forget it.")
  static final class Replace extends MembershipSubcommand {
    @Parameters(index = "0", paramLabel = "OLD_ID", description = "The node, which may be down.")
    private int oldNodeId;

    @Parameters(index = "1", paramLabel = "NEW_ID", description = "The running new node.")
    private int newNodeId;

    @Override
    String changeMembership(MembershipAdmin admin) throws IOException {
      admin.replaceNode(oldNodeId, newNodeId);
      return "Node " + newNodeId + " has replaced node " + oldNodeId + ", which can be stopped.";
    }
  }

  @Command(
      name = "rebalance",
      description = {
        "Restore every group's replica count and even out the reachable nodes.",
        "Then move busy resources that share a group."
      })
  static final class Rebalance extends MembershipSubcommand {
    @Option(names = "--keep-resources", description = "Move only replicas.")
    private boolean keepsResources;

    @Override
    String changeMembership(MembershipAdmin admin) throws IOException {
      admin.rebalanceReplicas();
      if (!keepsResources) {
        createGroupAdmin()
            .separateBusyResources(
                (name, groupId) -> printProgress("Moved " + name + " to group " + groupId));
        admin.rebalanceReplicas(); // The moves have changed the groups' loads.
      }
      return "The replicas are balanced.";
    }
  }
}
