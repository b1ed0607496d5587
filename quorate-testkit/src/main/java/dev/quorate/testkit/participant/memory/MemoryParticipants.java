package dev.quorate.testkit.participant.memory;

import static java.util.Objects.requireNonNull;

import dev.quorate.testkit.history.AcquireRecord;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.DeliveryRecord;
import dev.quorate.testkit.history.RecordWriter;
import dev.quorate.testkit.history.StripedRecordWriter;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.BranchCallback;
import dev.quorate.testkit.participant.BranchCaller;
import dev.quorate.testkit.participant.ClientFactory;
import dev.quorate.testkit.participant.InstanceFaults;
import dev.quorate.testkit.participant.ParticipantHost;
import dev.quorate.testkit.participant.ParticipantSettings;
import dev.quorate.testkit.workload.DatabasePartition;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The databases and instances of one partition, inside the process of its load worker.
 *
 * <p>Signals would take the databases and the load down with an instance, so instance faults are
 * applied here. A kill aborts the instance's client and drops its branches at whatever step they
 * have reached. A pause suspends its branches and batches, so that they meet barriers and higher
 * terms when they resume.
 */
public final class MemoryParticipants implements ParticipantHost, BranchCaller {
  private final Catalog catalog;
  private final MemoryInstance.Environment environment;
  private final Map<Integer, MemoryDatabase> databases;
  private final Map<Integer, ClientFactory> clientFactoriesByDatabase = new HashMap<>();
  private final List<InstanceFaults> faults;
  private final AtomicReferenceArray<MemoryInstance> instances;

  /**
   * Creates the databases and connects one client per instance.
   *
   * @param clientFactories one per event loop; all instances of a database use the same one
   */
  public MemoryParticipants(
      Catalog catalog,
      DatabasePartition partition,
      ParticipantSettings settings,
      List<ClientFactory> clientFactories,
      Path historyDirectory) {
    this.catalog = catalog;
    environment =
        new MemoryInstance.Environment(
            catalog.getWorkload().tables().stream()
                .map(table -> new TableLocks(table.name(), settings))
                .toList(),
            Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("memory-commit-delay").daemon().factory()),
            new StripedRecordWriter<>(
                DeliveryRecord.FORMAT, historyDirectory, "memory-" + partition.index()),
            new RecordWriter<>(
                AcquireRecord.FORMAT, historyDirectory, "memory-" + partition.index()));
    databases =
        catalog.listDatabases().stream()
            .filter(database -> partition.containsDatabase(database.indexInService()))
            .collect(
                Collectors.toMap(
                    Catalog.Database::index,
                    database -> new MemoryDatabase(catalog, database, settings, historyDirectory)));
    for (int databaseIndex : new TreeSet<>(databases.keySet())) {
      clientFactoriesByDatabase.put(
          databaseIndex,
          clientFactories.get(clientFactoriesByDatabase.size() % clientFactories.size()));
    }
    faults = Stream.generate(InstanceFaults::new).limit(catalog.listInstances().size()).toList();
    instances = new AtomicReferenceArray<>(faults.size());
    streamInstanceIndexes().forEach(this::restartInstance);
  }

  @Override
  public boolean isResponsive(int instanceIndex) {
    return instances.get(instanceIndex).isRunning();
  }

  /** The client's own timeouts and the end of a pause bound a call, so it needs no deadline. */
  @Override
  public void callBranch(
      int instanceIndex, BranchCall call, long deadlineUs, BranchCallback callback) {
    instances.get(instanceIndex).callBranch(call, callback);
  }

  @Override
  public InstanceFaults getFaults(int instanceIndex) {
    return faults.get(instanceIndex);
  }

  public void killInstance(int instanceIndex) {
    instances.get(instanceIndex).kill();
  }

  /** Replaces a killed instance with one that has a new client. Blocks until it is connected. */
  public void restartInstance(int instanceIndex) {
    Catalog.Instance instance = catalog.getInstance(instanceIndex);
    int databaseIndex = instance.database().index();
    instances.set(
        instanceIndex,
        new MemoryInstance(
            environment,
            instance,
            requireNonNull(clientFactoriesByDatabase.get(databaseIndex)),
            requireNonNull(databases.get(databaseIndex)),
            faults.get(instanceIndex)));
  }

  public void pauseInstance(int instanceIndex) {
    instances.get(instanceIndex).pause();
  }

  public void resumeInstance(int instanceIndex) {
    instances.get(instanceIndex).resume();
  }

  /** Sums, over the databases, the transactions that have undo records there. */
  public long countUnsettledTransactions() {
    return databases.values().stream().mapToLong(MemoryDatabase::countUnsettledTransactions).sum();
  }

  /** Writes the content of every database to the history. Call it once, after the drain. */
  public void exportDatabases() {
    databases.values().parallelStream().forEach(MemoryDatabase::exportContent);
  }

  @Override
  public void flushHistory() {
    environment.deliveryWriter().flush();
    environment.acquireWriter().flush();
  }

  @Override
  public void close() {
    streamInstanceIndexes().forEach(this::killInstance);
    environment.timer().shutdownNow();
    environment.deliveryWriter().close();
    environment.acquireWriter().close();
    databases.values().forEach(MemoryDatabase::close);
  }

  private IntStream streamInstanceIndexes() {
    return catalog.listInstances().stream()
        .filter(instance -> databases.containsKey(instance.database().index()))
        .mapToInt(Catalog.Instance::index);
  }
}
