package dev.quorate.cli;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.server.admin.FormatAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "format-version",
    description = "Change the cluster's format version.",
    subcommands = FormatCommand.Enable.class)
final class FormatCommand {
  @Command(
      name = "enable",
      description = {
        "Switch to a later format version, once all nodes and services are upgraded.",
        "The previous release is refused afterwards. Repeat the command if it is interrupted."
      })
  static final class Enable extends ReportingSubcommand {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    @Mixin private final ClusterOptions cluster = new ClusterOptions();

    @Parameters(
        index = "0",
        paramLabel = "VERSION",
        description = "The format version: " + FormatVersions.LATEST + ".")
    private int version;

    @Override
    public Integer call() throws IOException {
      new FormatAdmin(cluster.createAdminClient(), REQUEST_TIMEOUT).enableFormatVersion(version);
      printResult(
          Map.of("format_version", version),
          () -> getOutput().println("The cluster has format version " + version + "."));
      return ExitCode.OK;
    }
  }
}
