package dev.quorate.testkit.cluster;

import dev.quorate.cli.ClusterFiles;
import dev.quorate.server.NodeEnvironment;
import dev.quorate.server.QuorateServer;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfigFile;
import dev.quorate.server.config.NodeEndpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** All nodes of a cluster as child processes on this machine, without fault injection. */
public record LocalCluster(ClusterFiles files, List<CoordinatorProcess> nodes) {
  private static final Duration ELECTION_TIMEOUT = Duration.ofMinutes(1);

  /**
   * Starts the cluster whose files are in {@code workspace}, or else founds {@code newCluster}
   * there, and waits for the leaders. Closing the workspace kills the nodes.
   */
  public static LocalCluster start(Workspace workspace, ClusterConfig newCluster)
      throws IOException {
    ClusterFiles files = new ClusterFiles(workspace.getDirectory());
    if (!files.exists()) {
      files.writeFiles(newCluster, /* usesTls= */ false);
      // A node that fails to start must not leave the others unformatted.
      for (NodeEndpoint node : newCluster.nodes()) {
        QuorateServer.formatFoundingNode(
            NodeConfigFile.read(files.getNodeFile(node.id())), NodeEnvironment.SYSTEM);
      }
    }
    List<CoordinatorProcess> nodes = new ArrayList<>();
    for (NodeEndpoint node : NodeConfigFile.read(files.getNodeFile(1)).cluster().nodes()) {
      nodes.add(
          new CoordinatorProcess(
              files.getNodeFile(node.id()),
              CoordinatorControl.Wrappers.NONE,
              List.of(),
              workspace.getLogDirectory()));
      workspace.addResource(nodes.getLast().getProcess());
    }
    Tasks.runInParallel(nodes, CoordinatorProcess::restartNode);
    new ClusterObserver(files).awaitLeaders(ELECTION_TIMEOUT);
    return new LocalCluster(files, List.copyOf(nodes));
  }
}
