package dev.quorate.checkout;

import dev.quorate.seata.SeataCluster;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.testkit.cluster.LocalCluster;
import dev.quorate.testkit.cluster.Ports;
import dev.quorate.testkit.cluster.Workspace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The coordinator processes of a {@link Mode}, and the JVM options that make a service use them.
 */
record Coordinators(List<ProcessHandle> processes, List<String> serviceOptions) {
  private static final String EXAMPLE_JAR = System.getProperty("checkout.jar");

  /** Returns once the coordinators accept transactions. */
  static Coordinators start(Workspace workspace, Mode mode) throws IOException {
    return switch (mode) {
      case NONE ->
          new Coordinators(List.of(), List.of("-cp", EXAMPLE_JAR, "-Dquorate.enabled=false"));
      case QUORATE -> startQuorate(workspace, "undo");
      case PREPARED -> startQuorate(workspace, "prepared");
      case SEATA -> startSeata(workspace);
    };
  }

  /** Starts the cluster of {@code quorate dev}. */
  private static Coordinators startQuorate(Workspace workspace, String branchMode)
      throws IOException {
    int nodeCount = ClusterConfig.DEFAULT_REPLICAS_PER_GROUP;
    var addresses =
        Stream.generate(() -> Ports.allocateAddress(Ports.LOOPBACK_HOST)).limit(nodeCount).toList();
    LocalCluster cluster =
        LocalCluster.start(
            workspace,
            ClusterConfig.create(addresses, ClusterConfig.DEFAULT_GROUP_COUNT, nodeCount));
    return new Coordinators(
        cluster.nodes().stream()
            .map(node -> node.getProcess().findPid().flatMap(ProcessHandle::of).orElseThrow())
            .toList(),
        List.of(
            "-cp",
            EXAMPLE_JAR,
            "-Dquorate.seeds=" + addresses.getFirst(),
            "-Dquorate.data-source.mode=" + branchMode));
  }

  /** Uses the settings that journal/measurements/seata-comparison.md found fastest with databases. */
  private static Coordinators startSeata(Workspace workspace) throws IOException {
    SeataCluster cluster =
        SeataCluster.start(
            workspace,
            Path.of(System.getProperty("seata.server.java.home")),
            List.of(
                "-Dtransport.minServerPoolSize=256",
                "-Dtransport.enableTcServerBatchSendResponse=false",
                "-Xms" + Deployment.HEAP_SIZE_MIB + "m",
                "-Xmx" + Deployment.HEAP_SIZE_MIB + "m",
                "-Xmn" + Deployment.HEAP_SIZE_MIB * 3 / 4 + "m"));
    cluster.awaitLeader();
    return new Coordinators(
        cluster.servers().stream().map(Process::toHandle).toList(),
        List.of(
            "-cp",
            EXAMPLE_JAR + ":" + System.getProperty("checkout.adapter.class.path"),
            "-Dquorate.enabled=false",
            "-Dtransport.enableTmClientBatchSendRequest=false",
            "-Dtransport.enableRmClientBatchSendRequest=false"));
  }
}
