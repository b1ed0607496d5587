package dev.quorate.coordinator.leader.context;

import dev.quorate.coordinator.GroupRuntime;
import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.command.Amount;
import dev.quorate.coordinator.command.MemberList;
import dev.quorate.coordinator.command.WordWriter;
import dev.quorate.coordinator.format.Branch;
import dev.quorate.coordinator.format.CommandBatch;
import dev.quorate.coordinator.format.ConflictResolution;
import dev.quorate.coordinator.format.Decide;
import dev.quorate.coordinator.format.Delivery;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.resource.AcquireOutcome;
import dev.quorate.coordinator.state.CommandCallbacks;
import dev.quorate.protocol.Batching;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.BusinessKeyHash;
import dev.quorate.protocol.wire.Status;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Gathers the commands of one turn into one log entry, and keeps each entry until it is applied.
 *
 * <p>A command with a result is added by its own method, together with the recipient of that
 * result.
 */
public final class Proposals {
  /** An upper bound for a command without lists. */
  private static final int SMALL_COMMAND_BYTES = 40;

  private static final int TARGET_ENTRY_BYTES = 1 << 20;
  private static final long MAX_UNAPPLIED_BYTES = 32 << 20;

  public final UnappliedTransactions unappliedTransactions = new UnappliedTransactions();

  private final int groupId;
  private final GroupRuntime runtime;
  private final ArrayDeque<Entry> unapplied = new ArrayDeque<>();
  private final WordWriter acquires = new WordWriter();
  private final WordWriter memberLists = new WordWriter();
  private CommandBatch.Builder commands = CommandBatch.newBuilder();
  private CommandCallbacks callbacks = new CommandCallbacks();
  private int formatVersion;
  private int estimatedBytes;
  private long unappliedBytes;
  private int deferrableBytes;
  private long lastAppendMs;
  private long lastDecideIndex;

  public record Entry(
      long index, CommandBatch commands, CommandCallbacks callbacks, int sizeBytes) {}

  Proposals(int groupId, GroupRuntime runtime, int formatVersion) {
    this.groupId = groupId;
    this.runtime = runtime;
    this.formatVersion = formatVersion;
  }

  /** Returns the format version of the next entry. */
  public int getFormatVersion() {
    return formatVersion;
  }

  /** Logs the switch to {@code version} after the commands so far, unless it is appended. */
  public void raiseFormatVersion(int version) {
    if (version > formatVersion) {
      flush();
      formatVersion = version;
      reserveBytes(SMALL_COMMAND_BYTES);
    }
  }

  /** Returns the batch to which the caller adds one small command. */
  public CommandBatch.Builder add() {
    return add(SMALL_COMMAND_BYTES);
  }

  /** Returns the batch to which the caller adds a command of about {@code sizeBytes}. */
  public CommandBatch.Builder add(int sizeBytes) {
    reserveBytes(sizeBytes);
    return commands;
  }

  /**
   * Like {@link #add(int)}, for a command that only a waiting lock or commit request can need soon.
   */
  public CommandBatch.Builder addDeferrable(int sizeBytes) {
    reserveBytes(sizeBytes);
    deferrableBytes += sizeBytes;
    return commands;
  }

  /** Returns whether the commands may wait for others, which saves an fsync on every replica. */
  public boolean mayDeferFlush(long nowMs) {
    boolean isDecideUnapplied =
        !unapplied.isEmpty() && unapplied.element().index() <= lastDecideIndex;
    return !isEmpty()
        && deferrableBytes == estimatedBytes
        && !isDecideUnapplied
        && TimeUnit.MILLISECONDS.toNanos(nowMs - lastAppendMs)
            < Batching.computeDeferralNanos(runtime.getRoundTripUs());
  }

  /** The caller must then add its enlistments and votes to {@link #unappliedTransactions}. */
  public void addDelivery(Delivery delivery) {
    if (!delivery.getResolves().isEmpty()) {
      flushAcquires();
    }
    int sizeBytes = delivery.getSerializedSize();
    (delivery.getEnlistments().isEmpty() ? addDeferrable(sizeBytes) : add(sizeBytes))
        .addDeliveries(delivery);
  }

  public void addDiscardedBranch(Branch branch) {
    flushAcquires();
    add().addDiscardedBranches(branch);
  }

  public void addBegin(int timeoutMs, long initiatorToken, Consumer<Transaction> onResult) {
    add().addBeginTimeoutsMs(timeoutMs).addBeginInitiatorTokens(initiatorToken);
    callbacks.begins().add(onResult);
  }

  /**
   * Directly follows {@link #addBegin}. It never starts another entry, so both are logged or lost.
   */
  public void addKeyToLastBegin(BusinessKeyHash key, Runnable onApplied) {
    commands
        .addBeginBusinessKeys(commands.getBeginTimeoutsMsCount() - 1)
        .addBeginBusinessKeys(key.getHigh())
        .addBeginBusinessKeys(key.getLow());
    callbacks.completions().add(onApplied);
  }

  public void addMemberList(MemberList list) {
    reserveBytes(list.computeSizeBytes());
    list.writeTo(memberLists);
  }

  /** Runs {@code action} once every command that was added so far is applied. */
  public void runAfterApply(Runnable action) {
    reserveBytes(1);
    callbacks.completions().add(action);
  }

  public void addDecide(Decide decide, Consumer<Status> onResult) {
    add(SMALL_COMMAND_BYTES
            + (decide.getReceiptedExecutionKeysCount() + decide.getCoveredBranchesCount())
                * Long.BYTES)
        .addDecides(decide);
    unappliedTransactions.addCommand(decide.getTransactionId());
    callbacks.decides().add(onResult);
  }

  /** {@code onResult} receives whether the transaction was parked. */
  public void addConflictResolution(ConflictResolution resolution, Consumer<Boolean> onResult) {
    add(resolution.getSerializedSize()).addConflictResolutions(resolution);
    callbacks.conflictResolutions().add(onResult);
  }

  public void addEndedBranch(Branch branch, Runnable onApplied) {
    add().addEndedBranches(branch);
    callbacks.completions().add(onApplied);
  }

  public void addAcquire(Acquire acquire, Consumer<AcquireOutcome> onResult) {
    int keyCount =
        acquire.writeKeys().length
            + acquire.reservationKeys().length
            + acquire.marks().length
            + Amount.WORD_COUNT * acquire.amounts().size();
    reserveBytes(SMALL_COMMAND_BYTES + keyCount * Long.BYTES);
    acquire.writeTo(acquires);
    if (TransactionIds.getGroupId(acquire.transactionId()) == groupId) {
      unappliedTransactions.addCommand(acquire.transactionId());
    }
    callbacks.acquires().add(onResult);
  }

  public boolean isEmpty() {
    return estimatedBytes == 0;
  }

  /** Appends the commands that were added. */
  public void flush() {
    if (isEmpty()) {
      return;
    }
    CommandBatch batch =
        commands
            .setFormatVersion(formatVersion)
            .setMemberLists(memberLists.takeWords())
            .setAcquires(acquires.takeWords())
            .build();
    byte[] payload = batch.toByteArray();
    unapplied.add(new Entry(runtime.append(payload), batch, callbacks, payload.length));
    unappliedBytes += payload.length;
    unappliedTransactions.recordAppendedEntry();
    lastAppendMs = runtime.getTimeMs();
    if (batch.getDecidesCount() > 0) {
      lastDecideIndex = unapplied.getLast().index();
    }
    commands = CommandBatch.newBuilder();
    callbacks = new CommandCallbacks();
    estimatedBytes = 0;
    deferrableBytes = 0;
  }

  /** Returns the entry at {@code index}, which saves the leader parsing its commands. */
  public Entry take(long index) {
    Entry entry = unapplied.poll();
    if (entry == null || entry.index() != index) {
      throw new IllegalStateException("This leader did not append entry " + index + " next");
    }
    unappliedBytes -= entry.sizeBytes();
    unappliedTransactions.recordAppliedEntry();
    return entry;
  }

  /** Returns the index of the last appended entry, which must be unapplied. */
  public long getLastIndex() {
    return unapplied.getLast().index();
  }

  /** Returns the size of the commands that were added and are not applied yet. */
  public long getUnappliedBytes() {
    return unappliedBytes + estimatedBytes;
  }

  /** Returns whether the group should refuse even the work of transactions in progress. */
  public boolean isFull() {
    return unappliedBytes >= MAX_UNAPPLIED_BYTES;
  }

  /**
   * Precedes a command that closes a participation. An entry applies its acquires last, but one
   * that has reused an acceptance must be applied before every later outcome (R1).
   */
  private void flushAcquires() {
    if (!callbacks.acquires().isEmpty()) {
      flush();
    }
  }

  private void reserveBytes(int sizeBytes) {
    if (estimatedBytes >= TARGET_ENTRY_BYTES) {
      flush();
    }
    estimatedBytes += sizeBytes;
  }
}
