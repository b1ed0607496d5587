package dev.quorate.cli;

import dev.quorate.server.admin.GroupAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "groups",
    description = "Add Raft groups while the cluster serves.",
    subcommands = GroupsCommand.Add.class)
final class GroupsCommand {
  @Command(
      name = "add",
      description = {
        "Add empty groups, which cannot be removed again.",
        "Repeat the command if it is interrupted."
      })
  static final class Add extends ReportingSubcommand {
    @Mixin private final ClusterOptions cluster = new ClusterOptions();

    @Option(
        names = "--total",
        required = true,
        paramLabel = "N",
        description = "The number of groups that the cluster should have.")
    private int groupCount;

    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        description = "The limit for each step (default: ${DEFAULT-VALUE}).")
    private int stepTimeoutS = 30;

    @Override
    public Integer call() throws IOException {
      new GroupAdmin(cluster.createAdminClient(), Duration.ofSeconds(stepTimeoutS))
          .addGroups(groupCount, groupId -> printProgress("Added group " + groupId));
      printResult(
          Map.of("group_count", groupCount),
          () ->
              getOutput()
                  .printf(
                      "The cluster has %d groups. Give them resources with 'quorate node rebalance'"
                          + " or 'quorate resources move'.%n",
                      groupCount));
      return ExitCode.OK;
    }
  }
}
