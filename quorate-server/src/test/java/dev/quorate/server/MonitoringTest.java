package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.TIMEOUT;
import static dev.quorate.server.CheckoutDriver.configureClient;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.MembershipAdmin;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.RuntimeConfig;
import dev.quorate.server.transport.ChannelCustomizer;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitoringTest {
  private static final Pattern METRIC_NAME = Pattern.compile("\\b(quorate|jvm|process)_[a-z_]+");
  private static final Path MONITORING_FILES = Path.of("..", "deploy", "monitoring");

  @TempDir Path directory;
  private EmbeddedCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = EmbeddedCluster.start(directory, 3, 3);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  /** A rate needs two samples, and Prometheus scrapes once a minute by default. */
  @Test
  void alertRangesSpanSeveralDefaultScrapeIntervals() throws IOException {
    assertThat(Files.readString(MONITORING_FILES.resolve("alerts.yml")))
        .contains("rate(")
        .doesNotContainPattern("\\[(\\d+s|[12]m)]");
  }

  @Test
  void nodeWithoutAReplicaIsNotReadyWhileTheGroupHasNoLeader() throws IOException {
    cluster.close();
    cluster = EmbeddedCluster.start(directory.resolve("four-nodes"), 4, 1);
    await().atMost(TIMEOUT).until(() -> getPage(4, "/ready").startsWith("HTTP/1.1 200"));

    cluster.killNode(2);
    cluster.killNode(3);
    await().atMost(TIMEOUT).until(() -> getPage(4, "/ready").contains("groups [0]"));

    cluster.startNode(2);
    await().atMost(TIMEOUT).until(() -> getPage(4, "/ready").startsWith("HTTP/1.1 200"));
  }

  @Test
  void followerThatHearsItsLeaderButCannotAnswerIsNeitherHealthyNorReady() throws IOException {
    cluster.close();
    RuntimeConfig runtime =
        new RuntimeConfig(
            null,
            0,
            20_000,
            256,
            /* balanceLeaders= */ false,
            /* busyPoll= */ false,
            RuntimeConfig.DEFAULTS.repairDelay());
    cluster =
        EmbeddedCluster.start(
            directory.resolve("one-way"), 3, 1, node -> node.withRuntime(runtime), null);
    cluster.waitUntil(ClusterStatus::isFullyReplicated);
    cluster.stopNode(1);
    ChannelCustomizer firewall =
        channel ->
            channel
                .pipeline()
                .addFirst(
                    new ChannelOutboundHandlerAdapter() {
                      @Override
                      public void connect(
                          ChannelHandlerContext context,
                          SocketAddress remote,
                          SocketAddress local,
                          ChannelPromise promise) {
                        var _ =
                            promise.setFailure(
                                new ConnectException("Outgoing connections are blocked"));
                      }
                    });

    try (QuorateServer _ =
        QuorateServer.start(
            cluster.getConfig(1), new NodeEnvironment(NodeEnvironment.SYSTEM.disk(), firewall))) {
      ClusterStatus status =
          cluster.waitUntil(
              current ->
                  current.isAvailable()
                      && current.nodes().getFirst().replicas().stream()
                          .anyMatch(replica -> replica.leaderNodeId() != 0));

      assertSoftly(
          softly -> {
            softly.assertThat(status.describeHealth()).isEqualTo("degraded");
            softly.check(() -> assertThat(getPage(1, "/ready")).startsWith("HTTP/1.1 503"));
          });
    }
  }

  @Test
  void restartedNodeCopiesTheHistoryBeforeItsFirstSample() throws IOException {
    await().atMost(TIMEOUT).until(() -> hasHistorySample(2));
    cluster.stopNode(1);
    cluster.startNode(1);

    await().atMost(Duration.ofMillis(4_500)).until(() -> hasHistorySample(1));
  }

  private boolean hasHistorySample(int nodeId) throws IOException {
    return getPage(nodeId, "/api/history").contains("\"samples\":[{");
  }

  @Test
  void groupWithFewerReplicasThanConfiguredIsDegradedUntilARebalance() throws IOException {
    cluster.close();
    cluster =
        EmbeddedCluster.start(
            directory.resolve("one-replica"), 3, 1, node -> setReplicaCount(node, 1), null);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.killNode(nodeId);
      cluster.startNode(setReplicaCount(cluster.getConfig(nodeId), 3));
    }

    ClusterStatus status = cluster.waitUntil(ClusterStatus::isAvailable);
    assertThat(status.describeHealth()).isEqualTo("degraded");
    assertThat(status.listProblems().toString()).contains("quorate node rebalance");
    assertThat(getPage(1, "/metrics")).contains("quorate_missing_voters{group=\"0\"} 2.0");

    new MembershipAdmin(cluster.getAdminClient(), TIMEOUT, _ -> {}).rebalanceReplicas();
    assertThat(cluster.waitUntil(ClusterStatus::isFullyReplicated).describeHealth())
        .isEqualTo("healthy");
  }

  @Test
  void nodeInAMinorityIsHealthyButNotReady() throws IOException {
    await().atMost(TIMEOUT).until(() -> getPage(1, "/ready").startsWith("HTTP/1.1 200"));
    cluster.killNode(2);
    cluster.killNode(3);

    await().atMost(TIMEOUT).until(() -> getPage(1, "/ready").contains("groups [0, 1, 2]"));
    assertThat(getPage(1, "/ready")).startsWith("HTTP/1.1 503");
    assertThat(getPage(1, "/health")).startsWith("HTTP/1.1 200");
    assertThat(getPage(1, "/api/status")).contains("\"health\":\"unavailable\"");
  }

  @Test
  void metricsCountEachCommitOnceAndCoverTheAlertsAndTheDashboard() throws IOException {
    try (CheckoutDriver driver = new CheckoutDriver(configureClient(cluster.getSeeds()))) {
      driver.commitTransactions(7);
    }
    String metrics = getPage(1, "/metrics") + getPage(2, "/metrics") + getPage(3, "/metrics");

    assertThat(sumSeries(metrics, "quorate_transactions_committed_total{")).isEqualTo(7);
    assertThat(sumSeries(metrics, "quorate_commit_duration_seconds_count ")).isEqualTo(7);
    String queries =
        Files.readString(MONITORING_FILES.resolve("alerts.yml"))
            + Files.readString(MONITORING_FILES.resolve("dashboard.json"));
    // The certificate's expiry exists only with TLS, where TlsTest checks it.
    assertThat(findMetricNames(metrics + " quorate_certificate_expiry_timestamp_seconds"))
        .containsAll(findMetricNames(queries));
  }

  @Test
  void everyNodeShowsTheWholeCluster() throws IOException {
    try (CheckoutDriver driver = new CheckoutDriver(configureClient(cluster.getSeeds()))) {
      driver.commitTransactions(1);
      String id = TransactionIds.format(driver.getCommittedIds().iterator().next());

      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        int askedNodeId = nodeId;
        await()
            .atMost(TIMEOUT)
            .untilAsserted(
                () -> {
                  assertThat(getPage(askedNodeId, "/api/status"))
                      .contains("stock-0", "stock-1", "stock-2");
                  assertThat(getPage(askedNodeId, "/api/details")).contains("\"conflicts\":[]");
                  assertThat(getPage(askedNodeId, "/api/transactions/" + id)).contains("COMMITTED");
                });
      }
    }
  }

  @Test
  void orderWithoutAnInstanceIsUnhealthyAndFailsNoProbe() throws IOException {
    try (QuorateClient client = QuorateClient.connect(configureClient(cluster.getSeeds()).build());
        GlobalTransaction transaction = client.begin(TIMEOUT)) {
      Branch branch =
          client
              .openResource(new ResourceName("stock"), batch -> new CompletableFuture<>())
              .openBranch(transaction.getContext());
      branch.acquire(List.of(), List.of());
      branch.vote(BranchVote.PREPARED);
      transaction.commit();
    }

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              assertThat(getPage(1, "/api/status"))
                  .contains(
                      "\"health\":\"unhealthy\"",
                      "stock has 1 pending phase-two command and no instance");
              assertThat(
                      List.of(
                          getPage(1, "/health"),
                          getPage(2, "/health"),
                          getPage(3, "/health"),
                          getPage(1, "/ready")))
                  .allMatch(page -> page.startsWith("HTTP/1.1 200"))
                  .anyMatch(page -> page.contains("unhealthy: 1 resource"));
            });
  }

  @Test
  void invalidRequestsAreRefused() throws IOException {
    assertThat(getPage(1, "/")).startsWith("HTTP/1.1 200").contains("content-security-policy");
    assertThat(getPage(1, "/../jvm.options")).startsWith("HTTP/1.1 404");
    assertThat(getPage(1, "/api/transactions/<b>"))
        .startsWith("HTTP/1.1 400")
        .doesNotContain("<b>");
    assertThat(sendRequest(1, "POST /metrics HTTP/1.1\r\nHost: localhost"))
        .startsWith("HTTP/1.1 405");
    assertThat(sendRequest(1, "GET / HTTP/1.1\r\nHost: localhost.example"))
        .startsWith("HTTP/1.1 403");
    assertThat(sendRequest(1, "NONSENSE")).startsWith("HTTP/1.1 400");
  }

  private static double sumSeries(String metrics, String prefix) {
    return metrics
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
        .sum();
  }

  private static NodeConfig setReplicaCount(NodeConfig node, int replicaCount) {
    ClusterConfig original = node.cluster();
    return NodeConfig.create(
        node.nodeId(),
        node.dataDirectory(),
        new ClusterConfig(original.id(), original.groupCount(), replicaCount, original.nodes()));
  }

  private static List<String> findMetricNames(String text) {
    return METRIC_NAME.matcher(text).results().map(MatchResult::group).distinct().toList();
  }

  private String getPage(int nodeId, String path) throws IOException {
    return sendRequest(nodeId, "GET " + path + " HTTP/1.1\r\nHost: localhost");
  }

  private String sendRequest(int nodeId, String head) throws IOException {
    try (RawConnection connection =
        RawConnection.open(cluster.getConfig(nodeId).getAdvertisedAddress())) {
      return connection.sendHttpRequest(head);
    }
  }
}
