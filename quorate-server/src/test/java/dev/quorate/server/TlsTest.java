package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.TIMEOUT;
import static dev.quorate.server.RawConnection.createHello;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.Hello.Purpose;
import dev.quorate.protocol.wire.UndoOrder;
import dev.quorate.protocol.wire.Welcome;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.AdminException;
import dev.quorate.server.admin.MembershipAdmin;
import dev.quorate.server.admin.TransactionAdmin;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.security.CertificateAuthority;
import dev.quorate.server.security.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  private static final String TLS_1_3 = "TLSv1.3";
  private static final List<String> HOSTS = List.of("127.0.0.1");

  @TempDir static Path directory;
  private static CertificateAuthority authority;
  private static TlsConfig operator;
  private static TlsConfig service;
  private static TlsConfig monitor;

  /** Trusts the cluster, but has a certificate from another authority. */
  private static TlsConfig stranger;

  private static EmbeddedCluster cluster;
  private static Address address;

  @BeforeAll
  static void startCluster() throws IOException {
    Path certificates = directory.resolve("certificates");
    authority = CertificateAuthority.create(certificates);
    operator = authority.issueOperatorCertificate("operator");
    service = authority.issueServiceCertificate("stock", List.of("stock-*", "wallet"));
    monitor =
        authority.issueCertificate(
            "monitor", new Identity.Monitor(), List.of(), Duration.ofDays(1));
    TlsConfig foreign =
        CertificateAuthority.create(directory.resolve("foreign"))
            .issueOperatorCertificate("foreign");
    stranger =
        new TlsConfig(
            operator.caCertificateFile(), foreign.certificateFile(), foreign.privateKeyFile());
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      authority.issueNodeCertificate(nodeId, HOSTS);
    }
    cluster =
        EmbeddedCluster.start(
            directory,
            3,
            3,
            node ->
                node.withTls(
                    CertificateAuthority.locateFiles(certificates, "node-" + node.nodeId())),
            operator);
    address = cluster.getConfig(1).getAdvertisedAddress();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void serviceSettlesTransactionsInItsResources() {
    try (CheckoutDriver driver = new CheckoutDriver(configureClient(service))) {
      driver.commitTransactions(10);
      driver.assertAllSettledAsCommitted();
    }
  }

  @Test
  void revokedCertificateLosesItsConnectionsAtEveryNode() throws IOException {
    TlsConfig leaked = authority.issueServiceCertificate("leaked", List.of("*"));
    try (RawConnection open = RawConnection.open(address, leaked, TLS_1_3)) {
      assertThat(open.sendHello(createHello(Purpose.CLIENT)).getRefusal()).isEmpty();

      new MembershipAdmin(AdminClient.create(List.of(address), operator, TIMEOUT), TIMEOUT, _ -> {})
          .revokeCertificate(leaked.certificateFile());

      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        Address node = cluster.getConfig(nodeId).getAdvertisedAddress();
        await()
            .atMost(TIMEOUT)
            .untilAsserted(
                () ->
                    assertThatIOException()
                        .isThrownBy(
                            () -> {
                              try (RawConnection connection =
                                  RawConnection.open(node, leaked, TLS_1_3)) {
                                connection.sendHello(createHello(Purpose.CLIENT));
                              }
                            }));
      }
      open.sendFrame(new byte[0]);
      assertThatIOException().isThrownBy(open::readFrame);
    }
    assertThat(readRefusal(service, createHello(Purpose.CLIENT))).isEmpty();
  }

  @Test
  void serviceIsRefusedInOtherResources() {
    try (QuorateClient client = QuorateClient.connect(configureClient(service).build())) {
      acquireLock(client, "wallet");
      assertThatExceptionOfType(QuorateException.class)
          .isThrownBy(() -> acquireLock(client, "wallet-1"))
          .satisfies(
              refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED));
    }
  }

  @Test
  void eachRoleOpensOnlyItsOwnKindOfConnection() throws IOException {
    TlsConfig node = cluster.getConfig(2).tls();
    Hello.Builder peerHello =
        createHello(Purpose.PEER).setClusterId(cluster.getConfig(1).cluster().id()).setNodeId(2);

    assertThat(readRefusal(node, peerHello)).isEmpty();
    assertThat(readRefusal(service, createHello(Purpose.CLIENT))).isEmpty();
    assertThat(readRefusal(operator, createHello(Purpose.ADMIN))).isEmpty();
    assertThat(
            List.of(
                readRefusal(node, peerHello.clone().setNodeId(3)),
                readRefusal(node, createHello(Purpose.CLIENT)),
                readRefusal(monitor, createHello(Purpose.ADMIN)),
                readRefusal(monitor, createHello(Purpose.CLIENT)),
                readRefusal(service, peerHello),
                readRefusal(service, createHello(Purpose.ADMIN)),
                readRefusal(operator, peerHello),
                readRefusal(operator, createHello(Purpose.CLIENT))))
        .allSatisfy(refusal -> assertThat(refusal).contains("does not permit"));
  }

  @Test
  void callerWithoutATrustedCertificateLearnsNothing() throws IOException {
    for (Purpose purpose :
        List.of(Purpose.DISCOVERY, Purpose.CLIENT, Purpose.PEER, Purpose.ADMIN)) {
      try (RawConnection connection = RawConnection.open(address, stranger, TLS_1_3)) {
        Welcome welcome = connection.sendHello(createHello(purpose));
        assertThat(welcome.getRefusal()).contains("from a trusted authority, is required");
        assertThat(welcome.toBuilder().clearRefusal().build().getSerializedSize()).isZero();
      }
    }
  }

  @Test
  void nodeCertificateReadsTheClusterButCannotChangeIt() throws IOException {
    AdminClient asNode = AdminClient.create(List.of(address), cluster.getConfig(2).tls(), TIMEOUT);
    TransactionAdmin admin = new TransactionAdmin(asNode, TIMEOUT);

    assertThat(admin.listConflicts(0, 1)).isEmpty();
    assertThatExceptionOfType(AdminException.class)
        .isThrownBy(
            () -> admin.resolveConflict(new ResourceName("wallet"), 1, UndoOrder.Mode.KEEP, ""))
        .withMessageContaining("Only an operator");
  }

  @Test
  void eachRoleReadsOnlyItsOwnHttpPaths() throws IOException {
    assertThat(getPage(stranger, "/health")).startsWith("HTTP/1.1 200");
    assertThat(getPage(monitor, "/metrics"))
        .contains("quorate_certificate_expiry_timestamp_seconds");
    await()
        .atMost(TIMEOUT)
        .until(() -> getPage(operator, "/api/details").startsWith("HTTP/1.1 200"));
    assertThat(
            List.of(
                getPage(stranger, "/metrics"),
                getPage(stranger, "/"),
                getPage(stranger, "/api/status"),
                getPage(service, "/metrics"),
                getPage(service, "/api/status"),
                getPage(monitor, "/api/details")))
        .allSatisfy(response -> assertThat(response).startsWith("HTTP/1.1 403"));
  }

  @Test
  void plaintextAndOlderTlsAreRefused() throws IOException {
    try (RawConnection plaintext = RawConnection.open(address);
        RawConnection oldTls = RawConnection.open(address, operator, "TLSv1.2")) {
      assertThatIOException().isThrownBy(() -> plaintext.sendHello(createHello(Purpose.DISCOVERY)));
      assertThatIOException().isThrownBy(() -> oldTls.sendHello(createHello(Purpose.DISCOVERY)));
    }
  }

  @Test
  void renewedCertificateIsUsedWithoutARestart() throws IOException {
    Certificate original = readNodeCertificate();
    authority.issueNodeCertificate(1, HOSTS);

    await().atMost(TIMEOUT).until(() -> !readNodeCertificate().equals(original));
  }

  @Test
  void unusableFilesFailTheStartWithTheirNames() throws IOException {
    NodeConfig node = cluster.getConfig(1);
    TlsConfig other = cluster.getConfig(2).tls();
    TlsConfig expired =
        authority.issueCertificate("expired", new Identity.Node(1), HOSTS, Duration.ofHours(-1));
    Path caFile = other.caCertificateFile();

    assertStartFails(node.withTls(other), "quorate:node:2", "this is node 1");
    assertStartFails(node.withTls(expired), "expired.pem", "Expired");
    assertStartFails(
        node.withTls(new TlsConfig(caFile, node.tls().certificateFile(), other.privateKeyFile())),
        "node-2.key is not the key of");
    assertStartFails(
        node.withTls(
            new TlsConfig(caFile, directory.resolve("absent.pem"), other.privateKeyFile())),
        "absent.pem",
        "does not exist");
    assertStartFails(
        node.withTls(new TlsConfig(caFile, other.certificateFile(), caFile)), "no unencrypted PEM");
  }

  @Test
  void onlyTheOwnerCanReadAKey() throws IOException {
    assertThat(Files.getPosixFilePermissions(service.privateKeyFile()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  private static void acquireLock(QuorateClient client, String resourceName) {
    try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
      client
          .openResource(
              new ResourceName(resourceName), _ -> completedFuture(PhaseTwoReport.ALL_APPLIED))
          .openBranch(transaction.getContext())
          .acquire(List.of(LockKey.inNamespace("row").build()), List.of());
    }
  }

  private static ClientConfig.Builder configureClient(TlsConfig tls) {
    return CheckoutDriver.configureClient(cluster.getSeeds())
        .setTls(
            new ClientConfig.Tls(
                tls.caCertificateFile(), tls.certificateFile(), tls.privateKeyFile()));
  }

  private static String readRefusal(TlsConfig tls, Hello.Builder hello) throws IOException {
    try (RawConnection connection = RawConnection.open(address, tls, TLS_1_3)) {
      return connection.sendHello(hello).getRefusal();
    }
  }

  private static String getPage(TlsConfig tls, String path) throws IOException {
    try (RawConnection connection = RawConnection.open(address, tls, TLS_1_3)) {
      return connection.sendHttpRequest("GET " + path + " HTTP/1.1");
    }
  }

  private static Certificate readNodeCertificate() throws IOException {
    try (RawConnection connection = RawConnection.open(address, operator, TLS_1_3)) {
      return connection.getTlsSession().getPeerCertificates()[0];
    }
  }

  private static void assertStartFails(NodeConfig config, String... messageParts) {
    assertThatIOException()
        .isThrownBy(() -> QuorateServer.start(config, NodeEnvironment.SYSTEM))
        .withMessageContainingAll(messageParts);
  }
}
