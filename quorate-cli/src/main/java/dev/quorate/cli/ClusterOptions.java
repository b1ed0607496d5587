package dev.quorate.cli;

import dev.quorate.protocol.Framing;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.config.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which an operator's command finds a running cluster. Use it as a mixin. */
final class ClusterOptions {
  @Option(
      names = {"-c", "--config"},
      paramLabel = "FILE",
      defaultValue = "${env:QUORATE_CONFIG}",
      description =
          "The operator.toml of the cluster, with its seeds and TLS files (default: $QUORATE_CONFIG).")
  private @Nullable Path configFile;

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "Nodes of a cluster without TLS, instead of --config (default: 127.0.0.1:"
              + Framing.DEFAULT_PORT
              + ").")
  private @Nullable List<String> seeds;

  AdminClient createAdminClient() throws IOException {
    if (seeds == null && configFile != null) {
      return ClusterFiles.createAdminClient(configFile, AdminClient.DEFAULT_TIMEOUT);
    }
    List<String> addresses = seeds == null ? List.of("127.0.0.1") : seeds;
    return AdminClient.create(
        addresses.stream().map(Address::parse).toList(), null, AdminClient.DEFAULT_TIMEOUT);
  }
}
