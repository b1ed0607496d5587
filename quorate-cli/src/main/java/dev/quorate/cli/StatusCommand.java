package dev.quorate.cli;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.server.admin.AdminCodec;
import dev.quorate.server.admin.ClusterFormat;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.GroupStatus;
import dev.quorate.server.admin.NodeStatus;
import dev.quorate.server.admin.ResourceStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = {
      "Show the nodes, groups, leaders and backlogs of a cluster.",
      "Exits with 1 unless every group has a leader."
    })
final class StatusCommand extends Subcommand {
  @Mixin private final ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException {
    ClusterStatus status = cluster.createAdminClient().getClusterStatus();
    PrintWriter output = getOutput();
    if (printsJson) {
      output.println(AdminCodec.formatJson(status));
    } else {
      output.println("Cluster " + status.clusterId() + " is " + status.describeHealth() + ".");
      status
          .listProblems()
          .forEach(
              problem ->
                  output.println("  " + ReportingSubcommand.sanitizeText(problem.description())));
      printFormat(status.getFormat(), output);
      if (status.isRepairPaused()) {
        output.println("The automatic repair is paused until `quorate repair resume`.");
      }
      printNodes(status, output);
      printGroups(status, output);
      printBacklogs(status, output);
    }
    return status.hasLeaderlessGroup() ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  private static void printFormat(ClusterFormat format, PrintWriter output) {
    String command = "`quorate format-version enable " + FormatVersions.LATEST + "`";
    output.print("The format version is " + format.version() + ".");
    if (format.requiredVersion() > format.version()) {
      output.print(" A switch has started; " + command + " completes it.");
    } else if (format.version() < FormatVersions.LATEST) {
      output.print(" Once nothing runs an earlier release, run " + command + ".");
    }
    output.println();
    format.describeOutdatedProcesses().forEach(process -> output.println("  " + process));
  }

  private static void printNodes(ClusterStatus status, PrintWriter output) {
    TextTable table = new TextTable("NODE", "ADDRESS", "ZONE", "REPLICAS", "LEADERS", "STATE");
    for (NodeStatus node : status.nodes()) {
      table.addRow(
          node.nodeId(),
          node.address(),
          Objects.requireNonNullElse(node.zone(), "-"),
          node.isReachable() ? node.replicas().size() : countMemberships(status, node),
          node.countLeaders(),
          describeState(node));
    }
    output.println();
    table.printRows(output);
  }

  private static int countMemberships(ClusterStatus status, NodeStatus node) {
    return (int)
        status.groups().stream()
            .filter(group -> group.listMemberNodeIds().contains(node.nodeId()))
            .count();
  }

  private static String describeState(NodeStatus node) {
    if (!node.isReachable()) {
      return "unreachable: " + node.failure();
    }
    return node.isSlow() ? "up; avoided as leader, because it is or was slow" : "up";
  }

  private static void printGroups(ClusterStatus status, PrintWriter output) {
    TextTable table =
        new TextTable(
            "GROUP",
            "LEADER",
            "TERM",
            "VOTERS",
            "LEARNERS",
            "RECOVERING",
            "OPEN",
            "UNSETTLED",
            "BACKLOG");
    for (GroupStatus group : status.groups()) {
      int leaderNodeId = status.findLeaderNodeId(group);
      table.addRow(
          group.groupId(),
          leaderNodeId == 0 ? "none" : leaderNodeId,
          group.term(),
          formatIds(group.voterNodeIds()),
          formatIds(group.learnerNodeIds()),
          formatIds(group.recoveringNodeIds()),
          group.openTransactionCount(),
          group.unsettledTransactionCount(),
          group.sumBacklog());
    }
    output.println();
    table.printRows(output);
  }

  private static void printBacklogs(ClusterStatus status, PrintWriter output) {
    List<ResourceStatus> resources =
        status.groups().stream()
            .flatMap(group -> group.resources().stream())
            .filter(
                resource ->
                    resource.backlogCount() > 0
                        || resource.lockCount() > 0
                        || resource.conflictCount() > 0)
            .sorted(Comparator.comparingLong(ResourceStatus::backlogCount).reversed())
            .toList();
    if (!resources.isEmpty()) {
      TextTable table =
          new TextTable("RESOURCE", "BACKLOG", "LOCKS", "CONFLICTS", "INSTANCES", "OLDEST_MS");
      resources.forEach(
          resource ->
              table.addRow(
                  resource.name(),
                  resource.backlogCount(),
                  resource.lockCount(),
                  resource.conflictCount(),
                  describeInstanceCount(status, resource),
                  resource.oldestOrderAgeMs()));
      output.println();
      table.printRows(output);
    }
  }

  /** Only the leader of a resource's group knows its instances. */
  private static String describeInstanceCount(ClusterStatus status, ResourceStatus resource) {
    return status.groups().stream()
            .anyMatch(group -> group.hasLeader() && group.resources().contains(resource))
        ? String.valueOf(resource.instanceCount())
        : "no leader";
  }

  private static String formatIds(List<Integer> nodeIds) {
    return nodeIds.isEmpty()
        ? "-"
        : nodeIds.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
