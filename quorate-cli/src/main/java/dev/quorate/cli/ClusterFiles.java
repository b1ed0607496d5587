package dev.quorate.cli;

import static java.util.stream.Collectors.joining;

import dev.quorate.client.ClientConfig;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeConfigFile;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration files and certificates of a cluster, in one directory. The files refer to each
 * other by relative paths, so the directory can be copied to other machines.
 */
public record ClusterFiles(Path directory) {
  private static final String CERTIFICATE_DIRECTORY = "certificates";

  public Path getNodeFile(int nodeId) {
    return directory.resolve("node-" + nodeId + ".toml");
  }

  /** Returns the client configuration of a service that may use every resource. */
  public Path getClientFile() {
    return directory.resolve("client.toml");
  }

  public Path getOperatorFile() {
    return directory.resolve("operator.toml");
  }

  public Path getCertificateDirectory() {
    return directory.resolve(CERTIFICATE_DIRECTORY);
  }

  public boolean exists() {
    return Files.exists(getNodeFile(1));
  }

  /** Writes the files of a new cluster. It never overwrites those of an existing one. */
  public void writeFiles(ClusterConfig cluster, boolean usesTls) throws IOException {
    for (Path file : List.of(getNodeFile(1), getClientFile(), getOperatorFile())) {
      if (Files.exists(file)) {
        throw new IOException(file + " already exists; choose another directory");
      }
    }
    Files.createDirectories(usesTls ? getCertificateDirectory() : directory);
    CertificateAuthority authority =
        usesTls ? CertificateAuthority.create(getCertificateDirectory()) : null;
    for (NodeEndpoint node : cluster.nodes()) {
      TlsConfig tls =
          authority == null
              ? null
              : relativizePaths(
                  authority.issueNodeCertificate(node.id(), List.of(node.address().host())));
      NodeConfigFile.write(
          NodeConfig.create(node.id(), Path.of("node-" + node.id()), cluster).withTls(tls),
          getNodeFile(node.id()));
    }
    writeClientFile(
        getClientFile(),
        cluster,
        authority == null
            ? null
            : relativizePaths(authority.issueServiceCertificate("client", List.of("*"))));
    writeClientFile(
        getOperatorFile(),
        cluster,
        authority == null ? null : relativizePaths(authority.issueOperatorCertificate("operator")));
  }

  /** Creates an admin client from {@code operatorFile}, which has the format of a client's file. */
  public static AdminClient createAdminClient(Path operatorFile, Duration timeout)
      throws IOException {
    ClientConfig config = ClientConfig.load(operatorFile);
    return AdminClient.create(
        config.seeds().stream().map(seed -> new Address(seed.host(), seed.port())).toList(),
        findTlsConfig(config),
        timeout);
  }

  /** Returns the TLS files of {@code config} in the server module's type. */
  public static @Nullable TlsConfig findTlsConfig(ClientConfig config) {
    ClientConfig.Tls tls = config.tls();
    return tls == null
        ? null
        : new TlsConfig(tls.caCertificateFile(), tls.certificateFile(), tls.privateKeyFile());
  }

  private TlsConfig relativizePaths(TlsConfig tls) {
    return new TlsConfig(
        directory.relativize(tls.caCertificateFile()),
        directory.relativize(tls.certificateFile()),
        directory.relativize(tls.privateKeyFile()));
  }

  /** Addresses and certificate names are validated, and contain no character that TOML escapes. */
  private static void writeClientFile(Path file, ClusterConfig cluster, @Nullable TlsConfig tls)
      throws IOException {
    String text =
        cluster.nodes().stream()
            .map(node -> "\"" + node.address() + "\"")
            .collect(joining(", ", "seeds = [", "]\n"));
    if (tls != null) {
      text +=
          """

          [tls]
          ca_certificate_file = "%s"
          certificate_file = "%s"
          private_key_file = "%s"
          """
              .formatted(tls.caCertificateFile(), tls.certificateFile(), tls.privateKeyFile());
    }
    Files.writeString(file, text);
  }
}
