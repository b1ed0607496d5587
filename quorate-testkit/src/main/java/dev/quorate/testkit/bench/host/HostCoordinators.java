package dev.quorate.testkit.bench.host;

import dev.quorate.cli.ClusterFiles;
import dev.quorate.coordinator.CoordinatorSettings;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeConfigFile;
import dev.quorate.testkit.cluster.CoordinatorProcess;
import dev.quorate.testkit.cluster.Directories;
import dev.quorate.testkit.cluster.ManagedProcess;
import dev.quorate.testkit.cluster.Tasks;
import dev.quorate.testkit.fault.FaultStage;
import dev.quorate.testkit.fault.FaultyNode;
import dev.quorate.testkit.report.Sample;
import dev.quorate.testkit.workload.Fault;
import dev.quorate.testkit.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** The coordinator processes of one machine. */
final class HostCoordinators {
  private final HostContext context;
  private final Map<Integer, FaultyNode> nodes = new ConcurrentSkipListMap<>();
  private final Set<Integer> spareNodeIds = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isStarted = new AtomicBoolean();

  HostCoordinators(HostContext context) {
    this.context = context;
  }

  boolean awaitsStart() {
    return !isStarted.get() && !context.plan().nodeIds().isEmpty();
  }

  /** Runs the nodes from a copy of their files, which places their data in the output directory. */
  void startNodes(boolean isFounding) {
    if (context.plan().nodeIds().isEmpty() || isStarted.getAndSet(true)) {
      return;
    }
    ClusterFiles source = context.clusterFiles();
    ClusterFiles copy =
        new ClusterFiles(
            Directories.createTree(context.getOutput().getDataDirectory().resolve("coordinators")));
    replaceTree(source.getCertificateDirectory(), copy.getCertificateDirectory());
    List<String> jvmOptions = context.listCoordinatorJvmOptions();
    Tasks.runInParallel(
        context.plan().nodeIds(),
        nodeId -> {
          replaceTree(source.getNodeFile(nodeId), copy.getNodeFile(nodeId));
          CoordinatorProcess node = createNode(copy.getNodeFile(nodeId), jvmOptions);
          nodes.put(nodeId, new FaultyNode(node, context.catalog()));
          if (isFounding && !spareNodeIds.contains(nodeId)) {
            node.foundNode();
          } else {
            node.restartNode();
          }
        });
  }

  void applyFault(Fault fault, FaultStage stage, int nodeId) {
    Objects.requireNonNull(
            nodes.get(nodeId), () -> "node " + nodeId + " does not run on this machine")
        .applyFault(fault, stage);
  }

  List<Sample.Coordinator> measureUsage() {
    return nodes.values().stream()
        .map(FaultyNode::getNode)
        .map(
            node -> {
              ManagedProcess.Usage usage = node.getProcess().measureUsage();
              return new Sample.Coordinator(
                  node.getConfig().nodeId(),
                  usage.cpuTimeUs(),
                  usage.rssBytes(),
                  usage.peakRssBytes(),
                  Directories.measureSizeBytes(node.getConfig().dataDirectory()));
            })
        .toList();
  }

  Stream<ManagedProcess<?>> streamProcesses() {
    return nodes.values().stream().map(node -> node.getNode().getProcess());
  }

  private CoordinatorProcess createNode(Path configFile, List<String> jvmOptions) {
    try {
      applyWorkloadSettings(configFile);
      CoordinatorProcess node =
          new CoordinatorProcess(
              configFile,
              FaultyNode.selectWrappers(context.catalog().getWorkload().faults()),
              jvmOptions,
              context.workspace().getLogDirectory());
      context.workspace().addResource(node.getProcess());
      return node;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private void applyWorkloadSettings(Path configFile) throws IOException {
    Workload workload = context.catalog().getWorkload();
    NodeConfig original = NodeConfigFile.read(configFile);
    NodeConfig config =
        original.withRuntime(original.runtime().withRepairDelay(workload.cluster().repairDelay()));
    if (workload.cluster().isFounder(config.cluster(), config.nodeId())) {
      config = config.withCluster(workload.cluster().selectFounders(config.cluster()));
    } else {
      spareNodeIds.add(config.nodeId());
    }
    if (workload.outcomeRetention() instanceof Duration retention) {
      config =
          config.withCoordinator(
              new CoordinatorSettings(
                  retention,
                  config.coordinator().maxBacklogCount(),
                  config.coordinator().maxOpenTransactionCount()));
    }
    if (!config.equals(original)) {
      NodeConfigFile.write(config, configFile);
    }
  }

  private static void replaceTree(Path source, Path target) {
    Directories.deleteTree(target);
    Directories.copyTree(source, target);
  }
}
