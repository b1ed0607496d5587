package dev.quorate.testkit.simulation;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.coordinator.state.GroupState;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.Status;
import dev.quorate.testkit.simulation.WitnessService.Session;
import dev.quorate.testkit.simulation.cluster.LimitChoice;
import dev.quorate.testkit.simulation.cluster.NodeDisk;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.cluster.SimulatedNode;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.InvariantViolation;
import dev.quorate.testkit.simulation.runtime.Network;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster under load that loses committed entries several times, and is recovered each time. */
final class RecoveryTrial {
  private static final int ROUND_COUNT = 3;
  private static final int FIRST_SERVICE_HOST_ID = 10;
  private static final int SERVICE_COUNT = 3;
  private static final long TIMEOUT_MS = 60_000;

  /** Exceeds the lag of a follower, the time of a message in transit and the clocks' errors. */
  private static final int SETTLING_MS = 300;

  /** The disks of all nodes, each of which has {@code outcomes}. */
  private record Backup(
      List<Runnable> fileRestores, List<Runnable> volumeRestores, Map<Long, Status> outcomes) {}

  private final Scheduler scheduler;
  private final History history;
  private final SimulatedCluster cluster;
  private final List<WitnessService> services = new ArrayList<>();
  private final List<Backup> backups = new ArrayList<>();
  private final Set<Long> issuedIds = new HashSet<>();
  private final Set<WitnessService> committingServices = new HashSet<>();

  /** The reported outcomes, without those that a survivor or a backup may have lacked. */
  private Map<Long, Status> outcomes = new TreeMap<>();

  private long lostReadPosition;

  RecoveryTrial(long seed, @Nullable Consumer<String> trace) {
    scheduler = new Scheduler(seed);
    history = new History(scheduler, trace);
    history.expectLoss();
    Network network =
        new Network(
            scheduler, FIRST_SERVICE_HOST_ID + SERVICE_COUNT, scheduler.drawDelayNanos(0.05, 5));
    SimulatedCluster.Size size =
        new SimulatedCluster.Size(3, 3, scheduler.drawElement(List.of(1, 2, 3)), 1);
    cluster = new SimulatedCluster(scheduler, network, history, size, LimitChoice.SMALL_BUFFERS);
  }

  /** Throws {@link InvariantViolation} if a check fails. */
  void runTrial() {
    cluster.startFoundingNodes();
    for (int index = 0; index < SERVICE_COUNT; index++) {
      services.add(new WitnessService(FIRST_SERVICE_HOST_ID + index, scheduler, cluster));
    }
    scheduleTransaction();
    waitForCommits();
    for (int round = 0; round < ROUND_COUNT; round++) {
      backups.add(createBackup());
      List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
      Collections.shuffle(nodes, scheduler.getRandom());
      switch (scheduler.getRandom().nextInt(3)) {
        case 0 -> loseMajority(nodes.getFirst());
        case 1 -> restoreFiles(scheduler.drawElement(backups));
        default -> restoreVolumes(scheduler.drawElement(backups));
      }
      recoverCluster(nodes.get(0), nodes.get(1), nodes.get(2));
      checkReplicas();
    }
  }

  private Backup createBackup() {
    Map<Long, Status> replicatedOutcomes = Map.copyOf(outcomes);
    scheduler.runFor(SETTLING_MS);
    List<NodeDisk> disks = cluster.getNodes().stream().map(SimulatedNode::getDisk).toList();
    return new Backup(
        disks.stream().map(NodeDisk::prepareRestore).toList(),
        disks.stream().map(NodeDisk::prepareVolumeRestore).toList(),
        replicatedOutcomes);
  }

  private void loseMajority(SimulatedNode survivor) {
    history.recordNote("node " + survivor.getId() + " stops, and then the majority");
    survivor.crash(scheduler.drawChance(0.5));
    loseEntriesSince(backups.getLast());
  }

  private void restoreFiles(Backup backup) {
    loseEntriesSince(backup);
    history.recordNote("restore of the files of backup " + backups.indexOf(backup));
    cluster.getNodes().forEach(node -> node.getDisk().deleteAllFiles());
    backup.fileRestores.forEach(Runnable::run);
  }

  private void restoreVolumes(Backup backup) {
    loseEntriesSince(backup);
    history.recordNote("restore of the volumes of backup " + backups.indexOf(backup));
    backup.volumeRestores.forEach(Runnable::run);
    int orderCount = countOrders();
    cluster.getNodes().forEach(SimulatedNode::start);
    scheduler.runFor(scheduler.getRandom().nextInt(500, 3_000));
    checkInvariant("RestoredLogSendsNoOrder", countOrders() == orderCount, "a witness got orders");
    stopCluster(backup);
  }

  private void loseEntriesSince(Backup backup) {
    waitForCommits();
    waitForCommits(); // These transactions began after the backup.
    lostReadPosition = streamStates().mapToLong(GroupState::getAppliedIndex).max().orElseThrow();
    stopCluster(backup);
  }

  private void stopCluster(Backup backup) {
    cluster.getNodes().forEach(node -> node.crash(scheduler.drawChance(0.5)));
    scheduler.runFor(SETTLING_MS);
    outcomes = new TreeMap<>(backup.outcomes);
    if (scheduler.drawChance(0.5)) {
      services.forEach(WitnessService::restartProcess);
    }
  }

  /** {@code last} returns after the majority has committed, perhaps with an abandoned recovery. */
  private void recoverCluster(SimulatedNode survivor, SimulatedNode second, SimulatedNode last) {
    if (scheduler.drawChance(0.3)) {
      history.recordNote("abandoned recovery on node " + last.getId());
      last.forceRecovery();
      scheduler.runFor(SETTLING_MS);
    }
    history.recordNote("recovery on node " + survivor.getId());
    survivor.forceRecovery();
    survivor.start();
    scheduler.runFor(scheduler.getRandom().nextInt(1_000));
    if (scheduler.drawChance(0.3)) {
      second.getDisk().deleteAllFiles();
    }
    second.start();
    scheduler.runFor(1_000);
    waitForCommits();
    long[] archivedCounts =
        IntStream.range(0, cluster.getGroupCount())
            .mapToLong(last.getDisk()::countArchivedFiles)
            .toArray();
    last.start();
    waitUntil("EveryGroupRecovers", () -> cluster.listDegradedGroupIds().isEmpty());
    for (int groupId = 0; groupId < archivedCounts.length; groupId++) {
      boolean isArchived = last.getDisk().countArchivedFiles(groupId) > archivedCounts[groupId];
      checkInvariant("SupersededLogIsArchived", isArchived, "group " + groupId);
    }
  }

  private void checkReplicas() {
    Map<Long, Status> replicatedOutcomes = new TreeMap<>(outcomes);
    scheduler.runFor(SETTLING_MS);
    replicatedOutcomes.forEach(
        (id, outcome) ->
            checkInvariant(
                "RecoveryKeepsOutcomes",
                cluster.getNodes().stream()
                    .flatMap(node -> node.listGroups().stream())
                    .filter(group -> group.getGroupId() == TransactionIds.getGroupId(id))
                    .map(group -> group.getCoordinator().getState().getTransactions())
                    .allMatch(table -> table.getOutcome(id) == outcome),
                "transaction " + id + " was " + outcome));
    checkInvariant(
        "ReadPositionsIncrease",
        streamStates().allMatch(state -> state.getRecoveryIndex() > lostReadPosition),
        "lost position " + lostReadPosition);
  }

  /** Waits until each database takes part in a commit, and then stores a higher checkpoint. */
  private void waitForCommits() {
    committingServices.clear();
    waitUntil("EveryDatabaseCommits", () -> committingServices.size() == SERVICE_COUNT);
    List<Long> checkpoints = services.stream().map(WitnessService::getCheckpoint).toList();
    waitUntil(
        "CheckpointsIncrease",
        () ->
            IntStream.range(0, SERVICE_COUNT)
                .allMatch(index -> services.get(index).getCheckpoint() > checkpoints.get(index)));
  }

  private void scheduleTransaction() {
    scheduler.schedule(scheduler.drawDelayNanos(10, 100), this::scheduleTransaction);
    WitnessService participant = scheduler.drawElement(services);
    if (scheduler.drawElement(services).findSession() instanceof Session initiator
        && participant.findSession() instanceof Session callee) {
      initiator
          .process()
          .runOnCompletion(
              initiator.client().beginAsync(Duration.ofSeconds(1)),
              (transaction, failure) -> {
                if (failure == null) {
                  long id = transaction.getId();
                  checkInvariant("IdsAreUnique", issuedIds.add(id), "transaction " + id);
                  runBranch(transaction, participant, callee);
                }
              });
    }
  }

  private void runBranch(GlobalTransaction transaction, WitnessService service, Session callee) {
    Branch branch = callee.resource().openBranch(transaction.getContext());
    boolean isCommit = scheduler.drawChance(0.7);
    callee
        .process()
        .runOnCompletion(
            branch
                .acquireAsync(List.of(), List.of())
                .thenRun(() -> branch.vote(BranchVote.PREPARED))
                .thenCompose(
                    _ -> isCommit ? transaction.commitAsync() : transaction.rollbackAsync()),
            (_, failure) -> {
              if (failure == null) {
                outcomes.put(transaction.getId(), isCommit ? Status.COMMITTED : Status.ROLLED_BACK);
                if (isCommit) {
                  committingServices.add(service);
                }
              }
            });
  }

  private Stream<GroupState> streamStates() {
    return cluster.getNodes().stream()
        .flatMap(node -> node.listGroups().stream())
        .map(group -> group.getCoordinator().getState());
  }

  private int countOrders() {
    return services.stream().mapToInt(WitnessService::getOrderCount).sum();
  }

  private void waitUntil(String invariantName, BooleanSupplier condition) {
    checkInvariant(invariantName, scheduler.runUntil(condition, TIMEOUT_MS), "a timeout");
  }

  private void checkInvariant(String name, boolean holds, String detail) {
    if (!holds) {
      throw new InvariantViolation(
          name,
          "at %d ms of the recovery trial: %s"
              .formatted(scheduler.getTimeNanos() / 1_000_000, detail));
    }
  }
}
