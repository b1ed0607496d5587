package dev.quorate.cli;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.toMap;

import dev.quorate.client.ClientConfig;
import dev.quorate.server.NodeEnvironment;
import dev.quorate.server.OfflineRecovery;
import dev.quorate.server.OfflineRecovery.StoredReplica;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.AdminException;
import dev.quorate.server.admin.GroupStatus;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeConfigFile;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.config.TlsConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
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
        description = "With TLS: the operator.toml, to ask the other nodes which groups they lead.")
    private @Nullable Path operatorFile;

    @Option(names = "--accept-data-loss", description = "Carry out the recovery.")
    private boolean acceptsDataLoss;

    @Override
    public Integer call() throws IOException, InterruptedException {
      NodeConfig config = NodeConfigFile.read(nodeFile);
      OfflineRecovery recovery = new OfflineRecovery(config, NodeEnvironment.SYSTEM.disk());
      List<StoredReplica> replicas =
          selectReplicas(recovery.listReplicas(), listLedGroupIds(config));
      if (acceptsDataLoss) {
        recovery.recoverGroups(replicas.stream().map(StoredReplica::groupId).toList());
      }
      printResult(
          Map.of("is_recovered", acceptsDataLoss, "replicas", replicas),
          () -> printReplicas(replicas));
      return acceptsDataLoss ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private List<StoredReplica> selectReplicas(
        List<StoredReplica> stored, List<Integer> ledGroupIds) throws IOException {
      for (int groupId : namedGroupIds) {
        if (ledGroupIds.contains(groupId)) {
          throw new IOException("group " + groupId + " has a leader, so it needs no recovery");
        }
      }
      Map<Integer, StoredReplica> storedById =
          stored.stream().collect(toMap(StoredReplica::groupId, identity()));
      List<StoredReplica> selected =
          namedGroupIds.isEmpty()
              ? stored.stream().filter(each -> !ledGroupIds.contains(each.groupId())).toList()
              : namedGroupIds.stream()
                  .map(id -> storedById.getOrDefault(id, new StoredReplica(id, 0, 0)))
                  .toList();
      if (selected.isEmpty()) {
        throw new IOException("the node has no replica of a group that is without a leader");
      }
      return selected;
    }

    /** Recovering a group that still has its majority would discard entries for no reason. */
    private List<Integer> listLedGroupIds(NodeConfig config) throws IOException {
      TlsConfig operatorTls = null;
      if (config.tls() != null) {
        if (operatorFile == null) {
          throw new IllegalArgumentException("a cluster with TLS needs --config operator.toml");
        }
        operatorTls = ClusterFiles.findTlsConfig(ClientConfig.load(operatorFile));
      }
      AdminClient client =
          AdminClient.create(
              config.cluster().nodes().stream().map(NodeEndpoint::address).toList(),
              operatorTls,
              AdminClient.DEFAULT_TIMEOUT);
      try {
        return client.getClusterStatus().groups().stream()
            .filter(GroupStatus::hasLeader)
            .map(GroupStatus::groupId)
            .toList();
      } catch (AdminException refusal) {
        throw refusal;
      } catch (IOException noAnswer) {
        printProgress(String.valueOf(noAnswer.getMessage()));
        return List.of();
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
