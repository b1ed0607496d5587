package dev.quorate.server;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.quorate.client.ClientConfig;
import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
  void clientKeepsItsCredentialsWhileOnlyTheCertificateIsReplaced() throws IOException {
    TlsConfig service = authority.issueServiceCertificate("stock", List.of("*"));
    ClientConfig.Tls files =
        new ClientConfig.Tls(
            service.caCertificateFile(), service.certificateFile(), service.privateKeyFile());
    try (CheckoutDriver driver =
        new CheckoutDriver(CheckoutDriver.configureClient(cluster.getSeeds()).setTls(files))) {
      driver.commitTransactions(1);
      TlsConfig renewed = authority.issueServiceCertificate("renewed", List.of("*"));
      Files.copy(renewed.certificateFile(), service.certificateFile(), REPLACE_EXISTING);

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
