package dev.quorate.testkit.simulation.service;

import dev.quorate.client.DatabaseIdentity;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateException;
import dev.quorate.client.internal.core.ClientCore;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The checks of {@code DatabaseGuard} in one process. They pass at once if the database keeps no
 * checkpoint.
 */
final class ModelGuard {
  private static final long MAX_CHECKPOINT_LEAD = 1L << 36;

  private final SimulatedProcess process;
  private final ClientCore client;
  private final ModelDatabase database;
  private boolean isAccepted;
  private long claimedCheckpoint;

  ModelGuard(SimulatedProcess process, ClientCore client, ModelDatabase database) {
    this.process = process;
    this.client = client;
    this.database = database;
  }

  /** Returns whether a local transaction may commit without a claim. */
  boolean isExpected(long minCheckpoint) {
    long checkpoint = database.getCheckpoint();
    return !database.keepsCheckpoints()
        || (isAccepted
            && checkpoint >= minCheckpoint
            && checkpoint < Math.max(minCheckpoint, claimedCheckpoint) + MAX_CHECKPOINT_LEAD);
  }

  /** Tells {@code onResult} whether a local transaction may commit. */
  void verifyCheckpoint(long minCheckpoint, Consumer<Boolean> onResult) {
    if (isExpected(minCheckpoint)) {
      onResult.accept(true);
    } else {
      claimDatabase(onResult);
    }
  }

  /** Runs {@code orders} between the two checkpoints of a batch, as {@code BatchRunner} does. */
  void runBatch(
      PhaseTwoBatch.Binding binding,
      Supplier<PhaseTwoReport> orders,
      Consumer<PhaseTwoReport> onReport) {
    long serverId = DatabaseIdentity.computeId(database.getName().value());
    Consumer<Boolean> continuation =
        isVerified -> {
          if (!isVerified || (binding.serverId() != 0 && binding.serverId() != serverId)) {
            onReport.accept(new PhaseTwoReport.Failed("The database is not accepted"));
          } else if (binding.isInspection()) {
            onReport.accept(PhaseTwoReport.ALL_APPLIED);
          } else if (!database.tryStoreCheckpoint(binding)) {
            onReport.accept(new PhaseTwoReport.Failed("The database is unreachable"));
          } else {
            PhaseTwoReport report = orders.get();
            if (report instanceof PhaseTwoReport.Applied) {
              database.tryStoreCheckpoint(binding.createFinalBinding());
            }
            onReport.accept(report);
          }
        };
    if (!database.keepsCheckpoints()) {
      onReport.accept(orders.get());
    } else if (binding.equals(PhaseTwoBatch.Binding.NONE)) {
      verifyAcceptance(continuation);
    } else if (binding.serverId() == serverId) {
      verifyCheckpoint(binding.minCheckpoint(), continuation);
    } else {
      claimDatabase(continuation);
    }
  }

  /** Tells {@code onResult} whether the coordinator has accepted the database. */
  void verifyAcceptance(Consumer<Boolean> onResult) {
    if (isAccepted || !database.keepsCheckpoints()) {
      onResult.accept(true);
    } else {
      claimDatabase(onResult);
    }
  }

  private void claimDatabase(Consumer<Boolean> onResult) {
    DatabaseIdentity identity = database.readIdentity();
    process.runOnCompletion(
        client.claimDatabaseAsync(database.getName(), identity),
        (_, failure) -> {
          database.recordClaim(process.getHostId(), identity, failure);
          if (failure == null) {
            isAccepted = true;
            claimedCheckpoint = identity.checkpoint();
          } else if (failure instanceof QuorateException refusal
              && refusal.getCode() == ErrorCode.WRONG_DATABASE) {
            isAccepted = false;
          }
          onResult.accept(failure == null);
        });
  }
}
