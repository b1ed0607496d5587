package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.GroupRuntime;
import dev.quorate.coordinator.format.CommandBatch;
import dev.quorate.coordinator.state.GroupState;
import java.util.ArrayDeque;

/**
 * Gathers the commands of one turn into one log entry, and keeps each entry until it is applied.
 *
 * <p>Commands of one kind are applied in the order in which they were added. The parts of a leader
 * rely on that to match events to requests with a queue.
 */
final class Proposals {
  /** An upper bound for a command without lists. */
  static final int SMALL_COMMAND_BYTES = 40;

  private static final int TARGET_ENTRY_BYTES = 1 << 20;
  private static final long MAX_UNAPPLIED_BYTES = 32 << 20;

  /** New transactions are shed when this much has waited this long for a quorum. */
  private static final long CONGESTED_BYTES = 256 << 10;

  private static final long CONGESTED_DELAY_MS = 250;

  private final GroupRuntime runtime;
  private final ArrayDeque<Entry> unapplied = new ArrayDeque<>();
  private CommandBatch.Builder commands = CommandBatch.newBuilder();
  private int estimatedBytes;
  private long unappliedBytes;

  private record Entry(long index, CommandBatch commands, int sizeBytes, long appendMs) {}

  Proposals(GroupRuntime runtime) {
    this.runtime = runtime;
  }

  /** Returns the batch to which the caller adds one small command. */
  CommandBatch.Builder add() {
    return add(SMALL_COMMAND_BYTES);
  }

  /** Returns the batch to which the caller adds a command of about {@code sizeBytes}. */
  CommandBatch.Builder add(int sizeBytes) {
    if (estimatedBytes >= TARGET_ENTRY_BYTES) {
      flush();
    }
    estimatedBytes += sizeBytes;
    return commands;
  }

  boolean isEmpty() {
    return estimatedBytes == 0;
  }

  void flush() {
    if (isEmpty()) {
      return;
    }
    CommandBatch batch = commands.setFormatVersion(GroupState.FORMAT_VERSION).build();
    byte[] payload = batch.toByteArray();
    unapplied.add(new Entry(runtime.append(payload), batch, payload.length, runtime.getTimeMs()));
    unappliedBytes += payload.length;
    commands = CommandBatch.newBuilder();
    estimatedBytes = 0;
  }

  /** Returns the commands of the entry at {@code index}, which saves the leader parsing them. */
  CommandBatch take(long index) {
    Entry entry = unapplied.poll();
    if (entry == null || entry.index() != index) {
      throw new IllegalStateException("This leader did not append entry " + index + " next");
    }
    unappliedBytes -= entry.sizeBytes();
    return entry.commands();
  }

  /** Returns whether the group should start no new transaction. */
  boolean isCongested(long nowMs) {
    return isFull()
        || (unappliedBytes >= CONGESTED_BYTES
            && nowMs - unapplied.element().appendMs() >= CONGESTED_DELAY_MS);
  }

  /** Returns whether the group should refuse even the work of transactions in progress. */
  boolean isFull() {
    return unappliedBytes >= MAX_UNAPPLIED_BYTES;
  }
}
