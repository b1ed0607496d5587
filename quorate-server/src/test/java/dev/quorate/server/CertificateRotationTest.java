package dev.quorate.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.ClientConfig;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.server.admin.AdminCodec;
import dev.quorate.server.admin.AdminRequest;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.security.CertificateAuthority;
import dev.quorate.server.security.Identity;
import dev.quorate.server.security.TlsCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes and clients adopt only TLS files with which they can connect. */
class CertificateRotationTest {
  private static final List<String> HOSTS = List.of("127.0.0.1");

  @TempDir Path directory;
  private CertificateAuthority authority;
  private TlsConfig node;
  private EmbeddedCluster cluster;

  @BeforeEach
  void startNode() throws IOException {
    authority = CertificateAuthority.create(directory.resolve("certificates"));
    node = authority.issueNodeCertificate(1, HOSTS);
    cluster =
        EmbeddedCluster.start(
            directory,
            1,
            1,
            config -> config.withTls(node),
            authority.issueOperatorCertificate("operator"));
  }

  @AfterEach
  void stopNode() throws IOException {
    cluster.close();
  }

  @Test
  void clientKeepsItsCredentialsWhileOnlyTheCertificateIsReplaced() throws Throwable {
    assertClientReconnectsAfter(
        service -> {
          TlsConfig renewed = authority.issueServiceCertificate("renewed", List.of("*"));
          Files.copy(renewed.certificateFile(), service.certificateFile(), REPLACE_EXISTING);
        });
  }

  @ParameterizedTest
  @CsvSource({
    "P-521, clientAuth, quorate:service:*, certificates",
    "P-256, serverAuth, quorate:service:*, certificates",
    "P-256, clientAuth, quorate:operator, certificates",
    "P-256, clientAuth, quorate:service:*, foreign"
  })
  void clientKeepsItsCredentialsIfNodesWouldRefuseTheRenewedOnes(
      String curve, String usage, String role, String issuerDirectory) throws Throwable {
    CertificateAuthority.create(directory.resolve("foreign"));
    String command =
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:%1$s -nodes -subj /CN=stock -addext extendedKeyUsage=%2$s -addext subjectAltName=URI:%3$s -addext basicConstraints=CA:FALSE -CA %4$s/ca.pem -CAkey %4$s/ca.key -keyout certificates/stock.key -out certificates/stock.pem"
            .formatted(curve, usage, role, issuerDirectory);

    assertClientReconnectsAfter(
        _ ->
            assertThat(
                    new ProcessBuilder(command.split(" "))
                        .directory(directory.toFile())
                        .start()
                        .waitFor())
                .isZero());
  }

  @Test
  void removalOfAnAuthorityEndsOnlyTheConnectionsOfItsCertificates() throws IOException {
    TlsConfig foreign =
        CertificateAuthority.create(directory.resolve("previous")).issueOperatorCertificate("bob");
    TlsConfig previous =
        new TlsConfig(
            node.caCertificateFile(), foreign.certificateFile(), foreign.privateKeyFile());
    TlsConfig current = authority.issueOperatorCertificate("alice");
    String currentAuthority = Files.readString(node.caCertificateFile());
    cluster.killNode(1);
    Files.writeString(
        node.caCertificateFile(), currentAuthority + Files.readString(foreign.caCertificateFile()));
    cluster.startNode(1);
    cluster.waitUntil(ClusterStatus::isAvailable);

    try (RawConnection removed = openAdminConnection(previous);
        RawConnection retained = openAdminConnection(current)) {
      assertThat(isAnswered(removed)).isTrue();
      Files.writeString(node.caCertificateFile(), currentAuthority);

      await().atMost(CheckoutDriver.TIMEOUT).until(() -> !isAnswered(removed));
      assertThat(isAnswered(retained)).isTrue();
    }
  }

  private RawConnection openAdminConnection(TlsConfig files) throws IOException {
    RawConnection connection =
        RawConnection.open(cluster.getConfig(1).getAdvertisedAddress(), files, "TLSv1.3");
    assertThat(connection.sendHello(RawConnection.createHello(Hello.Purpose.ADMIN)).getRefusal())
        .isEmpty();
    return connection;
  }

  private static boolean isAnswered(RawConnection connection) {
    try {
      connection.sendFrame(AdminCodec.formatJson(new AdminRequest.GetStatus()).getBytes(UTF_8));
      return connection.readFrame().length > 0;
    } catch (IOException closed) {
      return false;
    }
  }

  @Test
  void expiryIsThatOfTheAuthorityIfEarlier() throws IOException {
    TlsConfig files =
        authority.issueCertificate("long", new Identity.Node(1), HOSTS, Duration.ofDays(10_000));

    assertThat(TlsCredentials.load(files).getExpiry())
        .isBefore(Instant.now().plus(Duration.ofDays(7_301)));
  }

  @Test
  void keyOfAReplacedAuthorityIsNamed() throws IOException {
    CertificateAuthority.create(directory.resolve("next"));
    CertificateAuthority.create(directory.resolve("previous"));
    Files.copy(
        directory.resolve("next/ca.pem"), directory.resolve("previous/ca.pem"), REPLACE_EXISTING);

    assertThatIOException()
        .isThrownBy(
            () ->
                CertificateAuthority.load(directory.resolve("previous"))
                    .issueOperatorCertificate("alice"))
        .withMessageContaining("ca.key is not the key");
  }

  private void assertClientReconnectsAfter(ThrowingConsumer<TlsConfig> renewal) throws Throwable {
    TlsConfig service = authority.issueServiceCertificate("stock", List.of("*"));
    ClientConfig.Tls files =
        new ClientConfig.Tls(
            service.caCertificateFile(), service.certificateFile(), service.privateKeyFile());
    try (CheckoutDriver driver =
        new CheckoutDriver(CheckoutDriver.configureClient(cluster.getSeeds()).setTls(files))) {
      driver.commitTransactions(1);
      renewal.accept(service);

      cluster.killNode(1);
      cluster.startNode(1);
      driver.commitTransactions(1);

      assertThat(driver.getCommittedIds()).hasSize(2);
    }
  }

  @Test
  void nodeRefusesCertificateThatFailsAHandshakeWithItself() throws IOException {
    TlsConfig foreign =
        CertificateAuthority.create(directory.resolve("foreign")).issueNodeCertificate(1, HOSTS);
    TlsConfig untrusted =
        new TlsConfig(
            node.caCertificateFile(), foreign.certificateFile(), foreign.privateKeyFile());

    assertThatIOException()
        .isThrownBy(
            () ->
                QuorateServer.start(
                    cluster.getConfig(1).withTls(untrusted), NodeEnvironment.SYSTEM))
        .withMessageContainingAll(foreign.certificateFile().toString(), "handshake");
  }
}
