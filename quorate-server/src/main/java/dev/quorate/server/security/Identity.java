package dev.quorate.server.security;

import dev.quorate.protocol.ResourceName;
import dev.quorate.server.config.NodeEndpoint;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.bouncycastle.asn1.x509.GeneralName;

/**
 * The role of a certificate's holder. A certificate states it in URI subject alternative names,
 * which any authority can issue: {@code quorate:node:3}, {@code quorate:operator}, {@code
 * quorate:monitor}, or one {@code quorate:service:PATTERN} for each resource pattern.
 */
public sealed interface Identity {
  /** Returns the subject alternative names that state this identity. */
  List<String> toUris();

  /** A coordinator node. It may replicate as {@code nodeId}, and read what its console shows. */
  record Node(int nodeId) implements Identity {
    private static final String PREFIX = "quorate:node:";

    public Node {
      if (nodeId < 1 || nodeId > NodeEndpoint.MAX_ID) {
        throw new IllegalArgumentException("nodeId " + nodeId + " is out of range");
      }
    }

    @Override
    public List<String> toUris() {
      return List.of(PREFIX + nodeId);
    }
  }

  /** A person or tool that inspects and administers the cluster, and runs no transactions. */
  record Operator() implements Identity {
    private static final String URI = "quorate:operator";

    @Override
    public List<String> toUris() {
      return List.of(URI);
    }
  }

  /** A scraper. It reads the metrics, and nothing else. */
  record Monitor() implements Identity {
    private static final String URI = "quorate:monitor";

    @Override
    public List<String> toUris() {
      return List.of(URI);
    }
  }

  /**
   * A service. It may begin and decide transactions, and run branches in the resources it covers.
   *
   * @param resourcePatterns resource names, or prefixes followed by {@code *}; empty for a service
   *     that only initiates transactions
   */
  record Service(List<String> resourcePatterns) implements Identity {
    /** What a client of a node without TLS may do. */
    public static final Service UNRESTRICTED = new Service(List.of("*"));

    private static final String URI = "quorate:service";
    private static final String PREFIX = URI + ":";

    public Service {
      resourcePatterns = List.copyOf(resourcePatterns);
      for (String pattern : resourcePatterns) {
        var _ = new ResourceName(pattern.endsWith("*") ? getPrefix(pattern) + "0" : pattern);
      }
    }

    public boolean coversResource(ResourceName resource) {
      return resourcePatterns.stream()
          .anyMatch(
              pattern ->
                  pattern.endsWith("*")
                      ? resource.value().startsWith(getPrefix(pattern))
                      : resource.value().equals(pattern));
    }

    @Override
    public List<String> toUris() {
      return resourcePatterns.isEmpty()
          ? List.of(URI)
          : resourcePatterns.stream().map(pattern -> PREFIX + pattern).toList();
    }

    private static String getPrefix(String pattern) {
      return pattern.substring(0, pattern.length() - 1);
    }
  }

  /** Reads the identity of the other party to a completed handshake. */
  static Identity readPeer(SSLSession session) throws SSLPeerUnverifiedException {
    try {
      return read((X509Certificate) session.getPeerCertificates()[0]);
    } catch (CertificateParsingException e) {
      throw new SSLPeerUnverifiedException(e.getMessage());
    }
  }

  /** Reads the identity of {@code certificate}, which must state exactly one role. */
  static Identity read(X509Certificate certificate) throws CertificateParsingException {
    List<String> uris = listQuorateUris(certificate);
    try {
      if (uris.equals(List.of(Operator.URI))) {
        return new Operator();
      }
      if (uris.equals(List.of(Monitor.URI))) {
        return new Monitor();
      }
      if (uris.equals(List.of(Service.URI))) {
        return new Service(List.of());
      }
      if (uris.size() == 1 && uris.getFirst().startsWith(Node.PREFIX)) {
        return new Node(Integer.parseInt(uris.getFirst().substring(Node.PREFIX.length())));
      }
      if (!uris.isEmpty() && uris.stream().allMatch(uri -> uri.startsWith(Service.PREFIX))) {
        return new Service(
            uris.stream().map(uri -> uri.substring(Service.PREFIX.length())).toList());
      }
    } catch (IllegalArgumentException e) {
      throw new CertificateParsingException("The certificate states an invalid role: " + uris, e);
    }
    throw new CertificateParsingException(
        "The certificate must state one role in its URI subject alternative names (quorate:node:ID,"
            + " quorate:operator, quorate:monitor or quorate:service:PATTERN), but has "
            + uris);
  }

  private static List<String> listQuorateUris(X509Certificate certificate)
      throws CertificateParsingException {
    List<String> uris = new ArrayList<>();
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    if (names != null) {
      for (List<?> name : names) {
        if (name.get(0).equals(GeneralName.uniformResourceIdentifier)
            && name.get(1) instanceof String uri
            && uri.startsWith("quorate:")) {
          uris.add(uri);
        }
      }
    }
    return uris;
  }
}
