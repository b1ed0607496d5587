package dev.quorate.coordinator.state;

import dev.quorate.coordinator.format.Acquire;
import dev.quorate.coordinator.format.Branch;
import dev.quorate.coordinator.format.BranchVote;
import dev.quorate.coordinator.format.CancelWait;
import dev.quorate.coordinator.format.CommandBatch;
import dev.quorate.coordinator.format.Conflict;
import dev.quorate.coordinator.format.ConflictResolution;
import dev.quorate.coordinator.format.Decide;
import dev.quorate.coordinator.format.Delivery;
import dev.quorate.coordinator.format.PhaseTwoDone;
import dev.quorate.coordinator.format.QueueProgress;
import dev.quorate.coordinator.format.Resolve;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Generates logs of every command over few transactions and keys, so that they interfere. */
final class RandomLog {
  static final ResourceName RESOURCE = new ResourceName("stock");
  static final long RESOURCE_ID = RESOURCE.computeId();
  static final int KEY_COUNT = 5;
  static final int TRANSACTION_COUNT = 10;

  private final Random random;
  private final GroupState state = new GroupState(0);

  private RandomLog(long seed) {
    random = new Random(seed);
  }

  static List<CommandBatch> generate(long seed, int entryCount) {
    RandomLog generator = new RandomLog(seed);
    List<CommandBatch> log = new ArrayList<>();
    for (int index = 0; index < entryCount; index++) {
      CommandBatch.Builder entry = CommandBatch.newBuilder().setFormatVersion(1);
      log.add(
          (index == 0
                  ? entry.addRegisteredResourceNames(RESOURCE.value())
                  : generator.addCommand(entry))
              .build());
      apply(generator.state, log, index);
    }
    return log;
  }

  /** Applies one entry of {@code log}. Entries are 100 ms apart. */
  static void apply(GroupState state, List<CommandBatch> log, int index) {
    state.apply(1, 100L * index, log.get(index));
  }

  private CommandBatch.Builder addCommand(CommandBatch.Builder entry) {
    long sequence = state.getTransactions().getNextSequence() - random.nextInt(4);
    long homeId = TransactionIds.create(0, Math.max(1, sequence));
    long holderId = TransactionIds.create(1, 1 + random.nextInt(TRANSACTION_COUNT));
    long branchId = random.nextInt(2);
    Branch.Builder branch = Branch.newBuilder().setResourceId(RESOURCE_ID).setBranchId(branchId);
    Delivery.Builder delivery = Delivery.newBuilder().setSourceGroupId(1);
    return switch (random.nextInt(18)) {
      case 0 -> entry.addBeginTimeoutsMs(1 + random.nextInt(10_000));
      case 1 -> entry.addDeliveries(delivery.addSyncs(branch.setTransactionId(homeId)));
      case 2 ->
          entry.addDeliveries(
              delivery.addVotes(
                  BranchVote.newBuilder()
                      .setTransactionId(homeId)
                      .setBranchId(branchId)
                      .setVote(1 + random.nextInt(4))));
      case 3 -> entry.addDecides(Decide.newBuilder().setTransactionId(homeId));
      case 4 ->
          state.getTransactions().find(homeId) instanceof Transaction found && found.isDecided()
              ? entry.addForgottenTransactionIds(homeId)
              : entry.addExpiredTransactionIds(homeId).setOutcomeRetentionMs(10_000);
      case 5, 6, 7 -> entry.addDeliveries(delivery.addResolves(createResolve(holderId)));
      case 8, 9 -> entry.addPhaseTwoResults(createResult(holderId));
      case 10 ->
          entry.addConflictResolutions(
              ConflictResolution.newBuilder()
                  .setResourceId(RESOURCE_ID)
                  .setTransactionId(holderId)
                  .setMode(random.nextInt(3)));
      case 11 ->
          random.nextBoolean()
              ? entry.addDiscardedBranches(branch.setTransactionId(holderId))
              : entry.addEndedBranches(branch.setTransactionId(holderId));
      case 12 ->
          entry.addCancelledWaits(
              CancelWait.newBuilder()
                  .setResourceId(RESOURCE_ID)
                  .setWaiterId(
                      state.findResource(RESOURCE_ID).getNextWaiterId() - random.nextInt(4)));
      default -> entry.addAcquires(createAcquire(holderId, branchId));
    };
  }

  private Acquire.Builder createAcquire(long transactionId, long branchId) {
    Acquire.Builder acquire =
        Acquire.newBuilder()
            .setResourceId(RESOURCE_ID)
            .setTransactionId(transactionId)
            .setBranchId(branchId)
            .setMayWait(random.nextInt(5) > 0);
    for (int key = 0; key < KEY_COUNT; key++) {
      switch (random.nextInt(8)) {
        case 0 -> acquire.addWriteKeys(key);
        case 1 -> acquire.addReservationKeys(key);
        default -> {}
      }
    }
    return acquire;
  }

  private Resolve.Builder createResolve(long transactionId) {
    Resolve.Builder outcome =
        Resolve.newBuilder().setResourceId(RESOURCE_ID).setTransactionId(transactionId);
    return random.nextInt(4) == 0
        ? outcome.addPreparedBranchIds(0).addUnvotedBranchIds(1)
        : outcome
            .setIsCommitted(true)
            .setHasDeferredWork(random.nextInt(4) == 0)
            .addPreparedBranchIds(0);
  }

  private PhaseTwoDone.Builder createResult(long transactionId) {
    long position = state.findResource(RESOURCE_ID).getCleanupQueue().getStartPosition();
    PhaseTwoDone.Builder result =
        PhaseTwoDone.newBuilder()
            .setResourceId(RESOURCE_ID)
            .setCleanup(
                QueueProgress.newBuilder().setEndPosition(position + random.nextInt(4) / 3));
    return random.nextInt(4) == 0
        ? result.addConflicts(
            Conflict.newBuilder().setTransactionId(transactionId).setDescription("row"))
        : result.addSettledTransactionIds(transactionId);
  }
}
