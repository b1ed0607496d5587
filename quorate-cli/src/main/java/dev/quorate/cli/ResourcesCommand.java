package dev.quorate.cli;

import dev.quorate.coordinator.GroupInspector.DeclarationsView;
import dev.quorate.protocol.ResourceName;
import dev.quorate.server.admin.GroupAdmin;
import dev.quorate.server.admin.ResourceAdmin;
import dev.quorate.server.admin.ResourceStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "resources",
    description = "List, show, move, rebind and retire the cluster's databases.",
    subcommands = {
      ResourcesCommand.ListResources.class,
      ResourcesCommand.Show.class,
      ResourcesCommand.Move.class,
      ResourcesCommand.Rebind.class,
      ResourcesCommand.Retire.class
    })
final class ResourcesCommand {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);

  @Command(name = "list", description = "List the resources and their pending work.")
  static final class ListResources extends ReportingSubcommand {
    @Mixin private final ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws IOException {
      List<ResourceStatus> resources =
          new ResourceAdmin(cluster.createAdminClient(), LEADER_TIMEOUT).listResources();
      printResult(
          resources,
          () ->
              printTable(
                  resources,
                  each ->
                      List.of(
                          each.name(),
                          each.groupId(),
                          each.instanceCount(),
                          each.backlogCount(),
                          each.conflictCount()),
                  "RESOURCE",
                  "GROUP",
                  "INSTANCES",
                  "BACKLOG",
                  "CONFLICTS"));
      return ExitCode.OK;
    }
  }

  @Command(name = "show", description = "Show the declarations that a resource's instances use.")
  static final class Show extends ReportingSubcommand {
    @Mixin private final ClusterOptions cluster = new ClusterOptions();

    @Parameters(index = "0", paramLabel = "RESOURCE", description = "The resource's name.")
    private String resourceName = "";

    @Override
    public Integer call() throws IOException {
      ResourceName name = new ResourceName(resourceName);
      DeclarationsView view =
          new ResourceAdmin(cluster.createAdminClient(), LEADER_TIMEOUT)
              .findDeclarations(name)
              .orElseThrow(
                  () ->
                      new IOException(
                          "the cluster has no resource "
                              + name
                              + "; see 'quorate resources list'"));
      printResult(view, () -> printView(view));
      return ExitCode.OK;
    }

    private void printView(DeclarationsView view) {
      if (view.version() == 0) {
        getOutput().println("No declarations are logged; each instance uses its own.");
      } else {
        printLines("Declarations of version " + view.version(), view.declarations());
      }
      if (view.proposedDeclarations() instanceof List<String> proposed) {
        printLines("Proposed, and waiting for unsettled transactions", proposed);
      }
    }

    private void printLines(String title, List<String> lines) {
      getOutput().println(title + (lines.isEmpty() ? ": none" : ":"));
      lines.forEach(line -> getOutput().println("  " + sanitizeText(line)));
    }
  }

  @Command(
      name = "move",
      description = {
        "Give a resource to another group, with its locks and pending work.",
        "Its requests wait meanwhile, and none fails."
      })
  static final class Move extends ReportingSubcommand {
    @Mixin private final ClusterOptions cluster = new ClusterOptions();

    @Parameters(index = "0", paramLabel = "RESOURCE", description = "The resource's name.")
    private String resourceName = "";

    @Parameters(index = "1", paramLabel = "GROUP", description = "The id of its new group.")
    private int groupId;

    @Override
    public Integer call() throws IOException {
      new GroupAdmin(cluster.createAdminClient(), LEADER_TIMEOUT)
          .moveResource(new ResourceName(resourceName), groupId);
      printResult(
          Map.of("resource", resourceName, "group_id", groupId),
          () -> getOutput().println(resourceName + " belongs to group " + groupId + "."));
      return ExitCode.OK;
    }
  }

  @Command(
      name = "rebind",
      description = {
        "Make another database the resource's only one.",
        "Its phase-two commands go there, and the previous database is refused from now on."
      })
  static final class Rebind extends ReportingSubcommand {
    @Mixin private final ClusterOptions cluster = new ClusterOptions();

    @Parameters(index = "0", paramLabel = "RESOURCE", description = "The resource's name.")
    private String resourceName = "";

    @Parameters(
        index = "1",
        paramLabel = "SERVER_ID",
        description = "The id in the error of the service that was refused.")
    private String serverId = "";

    @Override
    public Integer call() throws IOException {
      if (!serverId.matches("\\p{XDigit}{16}")) {
        throw new IllegalArgumentException(
            "SERVER_ID must be 16 hexadecimal digits, not '" + serverId + "'");
      }
      new ResourceAdmin(cluster.createAdminClient(), LEADER_TIMEOUT)
          .rebindResource(new ResourceName(resourceName), HexFormat.fromHexDigitsToLong(serverId));
      printResult(
          Map.of("resource", resourceName),
          () -> getOutput().println(resourceName + " is bound to server " + serverId + "."));
      return ExitCode.OK;
    }
  }

  @Command(name = "retire", description = "Remove a resource whose service is stopped.")
  static final class Retire extends ReportingSubcommand {
    @Mixin private final ClusterOptions cluster = new ClusterOptions();

    @Parameters(index = "0", paramLabel = "RESOURCE", description = "The resource's name.")
    private String resourceName = "";

    @Option(
        names = {"--discard-commands", "--discard-orders"},
        description = "Drop its phase-two commands. Rolled-back writes then stay in its database.")
    private boolean discardsOrders;

    @Override
    public Integer call() throws IOException {
      ResourceName name = new ResourceName(resourceName);
      ResourceAdmin admin = new ResourceAdmin(cluster.createAdminClient(), LEADER_TIMEOUT);
      if (admin.findResource(name).isEmpty()) {
        throw new IOException(
            "the cluster has no resource " + name + "; see 'quorate resources list'");
      }
      admin.retireResource(name, discardsOrders);
      printResult(
          Map.of("resource", resourceName), () -> getOutput().println(name + " is retired."));
      return ExitCode.OK;
    }
  }
}
