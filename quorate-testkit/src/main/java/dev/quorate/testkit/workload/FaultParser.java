package dev.quorate.testkit.workload;

import dev.quorate.protocol.Limits;
import dev.quorate.protocol.toml.TomlTable;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the {@code [[fault]]} entries. */
final class FaultParser {
  private static final Pattern NAMED_TARGET = Pattern.compile("(leader|service|zone):(.+)");
  private static final Pattern NODE_TARGET = Pattern.compile("node:([0-9]{1,5})");
  private static final Pattern INDEXED_TARGET =
      Pattern.compile("(instance|database):(.+)\\.([0-9]{1,6})");
  private static final long MIN_OFFSET_MS = -1_000_000_000_000L;

  private FaultParser() {}

  static List<Fault> parseFaults(TomlTable root, Schema schema, RandomGenerator random) {
    List<Fault> faults = new ArrayList<>();
    for (TomlTable entry : root.getTables("fault")) {
      entry.checkFields(
          "at_s",
          "kind",
          "target",
          "duration_s",
          "backlog_count",
          "offset_ms",
          "delay_ms",
          "group_count");
      FaultKind kind = entry.getConstant("kind", FaultKind.class);
      FaultTarget target = parseTarget(entry, schema);
      if (target instanceof FaultTarget.ServiceTarget && needsCoordinatorTarget(kind)) {
        throw entry.createError(
            "target",
            "%s applies to coordinators only, found \"%s\""
                .formatted(TomlTable.formatConstant(kind), target.formatLabel()));
      }
      faults.add(
          new Fault(
              faults.size(),
              kind,
              target,
              RangeFields.drawTimeMs(entry, "at_s", 0, random),
              RangeFields.drawTimeMs(entry, "duration_s", 0, random),
              kind == FaultKind.KILL_WITH_BACKLOG
                  ? RangeFields.drawCount(entry, "backlog_count", 1, Integer.MAX_VALUE, random)
                  : 0,
              kind == FaultKind.CLOCK_STEP
                  ? RangeFields.drawTimeMs(entry, "offset_ms", MIN_OFFSET_MS, random)
                  : 0,
              kind == FaultKind.SLOW_FSYNC || kind == FaultKind.SLOW_UPLINK
                  ? RangeFields.drawTimeMs(entry, "delay_ms", 0, random)
                  : 0,
              kind == FaultKind.ADD_GROUPS
                  ? entry.getInteger("group_count", 1, Limits.MAX_GROUP_COUNT)
                  : 0));
    }
    return List.copyOf(faults);
  }

  private static boolean needsCoordinatorTarget(FaultKind kind) {
    return switch (kind) {
      case PARTITION_FROM_PEERS,
          DROP_INBOUND,
          MACHINE_LOSS,
          ADD_GROUPS,
          REBALANCE,
          MOVE_RESOURCES,
          SLOW_UPLINK,
          KILL_WITH_BACKLOG,
          EMPTY_DISK,
          OLD_DISK ->
          true;
      default -> false;
    };
  }

  private static FaultTarget parseTarget(TomlTable entry, Schema schema) {
    String text = entry.getString("target");
    Matcher named = NAMED_TARGET.matcher(text);
    if (named.matches()) {
      return switch (named.group(1)) {
        case "leader" ->
            new FaultTarget.TableLeader(schema.getTable(named.group(2), entry, "target"));
        case "zone" -> new FaultTarget.Zone(named.group(2));
        default -> new FaultTarget.WholeService(schema.getService(named.group(2), entry, "target"));
      };
    }
    Matcher node = NODE_TARGET.matcher(text);
    if (node.matches()) {
      return new FaultTarget.Node(Integer.parseInt(node.group(1)));
    }
    Matcher indexed = INDEXED_TARGET.matcher(text);
    if (indexed.matches()) {
      return parseIndexedTarget(indexed, entry, schema);
    }
    return switch (text) {
      case "leader" -> new FaultTarget.Leader();
      case "follower" -> new FaultTarget.Follower();
      case "coordinators" -> new FaultTarget.Coordinators();
      default ->
          throw entry.createError(
              "target",
              "expected leader, follower, leader:TABLE, coordinators, node:ID, zone:NAME, service:NAME, instance:SERVICE.INDEX or database:SERVICE.INDEX, found \""
                  + text
                  + "\"");
    };
  }

  /** The index must be valid in the file's topology; it wraps around in a scaled-down one. */
  private static FaultTarget parseIndexedTarget(Matcher matcher, TomlTable entry, Schema schema) {
    boolean isInstance = matcher.group(1).equals("instance");
    Service service = schema.getService(matcher.group(2), entry, "target");
    Service unscaled = schema.getUnscaledService(matcher.group(2), entry, "target");
    int index = Integer.parseInt(matcher.group(3));
    int count = isInstance ? unscaled.instanceCount() : unscaled.databaseCount();
    if (index >= count) {
      throw entry.createError(
          "target", "expected an index in 0.." + (count - 1) + ", found " + index);
    }
    return isInstance
        ? new FaultTarget.Instance(service, index % service.instanceCount())
        : new FaultTarget.Database(service, index % service.databaseCount());
  }
}
