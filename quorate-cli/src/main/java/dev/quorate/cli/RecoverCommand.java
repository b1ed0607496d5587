package dev.quorate.cli;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import dev.quorate.client.ClientConfig;
import dev.quorate.server.NodeEnvironment;
import dev.quorate.server.OfflineRecovery;
import dev.quorate.server.OfflineRecovery.StoredReplica;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.RecoveryEvidence;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeConfigFile;
import dev.quorate.server.config.TlsConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "recover",
    description = "Restart groups that have lost their majority for good, and repair databases.",
    subcommands = {
      RecoverCommand.Groups.class,
      UndoRecordCommands.ListOrphans.class,
      UndoRecordCommands.Show.class,
      UndoRecordCommands.Resolve.class
    })
final class RecoverCommand {
  @Command(
      name = "groups",
      description = {
        "Make a stopped node the only voter of groups that have no leader.",
        "Whatever its replicas lack is lost. Without --accept-data-loss, only list them and exit with 1."
      })
  static final class Groups extends ReportingSubcommand {
    @Parameters(paramLabel = "NODE.toml", description = "The surviving node, which is stopped.")
    private Path nodeFile = Path.of("");

    @Option(
        names = "--groups",
        paramLabel = "ID",
        split = ",",
        description = "Only these groups. One of which the node has no replica restarts empty.")
    private List<Integer> namedGroupIds = new ArrayList<>();

    @Option(
        names = {"-c", "--config"},
        paramLabel = "FILE",
        defaultValue = "${env:QUORATE_CONFIG}",
        description =
            "The operator.toml, with seeds and TLS files, to ask the other nodes which groups they lead.")
    private @Nullable Path operatorFile;

    @Option(
        names = "--down",
        paramLabel = "HOST:PORT",
        split = ",",
        description =
            "Addresses that do not answer, and at which you have verified that no node runs.")
    private List<String> downAddresses = new ArrayList<>();

    @Option(names = "--accept-data-loss", description = "Carry out the recovery.")
    private boolean acceptsDataLoss;

    @Override
    public Integer call() throws IOException, InterruptedException {
      NodeConfig config = NodeConfigFile.read(nodeFile);
      OfflineRecovery recovery =
          new OfflineRecovery(config, NodeEnvironment.createWithWitness().disk());
      List<StoredReplica> stored = recovery.listReplicas();
      RecoveryEvidence evidence = collectEvidence(config, recovery.listPeerAddresses());
      List<StoredReplica> replicas = selectReplicas(stored, evidence);
      checkUnansweredNodes(config, evidence);
      if (acceptsDataLoss) {
        requireDirectoryOwner(config.dataDirectory());
        recovery.recoverGroups(
            replicas.stream().map(StoredReplica::groupId).toList(), evidence.getTermsByGroupId());
      }
      printResult(
          Map.of("is_recovered", acceptsDataLoss, "replicas", replicas),
          () -> printReplicas(replicas));
      return acceptsDataLoss ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private List<StoredReplica> selectReplicas(
        List<StoredReplica> stored, RecoveryEvidence evidence) throws IOException {
      for (int groupId : namedGroupIds) {
        if (evidence.hasLeaderOrQuorum(groupId)) {
          throw new IOException(
              "group " + groupId + " has a leader or a running majority, so it needs no recovery");
        }
      }
      Map<Integer, StoredReplica> storedById =
          stored.stream().collect(toMap(StoredReplica::groupId, identity()));
      List<StoredReplica> selected =
          namedGroupIds.isEmpty()
              ? stored.stream().filter(each -> !evidence.hasLeaderOrQuorum(each.groupId())).toList()
              : namedGroupIds.stream()
                  .map(id -> storedById.getOrDefault(id, new StoredReplica(id, 0, 0)))
                  .toList();
      if (selected.isEmpty()) {
        throw new IOException("the node has no replica of a group that is without a leader");
      }
      return selected;
    }

    /** Recovering a group that still has its majority would discard entries for no reason. */
    private RecoveryEvidence collectEvidence(NodeConfig config, List<Address> peerAddresses)
        throws IOException {
      List<Address> seeds = new ArrayList<>(peerAddresses);
      seeds.add(config.getAdvertisedAddress());
      TlsConfig operatorTls = null;
      if (operatorFile != null) {
        ClientConfig operator = ClientConfig.load(operatorFile);
        operator.seeds().forEach(seed -> seeds.add(new Address(seed.host(), seed.port())));
        operatorTls = config.tls() == null ? null : ClusterFiles.findTlsConfig(operator);
      } else if (config.tls() != null) {
        throw new IllegalArgumentException("a cluster with TLS needs --config operator.toml");
      }
      return AdminClient.create(seeds, operatorTls, AdminClient.DEFAULT_TIMEOUT)
          .collectRecoveryEvidence(config.cluster().id());
    }

    private void checkUnansweredNodes(NodeConfig config, RecoveryEvidence evidence)
        throws IOException {
      Map<Address, IOException> failures = new LinkedHashMap<>(evidence.getInconclusiveFailures());
      failures.remove(config.getAdvertisedAddress());
      downAddresses.stream().map(Address::parse).forEach(failures::remove);
      if (failures.isEmpty()) {
        return;
      }
      String message =
          ("nodes that did not answer may still lead these groups: %s. Repair the connection, or"
                  + " verify that they are stopped and add --down %s")
              .formatted(
                  failures,
                  failures.keySet().stream().map(Address::toString).collect(joining(",")));
      if (acceptsDataLoss) {
        throw new IOException(message);
      }
      printProgress(message);
    }

    /** A recovery creates files, which the node could not open if they had another owner. */
    private static void requireDirectoryOwner(Path dataDirectory) throws IOException {
      UserPrincipal owner = Files.getOwner(dataDirectory.resolve("log"));
      Path probeFile = Files.createTempFile(dataDirectory, "owner", ".tmp");
      UserPrincipal user = Files.getOwner(probeFile);
      Files.delete(probeFile);
      if (!user.equals(owner)) {
        throw new IOException(
            "the files in %s belong to %s; run the command as that user, not as %s"
                .formatted(dataDirectory, owner.getName(), user.getName()));
      }
    }

    private void printReplicas(List<StoredReplica> replicas) {
      printTable(
          replicas,
          each -> List.of(each.groupId(), each.lastTerm(), each.lastIndex()),
          "GROUP",
          "LAST_TERM",
          "LAST_INDEX");
      getOutput()
          .println(
              acceptsDataLoss
                  ? "These groups restart from this node. Start it, and then check every database"
                      + " with 'quorate recover undo-records'."
                  : "Nothing was changed. To restart these groups from this node, and lose whatever"
                      + " it lacks, add --accept-data-loss.");
    }
  }
}
