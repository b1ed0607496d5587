package dev.quorate.coordinator.state;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.collection.LongQueue;
import dev.quorate.coordinator.format.SnapshotHeader;
import dev.quorate.coordinator.format.SnapshotPage;
import dev.quorate.coordinator.format.StoredResource;
import dev.quorate.coordinator.home.OutcomeHistory.Segment;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.home.TransactionTable;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.coordinator.resource.Waiter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/**
 * A point-in-time view of a {@link GroupState} that any thread can write out. Capturing it copies
 * only a few arrays, and references to objects that no longer change, so it neither stalls the
 * event loop nor doubles the heap.
 */
public final class SnapshotWriter {
  private static final int RECORDS_PER_PAGE = 512;

  private final SnapshotHeader header;
  private final List<Segment> outcomeSegments;
  private final List<Transaction> transactions;
  private final LongQueue businessKeyElements;
  private final List<ResourceView> resources;

  private record ResourceView(
      StoredResource stored,
      Supplier<List<Object[]>> participations,
      List<Waiter> waiters,
      LongQueue verificationQueue,
      LongQueue cleanupQueue,
      LongQueue barrierCleanupQueue) {}

  /** Captures {@code state}, on the thread that owns it. */
  public SnapshotWriter(GroupState state) {
    TransactionTable table = state.getTransactions();
    header =
        SnapshotHeader.newBuilder()
            .setFormatVersion(state.getFormatVersion())
            .setTerm(table.getTerm())
            .setTimeMs(table.getTimeMs())
            .addAllUnacknowledgedOutcomes(table.getOutcomes().copyUnacknowledgedOutcomes())
            .setNextSequence(table.getNextSequence())
            .putAllSkippedSequences(table.getSkippedSequences())
            .setLastCommandTimeMs(table.getLastCommandTimeMs())
            .addAllConflictResolutions(state.copyConflictResolutions())
            .addAllTermStarts(state.getTermHistory().copyTerms())
            .setRecoveryIndex(state.getRecoveryIndex())
            .setIndexOffset(state.getIndexOffset())
            .addAllHomeTerms(state.copyHomeTerms())
            .addAllResourceLocations(state.getLocations().copyLocations())
            .build();
    outcomeSegments = table.getOutcomes().copySegments();
    transactions = table.captureTransactions();
    businessKeyElements = table.getBusinessKeys().copyElements();
    resources = state.getResources().stream().map(SnapshotWriter::captureResource).toList();
  }

  public void writeTo(OutputStream output) throws IOException {
    SnapshotPage.newBuilder().setHeader(header).build().writeDelimitedTo(output);
    writePages(
        output,
        outcomeSegments.size(),
        (page, index) ->
            page.addOutcomeSegments(SnapshotRecords.encode(outcomeSegments.get(index))));
    writePages(
        output,
        transactions.size(),
        (page, index) -> page.addTransactions(SnapshotRecords.encode(transactions.get(index))));
    writeQueue(output, businessKeyElements, SnapshotPage.Builder::addBusinessKeyElements);
    for (ResourceView resource : resources) {
      writeResource(output, resource);
    }
    SnapshotPage.newBuilder().setIsLast(true).build().writeDelimitedTo(output);
  }

  /** Returns the pages of one resource. */
  static ByteString encodeResource(Resource resource) {
    ByteString.Output output = ByteString.newOutput();
    try {
      writeResource(output, captureResource(resource));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteString();
  }

  private static ResourceView captureResource(Resource resource) {
    StoredResource.Builder stored = StoredResource.newBuilder();
    if (resource.getLastLossMs() instanceof Long lossMs) {
      stored.setLastLossMs(lossMs);
    }
    return new ResourceView(
        stored
            .setName(resource.getName().value())
            .setBinding(resource.getBinding())
            .setDeclarationsVersion(resource.getDeclarations().getVersion())
            .setPreviousDeclarationsVersion(resource.getDeclarations().getPreviousVersion())
            .setDeclarations(resource.getDeclarations().getContent())
            .setNextWaiterId(resource.getNextWaiterId())
            .setVerificationPosition(resource.getVerificationQueue().getStartPosition())
            .setCleanupPosition(resource.getCleanupQueue().getStartPosition())
            .setBarrierCleanupPosition(resource.getBarrierCleanupQueue().getStartPosition())
            .build(),
        resource.captureParticipations(),
        resource.getLocks().getQueues().copyWaiters(),
        resource.getVerificationQueue().copy(),
        resource.getCleanupQueue().copy(),
        resource.getBarrierCleanupQueue().copy());
  }

  private static void writeResource(OutputStream output, ResourceView resource) throws IOException {
    SnapshotPage.newBuilder().setResource(resource.stored()).build().writeDelimitedTo(output);
    for (Object[] participations : resource.participations().get()) {
      writePages(
          output,
          participations.length,
          (page, index) ->
              page.addParticipations(
                  SnapshotRecords.encode((Participation) participations[index])));
    }
    writePages(
        output,
        resource.waiters().size(),
        (page, index) -> page.addWaiters(SnapshotRecords.encode(resource.waiters().get(index))));
    writeQueue(output, resource.verificationQueue(), SnapshotPage.Builder::addVerificationElements);
    writeQueue(output, resource.cleanupQueue(), SnapshotPage.Builder::addCleanupElements);
    writeQueue(
        output, resource.barrierCleanupQueue(), SnapshotPage.Builder::addBarrierCleanupElements);
  }

  private static void writeQueue(
      OutputStream output, LongQueue queue, ObjLongConsumer<SnapshotPage.Builder> addElement)
      throws IOException {
    writePages(
        output,
        Math.toIntExact(queue.getSize()),
        (page, index) -> addElement.accept(page, queue.get(queue.getStartPosition() + index)));
  }

  private static void writePages(
      OutputStream output, int recordCount, ObjIntConsumer<SnapshotPage.Builder> addRecord)
      throws IOException {
    for (int start = 0; start < recordCount; start += RECORDS_PER_PAGE) {
      SnapshotPage.Builder page = SnapshotPage.newBuilder();
      for (int index = start; index < Math.min(recordCount, start + RECORDS_PER_PAGE); index++) {
        addRecord.accept(page, index);
      }
      page.build().writeDelimitedTo(output);
    }
  }
}
