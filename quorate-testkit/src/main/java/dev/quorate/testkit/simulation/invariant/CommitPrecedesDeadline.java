package dev.quorate.testkit.simulation.invariant;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.quorate.coordinator.format.CommandBatch;
import dev.quorate.coordinator.format.Decide;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageBody;
import dev.quorate.raft.storage.LogEntry;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A transaction rolls back if its commit request or one of its local commits follows the timeout,
 * or if no majority has saved that request by then, whichever leaders and clocks it has outlived
 * (R12).
 */
final class CommitPrecedesDeadline implements Invariant {
  /** Covers the drift of the simulated clocks and rounding to milliseconds. */
  private static final int TOLERANCE_MS = 5;

  private static final int COMMAND_ENTRY_TYPE = 0;

  private final Map<Long, Long> deadlinesNanos = new HashMap<>();
  private final Map<Long, Long> lastStepsNanos = new HashMap<>();

  /** By transaction id, the lowest log index at which any leader has sent its commit request. */
  private final Map<Long, Long> requestIndexes = new HashMap<>();

  /** By group id and commit index, the time at which a replica first reached that index. */
  private final Map<Integer, NavigableMap<Long, Long>> commitTimesNanos = new HashMap<>();

  @Override
  public void checkObservation(Observation observation, long nowNanos) {
    switch (observation) {
      case Observation.Began(long transactionId, int timeoutMs) ->
          deadlinesNanos.put(transactionId, nowNanos + MILLISECONDS.toNanos(timeoutMs));
      case Observation.CommitRequested request ->
          lastStepsNanos.put(request.transactionId(), nowNanos);
      case Observation.LocallyCommitted commit ->
          lastStepsNanos.put(commit.transactionId(), nowNanos);
      case Observation.RaftMessageSent(Message message)
          when message.body() instanceof MessageBody.AppendRequest request ->
          recordCommitRequests(request);
      case Observation.EntriesCommitted(int groupId, long index)
          when getCommitTimesNanos(groupId).ceilingKey(index) == null ->
          getCommitTimesNanos(groupId).put(index, nowNanos);
      case Observation.OutcomeShown shown when shown.isCommitted() -> {
        long excessNanos =
            Math.max(
                    lastStepsNanos.getOrDefault(shown.transactionId(), 0L),
                    findSaveTimeNanos(shown.transactionId()))
                - deadlinesNanos.getOrDefault(shown.transactionId(), 0L);
        if (excessNanos > MILLISECONDS.toNanos(TOLERANCE_MS)) {
          throw createViolation(
              "%s was active or unsaved %.1f ms past its timeout", shown, excessNanos / 1e6);
        }
      }
      default -> {}
    }
  }

  private NavigableMap<Long, Long> getCommitTimesNanos(int groupId) {
    return commitTimesNanos.computeIfAbsent(groupId, _ -> new TreeMap<>());
  }

  /** Returns 0 if the commit request was in no append request, as in a group of one replica. */
  private long findSaveTimeNanos(long transactionId) {
    Map.Entry<Long, Long> commit =
        getCommitTimesNanos(TransactionIds.getGroupId(transactionId))
            .ceilingEntry(requestIndexes.getOrDefault(transactionId, Long.MAX_VALUE));
    return commit == null ? 0 : commit.getValue();
  }

  private void recordCommitRequests(MessageBody.AppendRequest request) {
    long index = request.previous().index();
    for (LogEntry entry : request.entries()) {
      index++;
      for (Decide decide : parseCommands(entry).getDecidesList()) {
        if (!decide.hasRollbackCause()) {
          requestIndexes.merge(decide.getTransactionId(), index, Math::min);
        }
      }
    }
  }

  private CommandBatch parseCommands(LogEntry entry) {
    try {
      return entry.type() == COMMAND_ENTRY_TYPE
          ? CommandBatch.parseFrom(entry.payload())
          : CommandBatch.getDefaultInstance();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
