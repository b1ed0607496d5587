package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.TIMEOUT;
import static dev.quorate.server.RawConnection.createHello;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.Hello.Purpose;
import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.security.CertificateAuthority;
import dev.quorate.server.transport.ChannelCustomizer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One group with TLS, whose leader drops every connection that no node has opened. */
class TunnelTest {
  private static final List<QuorateServer> NODES = new ArrayList<>();
  private static final Set<Channel> CHANNELS = ConcurrentHashMap.newKeySet();

  private static volatile SocketAddress blockedAddress;
  private static EmbeddedCluster cluster;
  private static TlsConfig operator;
  private static TlsConfig service;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    Path certificates = directory.resolve("certificates");
    CertificateAuthority authority = CertificateAuthority.create(certificates);
    operator = authority.issueOperatorCertificate("operator");
    service = authority.issueServiceCertificate("stock", List.of("stock-*"));
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      authority.issueNodeCertificate(nodeId, List.of("127.0.0.1"));
    }
    cluster =
        EmbeddedCluster.start(
            directory,
            3,
            1,
            node ->
                node.withTls(
                    CertificateAuthority.locateFiles(certificates, "node-" + node.nodeId())),
            operator);
    cluster.close();
    var environment = new NodeEnvironment(NodeEnvironment.SYSTEM.disk(), TunnelTest::addFilter);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      NODES.add(QuorateServer.start(cluster.getConfig(nodeId), environment));
    }
    waitForLeader();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    NODES.forEach(QuorateServer::abort);
    for (QuorateServer node : NODES) {
      node.awaitTermination();
    }
  }

  @AfterEach
  void unblockAddress() {
    blockedAddress = null;
  }

  @Test
  void clientUsesAnUnreachableLeaderWithItsOwnAuthority() throws IOException {
    ClientConfig.Builder config =
        CheckoutDriver.configureClient(cluster.getSeeds())
            .setTls(
                new ClientConfig.Tls(
                    service.caCertificateFile(),
                    service.certificateFile(),
                    service.privateKeyFile()));
    // The preferred leader keeps the group.
    await().atMost(TIMEOUT).until(() -> waitForLeader() == 1);
    blockedAddress = cluster.getConfig(1).getAdvertisedAddress().resolve();

    try (CheckoutDriver driver = new CheckoutDriver(config)) {
      driver.commitTransactions(5);
      driver.assertAllSettledAsCommitted();
      commitRows(driver.getClient(), "stock-bulk", 30_000);
      assertThatExceptionOfType(QuorateException.class)
          .isThrownBy(() -> commitRows(driver.getClient(), "wallet", 1))
          .matches(refusal -> refusal.getCode() == ErrorCode.PERMISSION_DENIED);
    }

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(CHANNELS)
                    .filteredOn(Channel::isOpen)
                    .extracting(channel -> channel.attr(ChannelCustomizer.PURPOSE).get())
                    .doesNotContain(Purpose.CLIENT, Purpose.TUNNEL));
  }

  @Test
  void onlyAServiceGetsATunnelAndOnlyToAnotherNode() throws IOException {
    await().atMost(TIMEOUT).until(() -> readRefusal(service, 1).isEmpty());
    assertThat(readRefusal(operator, 1)).contains("does not permit");
    assertThat(readRefusal(service, 2)).contains("not the id of another node");
    assertThat(readRefusal(service, 9)).contains("not a member");
  }

  private static int waitForLeader() throws IOException {
    return cluster
        .waitUntil(status -> status.isFullyReplicated())
        .groups()
        .getFirst()
        .leaderNodeId();
  }

  private static String readRefusal(TlsConfig tls, int targetNodeId) throws IOException {
    try (RawConnection connection =
        RawConnection.open(cluster.getConfig(2).getAdvertisedAddress(), tls, "TLSv1.3")) {
      return connection.sendHello(createHello(Purpose.TUNNEL).setNodeId(targetNodeId)).getRefusal();
    }
  }

  private static void commitRows(QuorateClient client, String resourceName, int rowCount) {
    try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
      Branch branch =
          client
              .openResource(
                  new ResourceName(resourceName), _ -> completedFuture(PhaseTwoReport.ALL_APPLIED))
              .openBranch(transaction.getContext());
      branch.acquire(
          IntStream.range(0, rowCount)
              .mapToObj(row -> LockKey.inNamespace("row").addInteger(row).build())
              .toList(),
          List.of());
      branch.vote(BranchVote.PREPARED);
      transaction.commit();
    }
  }

  private static void addFilter(Channel channel) {
    CHANNELS.add(channel);
    channel
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object input) {
                if (channel.localAddress().equals(blockedAddress)
                    && CHANNELS.stream()
                        .filter(Channel::isActive)
                        .map(Channel::localAddress)
                        .noneMatch(channel.remoteAddress()::equals)) {
                  ReferenceCountUtil.release(input);
                } else {
                  context.fireChannelRead(input);
                }
              }
            });
  }
}
