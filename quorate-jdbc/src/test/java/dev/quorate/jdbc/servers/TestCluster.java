package dev.quorate.jdbc.servers;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.QuorateClient;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.UndoOrder;
import dev.quorate.protocol.wire.Vote;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.server.admin.ResourceAdmin;
import dev.quorate.server.admin.ResourceStatus;
import dev.quorate.server.admin.TransactionAdmin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** The one-node coordinator that all tests of this JVM share. */
public final class TestCluster {
  public static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static final EmbeddedCluster CLUSTER = startCluster();

  private TestCluster() {}

  public static QuorateClient connectClient() {
    return connectClient(TIMEOUT);
  }

  public static QuorateClient connectClient(Duration requestTimeout) {
    return QuorateClient.connect(
        ClientConfig.builder()
            .setSeeds(CLUSTER.getSeeds())
            .setConnectTimeout(TIMEOUT)
            .setBeginTimeout(TIMEOUT)
            .setRequestTimeout(requestTimeout)
            .build());
  }

  /** Returns the status of a resource; one that the cluster has not seen is idle. */
  public static ResourceStatus readStatus(String resourceName) throws IOException {
    return CLUSTER.getAdminClient().getClusterStatus().groups().stream()
        .flatMap(group -> group.resources().stream())
        .filter(resource -> resource.name().equals(resourceName))
        .findFirst()
        .orElse(new ResourceStatus(resourceName, 0, 0, 0, 0, 0, 0, null, null, 0));
  }

  /** Returns false if the transaction is not parked. */
  public static boolean resolveConflict(
      String resourceName, long transactionId, UndoOrder.Mode mode) throws IOException {
    return new TransactionAdmin(CLUSTER.getAdminClient(), TIMEOUT)
        .resolveConflict(new ResourceName(resourceName), transactionId, mode, "test");
  }

  /** Waits until the resource has no lock and no pending order. */
  public static void waitUntilIdle(String resourceName) {
    WrappedDatabase.createWait()
        .until(
            () -> readStatus(resourceName),
            status -> status.lockCount() + status.backlogCount() == 0);
  }

  /** Waits until the home group has logged the vote of every branch. */
  public static void waitForVotes(long transactionId) {
    TransactionAdmin admin = new TransactionAdmin(CLUSTER.getAdminClient(), TIMEOUT);
    WrappedDatabase.createWait()
        .until(
            () ->
                admin.inspectTransaction(transactionId).transaction().branches().stream()
                    .allMatch(branch -> branch.vote() != Vote.VOTE_UNSPECIFIED));
  }

  /** Runs the command that {@code refusal} recommends. */
  public static void rebindResource(String resourceName, String refusal) throws IOException {
    String serverId =
        refusal.replaceFirst(".*resources rebind " + resourceName + " (\\w+)`.*", "$1");
    new ResourceAdmin(CLUSTER.getAdminClient(), TIMEOUT)
        .rebindResource(new ResourceName(resourceName), Long.parseUnsignedLong(serverId, 16));
  }

  private static EmbeddedCluster startCluster() {
    try {
      Path directory = Files.createTempDirectory(Path.of("target"), "cluster-");
      return EmbeddedCluster.start(directory, 1, 1);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
