package dev.quorate.coordinator.state;

import static dev.quorate.coordinator.resource.LongArraySets.copyElements;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.command.Amount;
import dev.quorate.coordinator.command.WordReader;
import dev.quorate.coordinator.command.WordWriter;
import dev.quorate.coordinator.format.StoredAmount;
import dev.quorate.coordinator.format.StoredMarks;
import dev.quorate.coordinator.format.StoredMember;
import dev.quorate.coordinator.format.StoredOpenState;
import dev.quorate.coordinator.format.StoredOutcomeSegment;
import dev.quorate.coordinator.format.StoredParticipation;
import dev.quorate.coordinator.format.StoredPendingState;
import dev.quorate.coordinator.format.StoredResource;
import dev.quorate.coordinator.format.StoredTransaction;
import dev.quorate.coordinator.format.StoredWaiter;
import dev.quorate.coordinator.home.Member;
import dev.quorate.coordinator.home.OutcomeHistory.Segment;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.resource.HeldAmount;
import dev.quorate.coordinator.resource.LongArraySets;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.coordinator.resource.Waiter;
import dev.quorate.protocol.wire.DeclarationSet;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.UndoOrder;
import dev.quorate.protocol.wire.Vote;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Converts each kind of state object to its stored form and back. */
final class SnapshotRecords {
  private SnapshotRecords() {}

  static StoredOutcomeSegment encode(Segment segment) {
    return StoredOutcomeSegment.newBuilder()
        .setFirstSequence(segment.getFirstSequence())
        .setCount(segment.getCount())
        .setStartMs(segment.getStartMs())
        .setLastDecisionMs(segment.getLastDecisionMs())
        .setRolledBack(encodeBitmap(segment.getRolledBackOffsets()))
        .setUnacknowledged(encodeBitmap(segment.getUnacknowledgedOffsets()))
        .build();
  }

  static StoredTransaction encode(Transaction transaction) {
    StoredTransaction.Builder stored =
        StoredTransaction.newBuilder()
            .setTransactionId(transaction.getId())
            .setInitiatorToken(transaction.getInitiatorToken())
            .setAllowsUnloggedMembers(!transaction.hasAllMembers())
            .setImpliedIdSum(transaction.getImpliedIdSum())
            .setBeginMs(transaction.getBeginMs())
            .setDeadlineMs(transaction.getDeadlineMs())
            .setPhase(StoredTransaction.Phase.valueOf(transaction.getPhase().name()))
            .setRollbackCause(transaction.getRollbackCause().getNumber());
    if (transaction.getReceiptedBranchCount() != Transaction.NO_RECEIPTS) {
      stored.setReceiptedBranchCount(transaction.getReceiptedBranchCount());
    }
    if (transaction.listReceiptedExecutionKeys() instanceof List<Long> executionKeys) {
      stored.setListsExecutions(true).addAllReceiptedExecutionKeys(executionKeys);
    }
    for (Member member : transaction.listMembers()) {
      stored.addMembers(
          StoredMember.newBuilder()
              .setGroupId(member.groupId())
              .setResourceId(member.resourceId())
              .setBranchId(member.branchId())
              .setVote(member.vote().getNumber()));
    }
    return stored.build();
  }

  static StoredParticipation encode(Participation participation) {
    StoredParticipation.Builder stored =
        StoredParticipation.newBuilder()
            .setTransactionId(participation.transactionId())
            .addAllWriteKeys(LongArrayList.wrap(participation.writeKeys()))
            .addAllReservationKeys(LongArrayList.wrap(participation.reservationKeys()))
            .setMarks(
                StoredMarks.newBuilder().addAllHashes(LongArrayList.wrap(participation.marks())))
            .addAllEndedBranchIds(LongArrayList.wrap(participation.endedBranchIds()));
    for (HeldAmount held : participation.amounts()) {
      Amount amount = held.amount();
      StoredAmount.Builder record = StoredAmount.newBuilder();
      if (amount.hasRange()) {
        record.setMinValue(amount.minValue()).setMaxValue(amount.maxValue());
      }
      stored.addAmounts(
          record
              .setId(amount.id())
              .setKey(amount.key())
              .setDebit(amount.debit())
              .setCredit(amount.credit())
              .setSequence(held.sequence()));
    }
    switch (participation) {
      case Participation.Open open ->
          stored.setOpen(
              StoredOpenState.newBuilder()
                  .setFirstBranchId(open.firstBranchId())
                  .addAllGrantedBranchIds(LongArrayList.wrap(open.grantedBranchIds())));
      case Participation.Pending pending -> {
        StoredPendingState.Builder state =
            StoredPendingState.newBuilder()
                .setIsCommitted(pending.isCommitted())
                .setPreparedBranchCount(pending.preparedBranchCount())
                .addAllUnvotedBranchIds(LongArrayList.wrap(pending.unvotedBranchIds()))
                .addAllPreparedBranchIds(LongArrayList.wrap(pending.preparedBranchIds()))
                .setConflictFingerprint(pending.conflictFingerprint())
                .setMode(pending.mode().getNumber());
        stored.setPending(
            pending.conflict() == null ? state : state.setConflict(pending.conflict()));
      }
    }
    return stored.build();
  }

  static StoredWaiter encode(Waiter waiter) {
    WordWriter request = new WordWriter();
    waiter.request().writeTo(request);
    return StoredWaiter.newBuilder()
        .setWaiterId(waiter.id())
        .setRequest(request.takeWords())
        .build();
  }

  static Segment decode(StoredOutcomeSegment stored) throws IOException {
    return new Segment(
        stored.getFirstSequence(),
        stored.getCount(),
        stored.getStartMs(),
        stored.getLastDecisionMs(),
        decodeBitmap(stored.getRolledBack()),
        stored.getUnacknowledged().isEmpty()
            ? new RoaringBitmap()
            : decodeBitmap(stored.getUnacknowledged()));
  }

  static Transaction decode(StoredTransaction stored) {
    return new Transaction(
        stored.getTransactionId(),
        stored.getInitiatorToken(),
        stored.getBeginMs(),
        stored.getDeadlineMs(),
        Transaction.Phase.valueOf(stored.getPhase().name()),
        requireNonNull(RollbackCause.forNumber(stored.getRollbackCause())),
        stored.getMembersList().stream().map(SnapshotRecords::decode).toList(),
        !stored.getAllowsUnloggedMembers(),
        stored.hasReceiptedBranchCount()
            ? stored.getReceiptedBranchCount()
            : Transaction.NO_RECEIPTS,
        stored.getImpliedIdSum(),
        stored.getListsExecutions() ? stored.getReceiptedExecutionKeysList() : null);
  }

  static Participation decode(StoredParticipation stored, long snapshotTimeMs) {
    long[] writeKeys = copyElements(stored.getWriteKeysCount(), stored::getWriteKeys);
    long[] reservationKeys =
        copyElements(stored.getReservationKeysCount(), stored::getReservationKeys);
    long[] endedBranchIds =
        copyElements(stored.getEndedBranchIdsCount(), stored::getEndedBranchIds);
    if (stored.hasOpen()) {
      StoredOpenState open = stored.getOpen();
      return new Participation.Open(
          stored.getTransactionId(),
          snapshotTimeMs,
          writeKeys,
          reservationKeys,
          decodeMarks(stored),
          decodeAmounts(stored),
          endedBranchIds,
          /* lastGrant= */ null,
          open.getFirstBranchId(),
          copyElements(open.getGrantedBranchIdsCount(), open::getGrantedBranchIds));
    }
    StoredPendingState pending = stored.getPending();
    return new Participation.Pending(
        stored.getTransactionId(),
        snapshotTimeMs,
        writeKeys,
        reservationKeys,
        decodeMarks(stored),
        decodeAmounts(stored),
        endedBranchIds,
        /* lastGrant= */ null,
        pending.getIsCommitted(),
        pending.getPreparedBranchCount(),
        copyElements(pending.getPreparedBranchIdsCount(), pending::getPreparedBranchIds),
        copyElements(pending.getUnvotedBranchIdsCount(), pending::getUnvotedBranchIds),
        requireNonNull(UndoOrder.Mode.forNumber(pending.getMode())),
        pending.hasConflict() ? pending.getConflict() : null,
        pending.getConflictFingerprint());
  }

  static DeclarationSet decodeDeclarations(StoredResource stored) {
    return DeclarationSet.newBuilder()
        .setVersion(stored.getDeclarationsVersion())
        .setPreviousVersion(stored.getPreviousDeclarationsVersion())
        .setContent(stored.getDeclarations())
        .build();
  }

  static Waiter decode(StoredWaiter stored) {
    return new Waiter(stored.getWaiterId(), Acquire.readFrom(new WordReader(stored.getRequest())));
  }

  private static ByteString encodeBitmap(RoaringBitmap bitmap) {
    ByteBuffer buffer = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
    bitmap.serialize(buffer);
    return ByteString.copyFrom(buffer.array());
  }

  private static RoaringBitmap decodeBitmap(ByteString stored) throws IOException {
    RoaringBitmap bitmap = new RoaringBitmap();
    bitmap.deserialize(stored.asReadOnlyByteBuffer());
    return bitmap;
  }

  private static HeldAmount[] decodeAmounts(StoredParticipation stored) {
    return stored.getAmountsCount() == 0
        ? HeldAmount.NONE
        : stored.getAmountsList().stream()
            .map(
                each ->
                    new HeldAmount(
                        stored.getTransactionId(),
                        each.getSequence(),
                        new Amount(
                            each.getId(),
                            each.getKey(),
                            each.getDebit(),
                            each.getCredit(),
                            each.hasMinValue() ? each.getMinValue() : Long.MIN_VALUE,
                            each.hasMaxValue() ? each.getMaxValue() : Long.MAX_VALUE)))
            .toArray(HeldAmount[]::new);
  }

  private static long[] decodeMarks(StoredParticipation stored) {
    if (!stored.hasMarks()) {
      boolean hasGrant = !stored.hasOpen() || stored.getOpen().getGrantedBranchIdsCount() > 0;
      return hasGrant ? Acquire.UNDECLARED_MARKS : LongArraySets.EMPTY;
    }
    return copyElements(stored.getMarks().getHashesCount(), stored.getMarks()::getHashes);
  }

  private static Member decode(StoredMember stored) {
    return new Member(
        stored.getGroupId(),
        stored.getResourceId(),
        stored.getBranchId(),
        requireNonNull(Vote.forNumber(stored.getVote())));
  }
}
