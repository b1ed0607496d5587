package dev.quorate.cli;

import dev.quorate.server.admin.RepairAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "repair",
    description = "Pause or resume the automatic repair of lost nodes.",
    subcommands = {RepairCommand.Pause.class, RepairCommand.Resume.class})
final class RepairCommand {
  abstract static class RepairSubcommand extends ReportingSubcommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    @Mixin private final ClusterOptions cluster = new ClusterOptions();

    final int setPaused(boolean isPaused, String summary) throws IOException {
      new RepairAdmin(cluster.createAdminClient(), TIMEOUT).setPaused(isPaused);
      printResult(Map.of("is_repair_paused", isPaused), () -> getOutput().println(summary));
      return ExitCode.OK;
    }
  }

  @Command(name = "pause", description = "Leave the replicas of stopped nodes where they are.")
  static final class Pause extends RepairSubcommand {
    @Override
    public Integer call() throws IOException {
      return setPaused(true, "The automatic repair is paused until `quorate repair resume`.");
    }
  }

  @Command(name = "resume", description = "Rebuild the replicas of lost nodes again.")
  static final class Resume extends RepairSubcommand {
    @Override
    public Integer call() throws IOException {
      return setPaused(false, "The automatic repair is active.");
    }
  }
}
