package dev.quorate.client.internal.netty;

import dev.quorate.client.ClientConfig;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** What a node with default settings needs of a service's certificate. */
enum CertificateRequirement {
  KEY_TYPE("an RSA, P-256 or P-384 key"),
  CLIENT_USAGE("client usage"),
  SERVICE_ROLE("a URI name that starts with quorate:service"),
  TRUSTED_AUTHORITY("a valid chain to an authority in ca_certificate_file");

  private static final String CLIENT_AUTH_OID = "1.3.6.1.5.5.7.3.2";
  private static final String ANY_USAGE_OID = "2.5.29.37.0";

  private final String description;

  CertificateRequirement(String description) {
    this.description = description;
  }

  static Set<CertificateRequirement> findUnmetRequirements(ClientConfig.Tls files) {
    try {
      X509Certificate[] chain = KeyPairCheck.readCertificates(files.certificateFile());
      X509Certificate[] authorities = KeyPairCheck.readCertificates(files.caCertificateFile());
      Set<CertificateRequirement> unmet = EnumSet.noneOf(CertificateRequirement.class);
      for (CertificateRequirement requirement : values()) {
        if (!requirement.isMet(chain, authorities)) {
          unmet.add(requirement);
        }
      }
      return unmet;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("The TLS files " + files + " are not usable: " + e, e);
    }
  }

  @Override
  public String toString() {
    return description;
  }

  private boolean isMet(X509Certificate[] chain, X509Certificate[] authorities)
      throws GeneralSecurityException, IOException {
    X509Certificate certificate = chain[0];
    return switch (this) {
      case KEY_TYPE ->
          certificate.getPublicKey() instanceof ECPublicKey key
              ? Set.of(256, 384).contains(key.getParams().getCurve().getField().getFieldSize())
              : certificate.getPublicKey().getAlgorithm().equals("RSA");
      case CLIENT_USAGE -> {
        List<String> usages = certificate.getExtendedKeyUsage();
        yield usages == null || usages.contains(CLIENT_AUTH_OID) || usages.contains(ANY_USAGE_OID);
      }
      case SERVICE_ROLE -> {
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        yield names != null
            && names.stream()
                .anyMatch(name -> TlsCredentials.hasUriPrefix(name, "quorate:service"));
      }
      case TRUSTED_AUTHORITY -> isTrusted(chain, authorities);
    };
  }

  private static boolean isTrusted(X509Certificate[] chain, X509Certificate[] authorities)
      throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (int index = 0; index < authorities.length; index++) {
      store.setCertificateEntry("authority-" + index, authorities[index]);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    try {
      ((X509TrustManager) factory.getTrustManagers()[0])
          .checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
      return true;
    } catch (CertificateException untrustedChain) {
      return false;
    }
  }
}
