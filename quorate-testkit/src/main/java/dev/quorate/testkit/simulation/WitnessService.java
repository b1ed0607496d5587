package dev.quorate.testkit.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.DatabaseIdentity;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.Resource;
import dev.quorate.client.internal.core.ClientCore;
import dev.quorate.protocol.ResourceName;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;
import dev.quorate.testkit.simulation.service.SimulatedEnvironment;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A service whose database stores only its evidence of the log: term, checkpoint and position. */
final class WitnessService {
  private final int hostId;
  private final ResourceName name;
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private SimulatedProcess process;
  private @Nullable Session session;
  private long term;
  private long checkpoint;
  private String signedPosition = "";
  private int orderCount;

  /** A client whose claim of the database was accepted. */
  record Session(SimulatedProcess process, ClientCore client, Resource resource) {}

  WitnessService(int hostId, Scheduler scheduler, SimulatedCluster cluster) {
    this.hostId = hostId;
    this.scheduler = scheduler;
    this.cluster = cluster;
    name = new ResourceName("database-" + hostId);
    process = startProcess();
  }

  @Nullable Session findSession() {
    return session;
  }

  long getCheckpoint() {
    return checkpoint;
  }

  /** Returns the number of undos and cleanups that the database has received. */
  int getOrderCount() {
    return orderCount;
  }

  /** Leaves the database as the only witness of the log. */
  void restartProcess() {
    process.kill();
    session = null;
    process = startProcess();
  }

  private SimulatedProcess startProcess() {
    SimulatedProcess started = new SimulatedProcess(scheduler, hostId);
    ClientConfig config =
        ClientConfig.builder()
            .setSeeds(cluster.listSeeds())
            .setConnectTimeout(Duration.ofHours(1))
            .build();
    started.runOnCompletion(
        ClientCore.connectAsync(
            config, new SimulatedEnvironment(started, scheduler.getRandom(), cluster), hostId),
        (client, _) -> {
          Resource resource =
              client.openResource(name, batch -> completedFuture(applyBatch(batch)));
          resource.witnessTerm(term);
          claimDatabase(new Session(started, client, resource));
        });
    return started;
  }

  private void claimDatabase(Session claimant) {
    DatabaseIdentity identity =
        new DatabaseIdentity(
            name.value(), name.value(), checkpoint, DatabaseIdentity.Role.PRIMARY, signedPosition);
    claimant.process.runOnCompletion(
        claimant.client.claimDatabaseAsync(name, identity),
        (_, failure) -> {
          if (failure == null) {
            session = claimant;
          } else {
            claimant.process.schedule(
                scheduler.drawDelayNanos(100, 500), () -> claimDatabase(claimant));
          }
        });
  }

  private PhaseTwoReport applyBatch(PhaseTwoBatch batch) {
    orderCount += batch.undos().size() + batch.cleanupTransactionIds().size();
    PhaseTwoBatch.Binding binding = batch.binding();
    if (binding.serverId() != DatabaseIdentity.computeId(name.value()) && session != null) {
      claimDatabase(session);
    }
    if (batch.term() < term) {
      return new PhaseTwoReport.Fenced(term);
    }
    term = batch.term();
    long newCheckpoint = Math.max(binding.newCheckpoint(), binding.finalCheckpoint());
    if (newCheckpoint > checkpoint) {
      checkpoint = newCheckpoint;
      signedPosition = binding.signedPosition();
    }
    return PhaseTwoReport.ALL_APPLIED;
  }
}
