package dev.quorate.server.security;

import dev.quorate.protocol.KeyPairs;
import dev.quorate.server.config.TlsConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** One consistent reading of the files of a {@link TlsConfig}. */
public final class TlsCredentials {
  private static final String PROTOCOL = "TLSv1.3";
  private static final char[] NO_PASSWORD = {};

  private final List<X509Certificate> authorities;
  private final List<X509Certificate> chain;
  private final Identity identity;
  private final KeyManagerFactory keyManagers;
  private final TrustManagerFactory trustManagers;
  private final SSLContext context;

  /** An instance has a connection for each group, and one validation suffices for all. */
  private final Map<List<Certificate>, Boolean> trustByChain = new ConcurrentHashMap<>();

  private TlsCredentials(TlsConfig config) throws IOException, GeneralSecurityException {
    authorities = PemFiles.readCertificates(config.caCertificateFile());
    chain = PemFiles.readCertificates(config.certificateFile());
    PrivateKey key = PemFiles.readPrivateKey(config.privateKeyFile());
    if (!KeyPairs.isKeyOf(chain.getFirst(), key)) {
      throw new IOException(
          config.privateKeyFile() + " is not the key of " + config.certificateFile());
    }
    chain.getFirst().checkValidity();
    identity = Identity.read(chain.getFirst());
    keyManagers = createKeyManagers(chain, key);
    trustManagers = createTrustManagers(authorities);
    context = SSLContext.getInstance(PROTOCOL);
    context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
  }

  /** Reads the files, and checks that the key fits a certificate that is valid now. */
  public static TlsCredentials load(TlsConfig config) throws IOException {
    try {
      return new TlsCredentials(config);
    } catch (GeneralSecurityException e) {
      throw new IOException(config.certificateFile() + " is not usable: " + e, e);
    }
  }

  public Identity getIdentity() {
    return identity;
  }

  /**
   * Returns when the certificate, an intermediate or their authority expires, whichever is first.
   */
  public Instant getExpiry() {
    Optional<Instant> authorityExpiry =
        authorities.stream()
            .filter(
                authority ->
                    authority
                        .getSubjectX500Principal()
                        .equals(chain.getLast().getIssuerX500Principal()))
            .map(authority -> authority.getNotAfter().toInstant())
            .max(Comparator.naturalOrder());
    return Stream.concat(
            authorityExpiry.stream(),
            chain.stream().map(certificate -> certificate.getNotAfter().toInstant()))
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  public SSLContext getContext() {
    return context;
  }

  /**
   * Creates a context for one side of a node's connections, with the policy of {@link
   * #createParameters}. It uses BoringSSL where that loads, and otherwise the JDK, whose handshakes
   * cost several times as much until they are compiled. See
   * journal/decisions/consensus/restart-time.md.
   */
  public SslContext createChannelContext(boolean isOutgoing) throws SSLException {
    SslContextBuilder builder =
        isOutgoing
            // The caller verifies the node id in the certificate instead of a host name.
            ? SslContextBuilder.forClient()
                .keyManager(keyManagers)
                .endpointIdentificationAlgorithm(null)
            : SslContextBuilder.forServer(keyManagers).clientAuth(ClientAuth.OPTIONAL);
    return builder.trustManager(trustManagers).protocols(PROTOCOL).build();
  }

  /**
   * Returns parameters that allow only TLS 1.3. A client may omit its certificate, for a health
   * probe, so the accepting side must call {@link Identity#readPeer} before it trusts a connection.
   */
  public SSLParameters createParameters() {
    SSLParameters parameters = context.getDefaultSSLParameters();
    parameters.setProtocols(new String[] {PROTOCOL});
    parameters.setWantClientAuth(true);
    return parameters;
  }

  /** Returns whether {@code other} was read from files with the same certificates. */
  public boolean hasSameCertificates(TlsCredentials other) {
    return authorities.equals(other.authorities) && chain.equals(other.chain);
  }

  /** Returns whether these credentials still trust {@code peerChain}, as {@code earlier} did. */
  public boolean stillTrustsChain(TlsCredentials earlier, Certificate[] peerChain) {
    return authorities.containsAll(earlier.authorities)
        || trustByChain.computeIfAbsent(List.of(peerChain), this::isChainValid);
  }

  /** A node's certificate has the client usage too. */
  private boolean isChainValid(List<Certificate> peerChain) {
    try {
      ((X509TrustManager) trustManagers.getTrustManagers()[0])
          .checkClientTrusted(peerChain.toArray(X509Certificate[]::new), "UNKNOWN");
      return true;
    } catch (CertificateException untrusted) {
      return false;
    }
  }

  private static KeyManagerFactory createKeyManagers(List<X509Certificate> chain, PrivateKey key)
      throws IOException, GeneralSecurityException {
    KeyStore keyStore = createEmptyStore();
    keyStore.setKeyEntry("own", key, NO_PASSWORD, chain.toArray(Certificate[]::new));
    KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
    keyManagers.init(keyStore, NO_PASSWORD);
    return keyManagers;
  }

  private static TrustManagerFactory createTrustManagers(List<X509Certificate> authorities)
      throws IOException, GeneralSecurityException {
    KeyStore trustStore = createEmptyStore();
    for (int index = 0; index < authorities.size(); index++) {
      trustStore.setCertificateEntry("authority-" + index, authorities.get(index));
    }
    TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(trustStore);
    return trustManagers;
  }

  private static KeyStore createEmptyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
