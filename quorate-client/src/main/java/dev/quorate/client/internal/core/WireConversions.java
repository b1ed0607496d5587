package dev.quorate.client.internal.core;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionRolledBackException.Reason;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.LogPosition;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.PreparedBranches;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.UndoConflict;
import dev.quorate.protocol.wire.UndoOrder;
import dev.quorate.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/** Maps between wire messages and the public API, which exposes no Protocol Buffers type. */
final class WireConversions {
  /** Keeps a report far below the frame limit. Further conflicts are delivered again. */
  private static final int MAX_CONFLICT_COUNT = 256;

  /** Likewise, for records that no order names. Further barriers are deleted by their age. */
  private static final int MAX_APPLIED_BRANCH_COUNT = 65_536;

  private WireConversions() {}

  static QuorateException convertRefusal(String operation, Reply reply) {
    ErrorCode code =
        switch (reply.getStatus()) {
          case TRANSACTION_CLOSED, COMMITTED, ROLLED_BACK, EXPIRED -> ErrorCode.TRANSACTION_CLOSED;
          case LOCK_QUEUE_FULL -> ErrorCode.LOCK_QUEUE_FULL;
          case LOCK_WAIT_TIMEOUT, LOCK_CONFLICT -> ErrorCode.LOCK_WAIT_TIMEOUT;
          case DEADLOCK_VICTIM -> ErrorCode.DEADLOCK_VICTIM;
          case WRONG_DATABASE -> ErrorCode.WRONG_DATABASE;
          case BACKLOG_FULL -> ErrorCode.BACKLOG_FULL;
          case OVERLOADED -> ErrorCode.OVERLOADED;
          case LIMIT_EXCEEDED -> ErrorCode.LIMIT_EXCEEDED;
          case PERMISSION_DENIED -> ErrorCode.PERMISSION_DENIED;
          default -> ErrorCode.INVALID_REQUEST;
        };
    String detail = reply.getDetail().isEmpty() ? "" : ": " + reply.getDetail();
    return new RefusalException(code, operation + " failed with " + reply.getStatus() + detail);
  }

  static Reason convertRollbackCause(RollbackCause cause) {
    return switch (cause) {
      case REQUESTED -> Reason.REQUESTED;
      case TIMED_OUT -> Reason.TIMED_OUT;
      case BRANCH_FAILED -> Reason.BRANCH_FAILED;
      case VOTE_MISSING -> Reason.VOTE_MISSING;
      case OPERATOR -> Reason.OPERATOR;
      case RECEIPT_MISMATCH -> Reason.RECEIPT_MISMATCH;
      default -> Reason.UNKNOWN;
    };
  }

  static Vote convertVote(BranchVote vote) {
    return switch (vote) {
      case PREPARED -> Vote.PREPARED;
      case PREPARED_DEFERRED -> Vote.PREPARED_DEFERRED;
      case READ_ONLY -> Vote.READ_ONLY;
      case FAILED -> Vote.FAILED;
    };
  }

  static PhaseTwoBatch convertOrders(OrderBatch orders) {
    List<PhaseTwoBatch.Confirm> confirms = new ArrayList<>();
    for (int index = 0; index < orders.getConfirmTransactionIdsCount(); index++) {
      confirms.add(convertConfirm(orders, index));
    }
    List<Long> cleanupIds = new ArrayList<>(orders.getCleanupTransactionIdsList());
    for (Long id : orders.getKeptConfirmTransactionIdsList()) {
      cleanupIds.remove(id);
      confirms.add(new PhaseTwoBatch.Confirm(id, 0, List.of(), /* skipsConflicts= */ true));
    }
    return new PhaseTwoBatch(
        orders.getTerm(),
        cleanupIds,
        confirms,
        orders.getUndosCount() == 0
            ? List.of()
            : orders.getUndosList().stream().map(WireConversions::convertUndo).toList(),
        orders.getEndedBranchesCount() == 0
            ? List.of()
            : orders.getEndedBranchesList().stream()
                .map(
                    end -> new PhaseTwoBatch.EndedBranch(end.getTransactionId(), end.getBranchId()))
                .toList(),
        IntStream.range(0, orders.getVerificationTransactionIdsCount())
            .mapToObj(
                index ->
                    new PhaseTwoBatch.Verification(
                        orders.getVerificationTransactionIds(index),
                        orders.getVerificationRecordCounts(index)))
            .toList(),
        new PhaseTwoBatch.Binding(
            orders.getServerId(),
            orders.getMinCheckpoint(),
            orders.getNewCheckpoint(),
            orders.getFinalCheckpoint(),
            HexFormat.of().formatHex(orders.getPosition().toByteArray())));
  }

  /** A malformed {@code signedPosition} proves nothing, so it yields an unsigned position. */
  static LogPosition parsePosition(String signedPosition) {
    try {
      return LogPosition.parseFrom(HexFormat.of().parseHex(signedPosition));
    } catch (InvalidProtocolBufferException | IllegalArgumentException malformed) {
      return LogPosition.getDefaultInstance();
    }
  }

  static OrderReport.Builder convertReport(PhaseTwoReport report) {
    OrderReport.Builder builder = OrderReport.newBuilder();
    if (report instanceof PhaseTwoReport.Applied applied) {
      builder
          .setLateSuccessCount(applied.lateSuccessCount())
          .addAllBlockedTransactionIds(applied.blockedTransactionIds())
          .addAllMissingRecordTransactionIds(applied.missingRecordTransactionIds());
      int branchCount = Math.min(applied.appliedBranches().size(), MAX_APPLIED_BRANCH_COUNT);
      for (PhaseTwoBatch.EndedBranch branch : applied.appliedBranches().subList(0, branchCount)) {
        builder
            .addAppliedBranchesBuilder()
            .setTransactionId(branch.transactionId())
            .setBranchId(branch.branchId());
      }
      applied.conflicts().forEach(conflict -> addConflict(builder, conflict));
    } else if (report instanceof PhaseTwoReport.Fenced fenced) {
      builder
          .setFencingTerm(fenced.storedTerm())
          .setFailure("The resource has stored the higher term " + fenced.storedTerm());
    } else {
      // An empty failure would read as success.
      PhaseTwoReport.Failed failed = (PhaseTwoReport.Failed) report;
      String description = failed.description();

      builder.setFailure(
          description == null || description.isEmpty()
              ? "The handler failed"
              : truncateDescription(description));
    }
    return builder;
  }

  private static void addConflict(OrderReport.Builder report, PhaseTwoReport.Conflict conflict) {
    if (report.getConflictsCount() < MAX_CONFLICT_COUNT) {
      report.addConflicts(
          UndoConflict.newBuilder()
              .setTransactionId(conflict.transactionId())
              .setFingerprint(conflict.fingerprint())
              .setDescription(truncateDescription(conflict.description())));
    } else {
      report.addBlockedTransactionIds(conflict.transactionId());
    }
  }

  private static PhaseTwoBatch.Confirm convertConfirm(OrderBatch orders, int index) {
    PreparedBranches branches = orders.getConfirmBranches(index);
    return new PhaseTwoBatch.Confirm(
        orders.getConfirmTransactionIds(index),
        branches.getBranchCount(),
        branches.getBranchIdsList());
  }

  private static PhaseTwoBatch.Undo convertUndo(UndoOrder undo) {
    PhaseTwoBatch.UndoMode mode =
        switch (undo.getMode()) {
          case RESTORE -> PhaseTwoBatch.UndoMode.RESTORE;
          case KEEP -> PhaseTwoBatch.UndoMode.KEEP;
          default -> PhaseTwoBatch.UndoMode.VERIFY;
        };
    return new PhaseTwoBatch.Undo(
        undo.getTransactionId(),
        undo.getUnvotedBranchIdsList(),
        undo.getPreparedBranchCount(),
        mode,
        undo.getPreparedBranchIdsList(),
        undo.getConflictFingerprint());
  }

  private static String truncateDescription(String description) {
    return description.substring(0, Math.min(description.length(), Limits.MAX_DESCRIPTION_LENGTH));
  }
}
