package dev.quorate.testkit.simulation.service;

import dev.quorate.client.Branch;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.client.internal.core.ClientCore;
import dev.quorate.client.internal.participant.BranchStoreException;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One service instance of a model database. A restart gives it a new process and client. */
public final class ServiceInstance {
  private static final double BLOCKED_ORDER_PROBABILITY = 0.03;
  private static final double CONFLICT_PROBABILITY =
      0.15; // It takes two in a row to park an order.
  private static final double SLOW_BATCH_PROBABILITY = 0.01;

  /** How an instance treats phase two for the whole run, the fault-free phase included. */
  public enum Defect {
    NONE,
    BLOCKS_ORDERS,
    FAILS_ORDERS,
    NEVER_REPORTS
  }

  /** A process whose client has connected. */
  record Session(
      SimulatedProcess process,
      QuorateClient client,
      Resource resource,
      ModelDatabase database,
      ModelGuard guard,
      List<Branch> votedBranches) {}

  private final int hostId;
  private final ModelDatabase database;
  private final Scheduler scheduler;
  private final Connector connector;
  private final ClientConfig config;
  private final Defect defect;
  private SimulatedProcess process;
  private @Nullable Session session;
  private boolean isFaultFree;

  public ServiceInstance(
      int hostId,
      ModelDatabase database,
      Scheduler scheduler,
      Connector connector,
      ClientConfig config,
      Defect defect) {
    this.defect = defect;
    this.config = config;
    this.hostId = hostId;
    this.database = database;
    this.scheduler = scheduler;
    this.connector = connector;
    process = startProcess();
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public void restart() {
    process = startProcess();
  }

  /** Stops blocking, parking and delaying phase-two orders. */
  void stopFaults() {
    isFaultFree = true;
  }

  void resumeFaults() {
    isFaultFree = false;
  }

  public ModelDatabase getDatabase() {
    return database;
  }

  /** Returns null while the instance is dead or has not connected yet. */
  @Nullable Session findSession() {
    return session != null && session.process().isAlive() ? session : null;
  }

  private SimulatedProcess startProcess() {
    SimulatedProcess started = new SimulatedProcess(scheduler, hostId);
    var environment = new SimulatedEnvironment(started, scheduler.getRandom(), connector);
    started.runOnCompletion(
        ClientCore.connectAsync(config, environment, hostId),
        (client, failure) -> {
          if (failure != null) {
            throw new IllegalStateException("The client of host " + hostId + " failed", failure);
          }
          openResource(started, client, new ModelGuard(started, client, database));
        });
    return started;
  }

  /** Repeats the claim of the database until it is accepted. */
  private void openResource(SimulatedProcess owner, ClientCore client, ModelGuard guard) {
    guard.verifyAcceptance(
        isAccepted -> {
          if (!isAccepted) {
            owner.schedule(
                scheduler.drawDelayNanos(100, 500), () -> openResource(owner, client, guard));
            return;
          }
          Resource resource =
              client.openResource(database.getName(), batch -> applyBatch(owner, guard, batch));
          resource.witnessTerm(database.getTerm());
          session = new Session(owner, client, resource, database, guard, new ArrayList<>());
        });
  }

  private CompletableFuture<PhaseTwoReport> applyBatch(
      SimulatedProcess owner, ModelGuard guard, PhaseTwoBatch batch) {
    // An event of its own, because the client would catch a violation that its handler throws.
    scheduler.schedule(0, () -> database.recordBatchStart(hostId));
    CompletableFuture<PhaseTwoReport> result = new CompletableFuture<>();
    if (defect == Defect.NEVER_REPORTS) {
      return result;
    }
    boolean isSlow = drawFault(SLOW_BATCH_PROBABILITY);
    owner.schedule(
        scheduler.drawDelayNanos(0.1, isSlow ? 4_000 : 5),
        () ->
            guard.runBatch(
                batch.binding(),
                () -> executeBatch(batch),
                report ->
                    owner.schedule(
                        TimeUnit.MICROSECONDS.toNanos(200), () -> result.complete(report))));
    return result;
  }

  /** A defective instance passes the leader's empty batches, like one that lacks a privilege. */
  private PhaseTwoReport executeBatch(PhaseTwoBatch batch) {
    List<Long> ids = new ArrayList<>(batch.cleanupTransactionIds());
    ids.addAll(batch.confirmTransactionIds());
    batch.undos().forEach(undo -> ids.add(undo.transactionId()));
    batch.endedBranches().forEach(branch -> ids.add(branch.transactionId()));
    batch.verifications().forEach(verification -> ids.add(verification.transactionId()));
    if (ids.isEmpty() || defect == Defect.NONE) {
      return database.applyBatch(batch, this::drawOrderFault);
    }
    return defect == Defect.BLOCKS_ORDERS
        ? new PhaseTwoReport.Applied(ids, List.of(), List.of())
        : new PhaseTwoReport.Failed("The instance has the defect " + defect);
  }

  private BranchStoreException.@Nullable Kind drawOrderFault() {
    if (drawFault(BLOCKED_ORDER_PROBABILITY)) {
      return BranchStoreException.Kind.BLOCKED;
    }
    return drawFault(CONFLICT_PROBABILITY) ? BranchStoreException.Kind.CONFLICT : null;
  }

  private boolean drawFault(double probability) {
    return !isFaultFree && scheduler.drawChance(probability);
  }
}
