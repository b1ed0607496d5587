package dev.quorate.coordinator.state;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.command.Amount;
import dev.quorate.coordinator.command.BranchVote;
import dev.quorate.coordinator.command.Enlistment;
import dev.quorate.coordinator.command.MemberList;
import dev.quorate.coordinator.command.Resolve;
import dev.quorate.coordinator.command.WordWriter;
import dev.quorate.coordinator.format.Branch;
import dev.quorate.coordinator.format.CancelWait;
import dev.quorate.coordinator.format.CommandBatch;
import dev.quorate.coordinator.format.Conflict;
import dev.quorate.coordinator.format.ConflictResolution;
import dev.quorate.coordinator.format.Decide;
import dev.quorate.coordinator.format.Delivery;
import dev.quorate.coordinator.format.HomeTerm;
import dev.quorate.coordinator.format.PhaseTwoDone;
import dev.quorate.coordinator.format.QueueProgress;
import dev.quorate.coordinator.home.Member;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;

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
      CommandBatch.Builder entry =
          CommandBatch.newBuilder().setFormatVersion(FormatVersions.LATEST);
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
    state.apply(index + 1, 1, 100L * index, log.get(index), CommandCallbacks.NONE);
  }

  private CommandBatch.Builder addCommand(CommandBatch.Builder entry) {
    long sequence = state.getTransactions().getNextSequence() - random.nextInt(4);
    long homeId = TransactionIds.create(0, Math.max(1, sequence));
    long holderId = TransactionIds.create(1, 1 + random.nextInt(TRANSACTION_COUNT));
    long branchId = random.nextInt(2);
    Branch.Builder branch = Branch.newBuilder().setResourceId(RESOURCE_ID).setBranchId(branchId);
    Delivery.Builder delivery = Delivery.newBuilder().setSourceGroupId(1);
    return switch (random.nextInt(20)) {
      case 0 ->
          entry
              .addBeginTimeoutsMs(1 + random.nextInt(10_000))
              .setAllowsUnloggedMembers(random.nextBoolean());
      case 1 ->
          entry.addDeliveries(
              delivery.setEnlistments(
                  encode(new Enlistment(RESOURCE_ID, homeId, branchId)::writeTo)));
      case 2 ->
          entry.addDeliveries(
              delivery.setVotes(
                  encode(
                      new BranchVote(
                              homeId, branchId, Vote.forNumber(1 + random.nextInt(4)), RESOURCE_ID)
                          ::writeTo)));
      case 3 ->
          entry
              .addDecides(Decide.newBuilder().setTransactionId(homeId))
              .addSavedCommitTransactionIds(homeId - branchId);
      case 4 ->
          state.getTransactions().find(homeId) instanceof Transaction found && found.isDecided()
              ? entry
                  .addForgottenTransactionIds(homeId)
                  .addAcknowledgedTransactionIds(homeId - branchId)
              : entry.addExpiredTransactionIds(homeId).setOutcomeRetentionMs(10_000);
      case 5, 6, 7 ->
          entry.addDeliveries(delivery.setResolves(encode(createResolve(holderId)::writeTo)));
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
      case 13 -> {
        Member member = new Member(1, RESOURCE_ID, branchId, Vote.forNumber(random.nextInt(3)));
        yield entry.setMemberLists(
            encode(new MemberList(homeId, random.nextBoolean(), List.of(member))::writeTo));
      }
      case 14 ->
          entry.addHomeTerms(
              HomeTerm.newBuilder().setGroupId(random.nextInt(3)).setTerm(random.nextInt(100)));
      default -> entry.setAcquires(encode(createAcquire(holderId, branchId)::writeTo));
    };
  }

  private static ByteString encode(Consumer<WordWriter> command) {
    WordWriter words = new WordWriter();
    command.accept(words);
    return words.takeWords();
  }

  private Acquire createAcquire(long transactionId, long branchId) {
    int[] modes = random.ints(KEY_COUNT, 0, 8).toArray();
    return new Acquire(
            RESOURCE_ID,
            transactionId,
            branchId,
            LongStream.range(0, KEY_COUNT).filter(key -> modes[(int) key] == 0).toArray(),
            LongStream.range(0, KEY_COUNT).filter(key -> modes[(int) key] == 1).toArray(),
            random.nextInt(4) == 0
                ? Acquire.UNDECLARED_MARKS
                : random.longs(random.nextInt(3), -KEY_COUNT, KEY_COUNT).toArray(),
            random.nextInt(5) > 0,
            random.nextInt(3))
        .withAmounts(
            modes[0] > 3 ? List.of() : List.of(new Amount(modes[1], modes[0], modes[2], modes[1])));
  }

  private Resolve createResolve(long transactionId) {
    boolean isCommitted = random.nextInt(4) > 0;
    return new Resolve(
        RESOURCE_ID,
        transactionId,
        isCommitted,
        random.nextInt(4) == 0,
        new long[] {0},
        isCommitted ? new long[0] : new long[] {1});
  }

  private PhaseTwoDone.Builder createResult(long transactionId) {
    long position = state.findResource(RESOURCE_ID).getCleanupQueue().getStartPosition();
    PhaseTwoDone.Builder result =
        PhaseTwoDone.newBuilder()
            .setResourceId(RESOURCE_ID)
            .setVerification(
                QueueProgress.newBuilder()
                    .setEndPosition(
                        state.findResource(RESOURCE_ID).getVerificationQueue().getStartPosition()
                            + 2 * (transactionId % 2)))
            .setCleanup(
                QueueProgress.newBuilder().setEndPosition(position + random.nextInt(4) / 3));
    return random.nextInt(4) == 0
        ? result.addConflicts(
            Conflict.newBuilder().setTransactionId(transactionId).setDescription("row"))
        : result.addSettledTransactionIds(transactionId);
  }
}
