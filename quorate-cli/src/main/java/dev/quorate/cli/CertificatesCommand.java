package dev.quorate.cli;

import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.MembershipAdmin;
import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.security.CertificateAuthority;
import dev.quorate.server.security.Identity;
import dev.quorate.server.security.SerialNumbers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "certificates",
    description = "Issue, renew or revoke certificates.",
    subcommands = {
      CertificatesCommand.IssueService.class,
      CertificatesCommand.IssueOperator.class,
      CertificatesCommand.IssueMonitor.class,
      CertificatesCommand.IssueNode.class,
      CertificatesCommand.Revoke.class,
      CertificatesCommand.CreateAuthority.class
    })
final class CertificatesCommand {
  abstract static class IssueSubcommand extends ReportingSubcommand {
    private static final int MAX_VALIDITY_DAYS = 7_300;

    @Option(
        names = "--directory",
        paramLabel = "DIRECTORY",
        description =
            "Holds ca.pem and ca.key, and gets the new files (default: ${DEFAULT-VALUE}).")
    private Path directory = Path.of("cluster", "certificates");

    @Option(
        names = "--days",
        paramLabel = "N",
        description = "How long the certificate is valid (default: ${DEFAULT-VALUE}).")
    private long validityDays = CertificateAuthority.DEFAULT_VALIDITY_DAYS;

    final int issueCertificate(String name, Identity identity, List<String> hosts)
        throws IOException {
      if (validityDays < 1 || validityDays > MAX_VALIDITY_DAYS) {
        throw new IllegalArgumentException(
            "--days must be between 1 and " + MAX_VALIDITY_DAYS + ", but is " + validityDays);
      }
      TlsConfig files =
          CertificateAuthority.load(directory.toAbsolutePath())
              .issueCertificate(name, identity, hosts, Duration.ofDays(validityDays));
      Map<String, String> settings = new TreeMap<>();
      settings.put("ca_certificate_file", files.caCertificateFile().toString());
      settings.put("certificate_file", files.certificateFile().toString());
      settings.put("private_key_file", files.privateKeyFile().toString());
      printResult(
          settings,
          () -> {
            getOutput().println("[tls]");
            settings.forEach((field, path) -> getOutput().println(field + " = '" + path + "'"));
          });
      return ExitCode.OK;
    }
  }

  @Command(name = "service", description = "Issue a certificate that runs transactions.")
  static final class IssueService extends IssueSubcommand {
    @Parameters(paramLabel = "NAME", description = "The name of the files.")
    private String name = "";

    @Option(
        names = "--resources",
        paramLabel = "PATTERN",
        split = ",",
        description = "Resource names, or prefixes that end in *. Without any, it only initiates.")
    private List<String> resourcePatterns = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
      return issueCertificate(name, new Identity.Service(resourcePatterns), List.of());
    }
  }

  @Command(name = "operator", description = "Issue a certificate that administers the cluster.")
  static final class IssueOperator extends IssueSubcommand {
    @Parameters(paramLabel = "NAME", description = "The name of the files, and of the operator.")
    private String name = "";

    @Override
    public Integer call() throws IOException {
      return issueCertificate(name, new Identity.Operator(), List.of());
    }
  }

  @Command(name = "monitor", description = "Issue a certificate that only reads the metrics.")
  static final class IssueMonitor extends IssueSubcommand {
    @Parameters(paramLabel = "NAME", description = "The name of the files.")
    private String name = "";

    @Override
    public Integer call() throws IOException {
      return issueCertificate(name, new Identity.Monitor(), List.of());
    }
  }

  @Command(name = "node", description = "Issue the certificate of a node.")
  static final class IssueNode extends IssueSubcommand {
    @Parameters(paramLabel = "ID", description = "The node.")
    private int nodeId;

    @Option(
        names = "--hosts",
        paramLabel = "HOST",
        split = ",",
        required = true,
        description = "Every host name and IP address by which it is reached.")
    private List<String> hosts = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
      return issueCertificate("node-" + nodeId, new Identity.Node(nodeId), hosts);
    }
  }

  @Command(name = "revoke", description = "Make every node refuse a certificate, for good.")
  static final class Revoke extends ReportingSubcommand {
    @Mixin private final ClusterOptions cluster = new ClusterOptions();

    @Parameters(paramLabel = "NAME.pem", description = "The certificate.")
    private Path certificateFile = Path.of("");

    @Override
    public Integer call() throws IOException {
      String serialNumber = SerialNumbers.readNumber(certificateFile);
      new MembershipAdmin(cluster.createAdminClient(), AdminClient.DEFAULT_TIMEOUT, _ -> {})
          .revokeCertificate(certificateFile);
      printResult(
          Map.of("serial_number", serialNumber),
          () -> getOutput().println("Certificate " + serialNumber + " is revoked."));
      return ExitCode.OK;
    }
  }

  @Command(name = "authority", description = "Create a new authority, to rotate the current one.")
  static final class CreateAuthority extends ReportingSubcommand {
    @Parameters(paramLabel = "DIRECTORY", description = "Where to write ca.pem and ca.key.")
    private Path directory = Path.of("");

    @Override
    public Integer call() throws IOException {
      var _ = CertificateAuthority.create(directory);
      printResult(
          Map.of("directory", directory.toString()),
          () -> getOutput().println("Wrote ca.pem and ca.key to " + directory + "."));
      return ExitCode.OK;
    }
  }
}
