package dev.quorate.testkit.workload;

import java.util.List;
import java.util.stream.IntStream;

/** What a fault acts on. */
public sealed interface FaultTarget {

  /** Returns the target in the notation of the workload file. */
  default String formatLabel() {
    return switch (this) {
      case Leader _ -> "leader";
      case Follower _ -> "follower";
      case TableLeader target -> "leader:" + target.table().name();
      case Coordinators _ -> "coordinators";
      case Node target -> "node:" + target.nodeId();
      case Zone target -> "zone:" + target.name();
      case WholeService target -> "service:" + target.service().name();
      case Instance target -> "instance:" + target.service().name() + "." + target.instanceIndex();
      case Database target -> "database:" + target.service().name() + "." + target.databaseIndex();
    };
  }

  /** One or more coordinator processes, resolved when the fault starts. */
  sealed interface CoordinatorTarget extends FaultTarget {}

  /** One or more instances of a service. */
  sealed interface ServiceTarget extends FaultTarget {
    Service service();

    /** Returns the indexes of the instances that the target covers. */
    default List<Integer> listInstanceIndexes() {
      IntStream allIndexes = IntStream.range(0, service().instanceCount());
      return switch (this) {
        case WholeService _ -> allIndexes.boxed().toList();
        case Instance target -> List.of(target.instanceIndex());
        case Database target ->
            allIndexes
                .filter(index -> service().getDatabaseIndex(index) == target.databaseIndex())
                .boxed()
                .toList();
      };
    }
  }

  /** The process that leads the group with the most unsettled transactions. */
  record Leader() implements CoordinatorTarget {}

  /** A follower of the group with the most unsettled transactions. */
  record Follower() implements CoordinatorTarget {}

  /** The leader that grants the lock on row 0 of {@code table}. */
  record TableLeader(Table table) implements CoordinatorTarget {}

  /** All coordinator processes. */
  record Coordinators() implements CoordinatorTarget {}

  /** One coordinator process, by its node id. */
  record Node(int nodeId) implements CoordinatorTarget {}

  /** The coordinator processes of a zone, except those that another fault has stopped. */
  record Zone(String name) implements CoordinatorTarget {}

  /** All instances of {@code service}. */
  record WholeService(Service service) implements ServiceTarget {}

  /** One instance. */
  record Instance(Service service, int instanceIndex) implements ServiceTarget {}

  /** One database. */
  record Database(Service service, int databaseIndex) implements ServiceTarget {}
}
