package dev.quorate.testkit.bench.worker;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.quorate.server.config.Address;
import dev.quorate.testkit.cluster.ControlServer;
import dev.quorate.testkit.cluster.Tasks;
import dev.quorate.testkit.fault.InstanceState;
import dev.quorate.testkit.fault.Liveness;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.load.LoadCounters;
import dev.quorate.testkit.load.LoadWorker;
import dev.quorate.testkit.load.LoadWorkerSpec;
import dev.quorate.testkit.participant.BranchCaller;
import dev.quorate.testkit.participant.ClientFactory;
import dev.quorate.testkit.participant.memory.MemoryParticipants;
import dev.quorate.testkit.participant.rpc.SocketBranchCaller;
import dev.quorate.testkit.workload.DatabasePartition;
import dev.quorate.testkit.workload.Phase;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A process that initiates transactions and records them. */
public final class LoadMain implements LoadProcessControl {
  private static final int EVENT_LOOPS_PER_GENERATOR = 6;

  private final Map<Integer, Liveness> livenessByInstance = new HashMap<>();
  private volatile @Nullable LoadWorker worker;
  private volatile @Nullable SocketBranchCaller socketCaller;
  private volatile @Nullable MemoryParticipants memoryParticipants;
  private volatile @Nullable InstanceHooks hooks;
  private volatile CompletableFuture<Void> arrivals = CompletableFuture.allOf();

  private LoadMain() {}

  public static void main(String[] arguments) throws IOException {
    ControlServer.serveParent(LoadProcessControl.class, new LoadMain());
  }

  @Override
  public void startWorker(WorkerSpec spec, int workerIndex, int workerCount) {
    Catalog catalog = spec.run().createCatalog();
    List<ClientFactory> clientFactories = spec.createClientFactoryPerLoop();
    BranchCaller caller;
    int generatorCount = 1;
    DatabasePartition partition = DatabasePartition.ALL;
    if (spec.run().participants() == ParticipantKind.MEMORY) {
      partition = new DatabasePartition(workerIndex, workerCount);
      MemoryParticipants participants =
          new MemoryParticipants(
              catalog,
              partition,
              spec.run().settings().participant(),
              clientFactories,
              spec.getHistoryPath());
      memoryParticipants = participants;
      hooks = new InstanceHooks(participants);
      caller = participants;
      // Workers must agree on this count, but may differ in their event loops.
      if (workerCount == 1) {
        generatorCount = Math.ceilDiv(spec.eventLoopCount(), EVENT_LOOPS_PER_GENERATOR);
      }
    } else {
      caller = socketCaller = new SocketBranchCaller(catalog, spec.eventLoopCount());
    }
    worker =
        new LoadWorker(
            catalog,
            new LoadWorkerSpec(
                workerIndex,
                workerCount,
                generatorCount,
                partition,
                spec.run().settings().participant()),
            ClientFactory.rotateOver(clientFactories),
            caller,
            spec.getHistoryPath());
  }

  @Override
  public void setInstanceAddresses(Map<Integer, Address> addresses) {
    requireNonNull(socketCaller)
        .setAddresses(
            addresses.entrySet().stream()
                .collect(toMap(Map.Entry::getKey, entry -> entry.getValue().resolve())));
  }

  @Override
  public void startLoad(List<Phase> phases, long startTimeUs) {
    arrivals = getWorker().startLoad(phases, startTimeUs);
  }

  @Override
  public void stopLoad() {
    getWorker().stopLoad();
  }

  @Override
  public boolean awaitIdle(long timeoutMs) {
    Tasks.awaitTask(arrivals);
    return getWorker().awaitIdle(Duration.ofMillis(timeoutMs));
  }

  @Override
  public LoadCounters getCounters() {
    return getWorker().getCounters();
  }

  @Override
  public void probeCluster() {
    getWorker().probeCluster();
  }

  @Override
  public synchronized void applyStates(List<InstanceState> states) {
    requireNonNull(hooks).applyStates(states);
    for (InstanceState state : states) {
      Liveness previous = livenessByInstance.getOrDefault(state.instanceIndex(), Liveness.RUNNING);
      if (previous != state.liveness()) {
        changeLiveness(state.instanceIndex(), previous, state.liveness());
        livenessByInstance.put(state.instanceIndex(), state.liveness());
      }
    }
  }

  @Override
  public void flushDeliveries() {
    requireNonNull(memoryParticipants).flushHistory();
  }

  @Override
  public void exportDatabases() {
    requireNonNull(memoryParticipants).exportDatabases();
  }

  private void changeLiveness(int instanceIndex, Liveness previous, Liveness next) {
    MemoryParticipants participants = requireNonNull(memoryParticipants);
    if (previous.needsRestart() && next.needsRestart()) {
      return;
    }
    if (previous.needsRestart()) {
      participants.killInstance(instanceIndex);
      participants.restartInstance(instanceIndex);
    }
    switch (next) {
      case RUNNING -> participants.resumeInstance(instanceIndex);
      case PAUSED, POWERLESS -> participants.pauseInstance(instanceIndex);
      case KILLED -> participants.killInstance(instanceIndex);
    }
  }

  private LoadWorker getWorker() {
    return requireNonNull(worker, "startWorker has not been called");
  }
}
