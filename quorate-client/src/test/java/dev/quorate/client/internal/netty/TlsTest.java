package dev.quorate.client.internal.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each side has a self-signed certificate, which the other side trusts as its authority. */
class TlsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private record Identity(KeyPair keys, Certificate certificate) {}

  @TempDir Path directory;

  @Test
  void clientReconnectsWithRotatedFiles() throws Exception {
    Identity nodeIdentity = createIdentity("localhost", "quorate:node:1");
    Identity first = createIdentity("first", "quorate:service:stock");
    Identity second = createIdentity("second", "quorate:service:stock");
    try (MockNode node = startNode(nodeIdentity, first, second);
        QuorateClient client =
            QuorateClient.connect(
                node.createConfig().setTls(writeFiles(nodeIdentity, first)).build())) {
      client.begin(TIMEOUT).commit();
      Files.setLastModifiedTime(
          writeFiles(nodeIdentity, second).certificateFile(), FileTime.fromMillis(1_000));
      node.closeConnections();
      client.begin(TIMEOUT).commit();

      assertThat(node.sockets)
          .map(socket -> ((SSLSocket) socket).getSession().getPeerCertificates()[0])
          .contains(second.certificate());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "localhost, quorate:service:stock, true, no URI name that starts with quorate:node:",
    "other, quorate:node:1, true, the TLS handshake failed",
    "localhost, quorate:node:1, false, the TLS handshake failed"
  })
  void clientRefusesWrongCertificate(
      String host, String uri, boolean isTrusted, String expectedMessage) throws Exception {
    Identity nodeIdentity = createIdentity(host, uri);
    Identity service = createIdentity("stock", "quorate:service:stock");
    try (MockNode node = startNode(nodeIdentity, service)) {
      ClientConfig config =
          node.createConfig()
              .setConnectTimeout(Duration.ofMillis(500))
              .setTls(writeFiles(isTrusted ? nodeIdentity : service, service))
              .build();
      // On a loaded machine an attempt can time out before its handshake fails.
      await().atMost(TIMEOUT).until(() -> getConnectFailure(config).contains(expectedMessage));
    }
  }

  @Test
  void missingFileIsNamed() {
    Path file = directory.resolve("absent.pem");
    ClientConfig.Builder config = ClientConfig.builder().setSeeds("localhost:1");
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                QuorateClient.connect(
                    config.setTls(new ClientConfig.Tls(file, file, file)).build()))
        .withMessageContaining("absent.pem");
  }

  private static String getConnectFailure(ClientConfig config) {
    try (QuorateClient client = QuorateClient.connect(config)) {
      throw new AssertionError("The client accepted the node of " + client.getClusterId());
    } catch (QuorateException e) {
      return e.getMessage();
    }
  }

  private ClientConfig.Tls writeFiles(Identity authority, Identity service) throws Exception {
    return new ClientConfig.Tls(
        writePem("ca.pem", "CERTIFICATE", authority.certificate().getEncoded()),
        writePem("service.pem", "CERTIFICATE", service.certificate().getEncoded()),
        writePem("service.key", "PRIVATE KEY", service.keys().getPrivate().getEncoded()));
  }

  private Path writePem(String name, String type, byte[] content) throws IOException {
    String body = Base64.getMimeEncoder().encodeToString(content);
    return Files.writeString(
        directory.resolve(name),
        "-----BEGIN " + type + "-----\n" + body + "\n-----END " + type + "-----\n");
  }

  private static MockNode startNode(Identity identity, Identity... services) throws Exception {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setKeyEntry(
        "node",
        identity.keys().getPrivate(),
        new char[0],
        new Certificate[] {identity.certificate()});
    for (int index = 0; index < services.length; index++) {
      store.setCertificateEntry("service" + index, services[index].certificate());
    }
    KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("PKIX");
    keyManagers.init(store, new char[0]);
    TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(store);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
    return new MockNode(context.getServerSocketFactory());
  }

  private static Identity createIdentity(String host, String uri) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    X500Name name = new X500Name("CN=" + host);
    GeneralName[] alternativeNames = {
      new GeneralName(GeneralName.dNSName, host),
      new GeneralName(GeneralName.uniformResourceIdentifier, uri)
    };
    var holder =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                Date.from(Instant.EPOCH),
                Date.from(Instant.now().plus(Duration.ofDays(1))),
                name,
                keys.getPublic())
            .addExtension(
                Extension.subjectAlternativeName, false, new GeneralNames(alternativeNames))
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
    return new Identity(keys, new JcaX509CertificateConverter().getCertificate(holder));
  }
}
