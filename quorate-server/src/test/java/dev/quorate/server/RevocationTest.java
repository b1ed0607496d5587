package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.TIMEOUT;
import static dev.quorate.server.RawConnection.createHello;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import dev.quorate.protocol.wire.Hello.Purpose;
import dev.quorate.protocol.wire.Welcome;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.AdminRequest;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.MembershipAdmin;
import dev.quorate.server.admin.ReplicaRequests;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.core.PeerMessage;
import dev.quorate.server.core.PeerMessageCodec;
import dev.quorate.server.security.CertificateAuthority;
import dev.quorate.server.security.Identity;
import dev.quorate.server.security.SerialNumbers;
import dev.quorate.server.wire.Directory;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RevocationTest {
  @TempDir Path directory;
  private TlsConfig operator;
  private TlsConfig leaked;
  private EmbeddedCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    Path certificates = directory.resolve("certificates");
    CertificateAuthority authority = CertificateAuthority.create(certificates);
    operator = authority.issueOperatorCertificate("operator");
    leaked = authority.issueOperatorCertificate("leaked");
    for (int nodeId = 1; nodeId <= 5; nodeId++) {
      authority.issueNodeCertificate(nodeId, List.of("127.0.0.1"));
    }
    cluster = startNodes(directory, 3);
  }

  private EmbeddedCluster startNodes(Path clusterDirectory, int nodeCount) throws IOException {
    Path certificates = directory.resolve("certificates");
    return EmbeddedCluster.start(
        clusterDirectory,
        nodeCount,
        1,
        node ->
            node.withTls(CertificateAuthority.locateFiles(certificates, "node-" + node.nodeId())),
        operator);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void nodeThatMissedARevocationNeverAcceptsTheCertificate() throws IOException {
    cluster.stopNode(3);
    revokeCertificate(leaked.certificateFile(), TIMEOUT);
    cluster.killNode(2);
    cluster.killNode(1);
    cluster.startNode(3);

    Welcome refusal = sendHello(3, leaked);
    assertThat(refusal.getIsRetryable()).isTrue();
    assertThat(refusal.getClusterId()).isEmpty();
    assertThat(getPage(3, leaked, "/api/history")).startsWith("HTTP/1.1 503");
    assertThat(getPage(3, operator, "/health")).startsWith("HTTP/1.1 200");

    cluster.startNode(2);
    cluster.waitUntil(status -> status.nodes().getLast().isReachable());
    assertThatIOException().isThrownBy(() -> sendHello(3, leaked));
  }

  @Test
  void unfinishedGroupIsNoQuorumForRevocations() throws IOException {
    AdminClient client = cluster.getAdminClient();
    var founder = cluster.waitUntil(ClusterStatus::isFullyReplicated).nodes().getFirst().address();
    int groupId = client.getClusterStatus().groups().size();
    ReplicaRequests.sendRequest(client, founder, new AdminRequest.FoundGroup(groupId, 0));
    cluster.waitUntil(
        status ->
            status.nodes().getFirst().replicas().stream()
                .anyMatch(each -> each.groupId() == groupId && each.appliedIndex() > 0));
    cluster.stopNode(1);
    revokeCertificate(leaked.certificateFile(), TIMEOUT);
    cluster.killNode(2);
    cluster.killNode(3);
    assertThat(
            new OfflineRecovery(cluster.getConfig(1), NodeEnvironment.SYSTEM.disk()).listReplicas())
        .noneMatch(replica -> replica.groupId() == groupId);
    cluster.startNode(1);

    await()
        .during(Duration.ofSeconds(4))
        .atMost(TIMEOUT)
        .until(() -> sendHello(1, leaked).getIsRetryable());
  }

  @Test
  void nodeWithoutAMajorityMakesNoChange() throws IOException {
    cluster.killNode(1);
    cluster.killNode(2);

    assertThatIOException()
        .isThrownBy(() -> revokeCertificate(leaked.certificateFile(), Duration.ZERO))
        .withMessageContaining("Only 0 of 3 nodes");
    assertThat(sendHello(3, leaked).getRefusal()).isEmpty();
  }

  @Test
  void nodeThatMissedARevocationReadsNothingFromTheRevokedPeer() throws IOException {
    TlsConfig leakedNode =
        CertificateAuthority.load(directory.resolve("certificates"))
            .issueCertificate(
                "leaked-node", new Identity.Node(2), List.of("127.0.0.1"), Duration.ofDays(1));
    cluster.stopNode(3);
    assertThatIOException()
        .isThrownBy(() -> revokeCertificate(leakedNode.certificateFile(), Duration.ZERO))
        .withMessageContaining("Only 2 of 3 nodes")
        .withMessageContaining("[3] can accept the certificate as a peer");
    cluster.killNode(2);
    cluster.killNode(1);
    cluster.startNode(3);
    PeerMessage gossip =
        new PeerMessage.Gossip(
            2,
            Directory.newBuilder()
                .addRevokedSerialNumbers(SerialNumbers.readRevocationId(leaked.certificateFile()))
                .build());

    try (RawConnection peer = openConnection(3, leakedNode)) {
      peer.sendHello(
          createHello(Purpose.PEER).setClusterId(cluster.getConfig(3).cluster().id()).setNodeId(2));
      peer.sendFrame(encodeMessage(gossip));
      cluster.startNode(2);
      cluster.waitUntil(status -> status.nodes().getLast().isReachable());

      assertThat(sendHello(3, leaked).getRefusal()).isEmpty();
      peer.waitUntilClosed();
    }
  }

  /** A peer's own answer completes a majority, so no node can verify a peer's certificate. */
  @Test
  void revocationFailsWhileANodeThatMissedItCanAcceptThePeer() throws IOException {
    Path nodeCertificate = directory.resolve("certificates/node-2.pem");
    cluster.stopNode(3);
    assertThatIOException().isThrownBy(() -> revokeCertificate(nodeCertificate, Duration.ZERO));
    cluster.killNode(2);
    cluster.killNode(1);
    cluster.startNode(3);

    try (RawConnection peer = connectPeerToNode3(2)) {
      // The node acknowledges a message once it has handled it.
      assertThatNoException().isThrownBy(peer::readFrame);
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void nodeThatReachesNoHolderOfARevocationRefusesTheRevokedPeer() throws IOException {
    Path nodeCertificate = directory.resolve("certificates/node-2.pem");
    cluster.stopNode(3);
    assertThatIOException().isThrownBy(() -> revokeCertificate(nodeCertificate, Duration.ZERO));
    cluster.killNode(2);
    cluster.killNode(1);
    cluster.startNode(3);

    try (RawConnection peer = connectPeerToNode3(2)) {
      assertThatIOException().isThrownBy(peer::readFrame);
    }
  }

  /** Node 3 has the same input as if nothing had been revoked. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void forcedRecoveryKeepsARevocationThatItsSurvivorHasMissed() throws Exception {
    cluster.stopNode(3);
    revokeCertificate(leaked.certificateFile(), TIMEOUT);
    cluster.killNode(2);
    cluster.killNode(1);
    new OfflineRecovery(cluster.getConfig(3), NodeEnvironment.SYSTEM.disk())
        .recoverGroups(List.of(0), Map.of());
    cluster.startNode(3);
    await().atMost(TIMEOUT).until(() -> sendHello(3, operator).getRefusal().isEmpty());

    assertThatIOException().isThrownBy(() -> sendHello(3, leaked));
  }

  /** So a leader cannot get a vote or a commit from a quorum without learning the revocation. */
  @Test
  void revocationsPrecedeEveryOtherMessageToAPeer() throws IOException {
    revokeCertificate(leaked.certificateFile(), TIMEOUT);
    cluster.killNode(1);
    cluster.killNode(2);

    try (RawConnection peer = connectPeerToNode3(1)) {
      byte[] frame = peer.readFrame();
      while (frame.length == 0) {
        frame = peer.readFrame();
      }

      assertThat(PeerMessageCodec.decode(3, ByteBuffer.wrap(frame)))
          .isEqualTo(
              new PeerMessage.Gossip(
                  3,
                  Directory.newBuilder()
                      .addRevokedSerialNumbers(
                          SerialNumbers.readRevocationId(leaked.certificateFile()))
                      .build()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatLostARevocationCompletesNoMajority(boolean isRestoredFromCopy) throws IOException {
    Path original = cluster.getConfig(2).dataDirectory();
    Path copy = directory.resolve("copy");
    cluster.stopNode(2);
    if (isRestoredFromCopy) {
      try (Stream<Path> paths = Files.walk(original)) {
        for (Path path : paths.toList()) {
          Files.copy(path, copy.resolve(original.relativize(path)));
        }
      }
    }
    cluster.startNode(2);
    cluster.waitUntil(ClusterStatus::isFullyReplicated);
    cluster.stopNode(3);
    revokeCertificate(leaked.certificateFile(), TIMEOUT);
    cluster.killNode(1);
    cluster.killNode(2);
    Files.move(original, directory.resolve("lost"));
    if (isRestoredFromCopy) {
      Files.move(copy, original);
    }
    cluster.startNode(2);
    cluster.startNode(3);

    await()
        .during(Duration.ofSeconds(2))
        .atMost(Duration.ofSeconds(20))
        .until(
            () -> sendHello(2, leaked).getIsRetryable() && sendHello(3, leaked).getIsRetryable());

    cluster.startNode(1);
    cluster.waitUntil(ClusterStatus::isFullyReplicated);
    assertThatIOException().isThrownBy(() -> sendHello(2, leaked));
    assertThatIOException().isThrownBy(() -> sendHello(3, leaked));
  }

  /** Node 3 has the same input as if a partition had hidden a revocation of {@code leaked}. */
  @Test
  void nodeWithoutAMajorityShowsNoStatus() throws IOException {
    cluster.killNode(1);
    cluster.killNode(2);

    assertThat(getPage(3, leaked, "/api/history")).doesNotStartWith("HTTP/1.1 200");
    assertThat(getPage(3, leaked, "/metrics")).startsWith("HTTP/1.1 503");
    assertThat(getPage(3, leaked, "/health")).startsWith("HTTP/1.1 200");
    ClusterStatus status = cluster.getAdminClient().getClusterStatus();
    assertThat(status.describeHealth()).isEqualTo("unavailable");
    assertThat(status.nodes().getLast().replicas()).isEmpty();
    assertThat(status.nodes().getLast().failure()).contains("reaches too few nodes");
    assertThat(
            cluster
                .getAdminClient()
                .collectRecoveryEvidence(status.clusterId())
                .getInconclusiveFailures())
        .containsOnlyKeys(cluster.getConfig(3).getAdvertisedAddress());

    cluster.startNode(2);
    cluster.waitUntil(ClusterStatus::isAvailable);
    assertThat(getPage(3, operator, "/api/history")).startsWith("HTTP/1.1 200");
  }

  @Test
  void requestsThatWaitForRevocationsDoNotFailTheHealthProbe() throws IOException {
    cluster.killNode(1);
    cluster.killNode(2);
    List<RawConnection> scrapes = new ArrayList<>();
    try {
      for (int count = 0; count < 40; count++) {
        scrapes.add(openConnection(3, operator));
        scrapes.getLast().sendBytes("GET /metrics HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      }

      assertThat(getPage(3, operator, "/health")).startsWith("HTTP/1.1 200");
    } finally {
      for (RawConnection scrape : scrapes) {
        scrape.close();
      }
    }
  }

  @Test
  void revocationNeedsAMemberOfEveryQuorum() throws IOException {
    cluster.close();
    cluster = startNodes(directory.resolve("five-nodes"), 5);
    List<Integer> voterIds =
        cluster.getAdminClient().getClusterStatus().groups().getFirst().voterNodeIds();
    cluster.killNode(voterIds.get(0));
    cluster.killNode(voterIds.get(1));

    assertThatIOException()
        .isThrownBy(() -> revokeCertificate(leaked.certificateFile(), Duration.ZERO))
        .withMessageContaining("Only 3 of 5 nodes")
        .withMessageContaining("can serve group 0");

    cluster.startNode(voterIds.get(0));
    revokeCertificate(leaked.certificateFile(), TIMEOUT);
    for (int nodeId = 1; nodeId <= 5; nodeId++) {
      if (nodeId != voterIds.get(0) && nodeId != voterIds.get(1)) {
        cluster.killNode(nodeId);
      }
    }
    cluster.startNode(voterIds.get(1));
    cluster.waitUntil(status -> status.nodes().get(voterIds.get(1) - 1).isReachable());
    assertThatIOException().isThrownBy(() -> sendHello(voterIds.get(1), leaked));
  }

  /** Release 0.2 stored no digest. */
  @Test
  void revocationWithOnlyASerialNumberIsEnforced() throws IOException {
    AdminRequest request =
        new AdminRequest.RevokeCertificate(SerialNumbers.readNumber(leaked.certificateFile()));
    AdminClient client = cluster.getAdminClient();

    assertThat(client.callReachableNodes(client.getClusterStatus(), request, Boolean.class))
        .containsExactly(true, true, true);
    assertThatIOException().isThrownBy(() -> sendHello(3, leaked));
  }

  @Test
  void revocationOfANodeCertificateDoesNotNeedThatNode() throws IOException {
    cluster.killNode(3);
    revokeCertificate(directory.resolve("certificates/node-3.pem"), TIMEOUT);

    cluster.startNode(3);

    assertThatIOException()
        .isThrownBy(() -> sendHello(1, requireNonNull(cluster.getConfig(3).tls())));
  }

  @Test
  void revocationIsStoredWhenItIsConfirmed() throws IOException {
    revokeCertificate(leaked.certificateFile(), TIMEOUT);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.killNode(nodeId);
    }
    cluster.startNode(2);
    cluster.startNode(3);

    cluster.waitUntil(status -> status.nodes().getLast().isReachable());
    assertThatIOException().isThrownBy(() -> sendHello(3, leaked));

    cluster.killNode(2);
    assertThatIOException()
        .isThrownBy(() -> revokeCertificate(leaked.certificateFile(), Duration.ZERO))
        .withMessageContaining("Only 1 of 3 nodes");
  }

  @Test
  void newNodeServesOperatorsAfterAForcedRecovery() throws Exception {
    Address address = EmbeddedCluster.findFreeAddresses(1).getFirst();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.killNode(nodeId);
    }
    new OfflineRecovery(cluster.getConfig(1), NodeEnvironment.SYSTEM.disk())
        .recoverGroups(List.of(0), Map.of());
    cluster.startNode(1);

    ClusterConfig original = cluster.getConfig(1).cluster();
    List<NodeEndpoint> nodes = new ArrayList<>(original.nodes());
    nodes.add(new NodeEndpoint(4, address));
    cluster.startNode(
        NodeConfig.create(4, directory.resolve("node-4"), original.withNodes(nodes))
            .withTls(
                CertificateAuthority.locateFiles(directory.resolve("certificates"), "node-4")));

    await().atMost(TIMEOUT).until(() -> sendHello(4, operator).getRefusal().isEmpty());
  }

  @Test
  void sameSerialNumberOfAnotherIssuerStaysValid() throws Exception {
    revokeCertificate(writeCertificateWithSerialNumberOf(operator), TIMEOUT);

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      assertThat(sendHello(nodeId, operator).getRefusal()).isEmpty();
    }
    assertThatIOException()
        .isThrownBy(() -> revokeCertificate(operator.caCertificateFile(), TIMEOUT))
        .withMessageContaining("ca.pem cannot be revoked");
  }

  private Path writeCertificateWithSerialNumberOf(TlsConfig original) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    X500Principal name = new X500Principal("CN=other");
    BigInteger serialNumber =
        new BigInteger(SerialNumbers.readNumber(original.certificateFile()), 16);
    Date date = Date.from(Instant.EPOCH);
    GeneralName role = new GeneralName(GeneralName.uniformResourceIdentifier, "quorate:operator");
    return Files.write(
        directory.resolve("other.der"),
        new JcaX509v3CertificateBuilder(name, serialNumber, date, date, name, keys.getPublic())
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(role))
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
            .getEncoded());
  }

  private void revokeCertificate(Path certificateFile, Duration timeout) throws IOException {
    new MembershipAdmin(cluster.getAdminClient(), timeout, _ -> {})
        .revokeCertificate(certificateFile);
  }

  /** Connects with the certificate of {@code peerId}, and sends one empty gossip message. */
  private RawConnection connectPeerToNode3(int peerId) throws IOException {
    RawConnection peer = openConnection(3, requireNonNull(cluster.getConfig(peerId).tls()));
    peer.sendHello(
        createHello(Purpose.PEER)
            .setClusterId(cluster.getConfig(3).cluster().id())
            .setNodeId(peerId));
    peer.sendFrame(encodeMessage(new PeerMessage.Gossip(peerId, Directory.getDefaultInstance())));
    return peer;
  }

  private static byte[] encodeMessage(PeerMessage message) {
    ByteBuffer frame = ByteBuffer.allocate(PeerMessageCodec.getEncodedSize(message));
    PeerMessageCodec.encode(message, frame);
    return frame.array();
  }

  private Welcome sendHello(int nodeId, TlsConfig tls) throws IOException {
    try (RawConnection connection = openConnection(nodeId, tls)) {
      return connection.sendHello(createHello(Purpose.ADMIN));
    }
  }

  private String getPage(int nodeId, TlsConfig tls, String path) throws IOException {
    try (RawConnection connection = openConnection(nodeId, tls)) {
      return connection.sendHttpRequest("GET " + path + " HTTP/1.1");
    }
  }

  private RawConnection openConnection(int nodeId, TlsConfig tls) throws IOException {
    return RawConnection.open(cluster.getConfig(nodeId).getAdvertisedAddress(), tls, "TLSv1.3");
  }
}
