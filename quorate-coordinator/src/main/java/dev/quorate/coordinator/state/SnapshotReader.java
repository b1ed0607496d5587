package dev.quorate.coordinator.state;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.format.SnapshotHeader;
import dev.quorate.coordinator.format.SnapshotPage;
import dev.quorate.coordinator.format.StoredOutcomeSegment;
import dev.quorate.coordinator.format.StoredResource;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.home.TransactionTable;
import dev.quorate.coordinator.resource.EntryClock;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.ResourceName;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Builds a new {@link GroupState} from what a {@link SnapshotWriter} wrote. */
public final class SnapshotReader {
  private SnapshotReader() {}

  /**
   * Reads the snapshot of the group {@code groupId}.
   *
   * @throws IOException if {@code input} is truncated or malformed, or of a later format version
   */
  public static GroupState read(int groupId, InputStream input) throws IOException {
    try {
      return readPages(groupId, input);
    } catch (RuntimeException e) {
      throw new IOException("Cannot read the snapshot of group " + groupId + ": " + e, e);
    }
  }

  private static GroupState readPages(int groupId, InputStream input) throws IOException {
    SnapshotHeader header = readPage(input).getHeader();
    if (header.getFormatVersion() == 0) {
      throw new IOException("The snapshot of group " + groupId + " has no header");
    }
    TransactionTable table =
        new TransactionTable(
            groupId, header.getTerm(), header.getTimeMs(), header.getNextSequence());
    GroupState state = new GroupState(table);
    state.raiseFormatVersion("snapshot", header.getFormatVersion());
    header.getSkippedSequencesMap().forEach(table::addSkippedSequences);
    table.setLastCommandTimeMs(header.getLastCommandTimeMs());
    header.getUnacknowledgedOutcomesList().forEach(table.getOutcomes()::addUnacknowledgedOutcome);
    header.getConflictResolutionsList().forEach(state::addConflictResolution);
    header.getTermStartsList().forEach(state.getTermHistory()::addTerm);
    state.setIndexJump(header.getRecoveryIndex(), header.getIndexOffset());
    header.getHomeTermsList().forEach(state::raiseHomeTerm);
    header.getResourceLocationsList().forEach(state.getLocations()::putLocation);

    List<Transaction> transactions = new ArrayList<>();
    Map<Resource, List<Participation>> participationsByResource = new LinkedHashMap<>();
    Resource resource = null;
    for (SnapshotPage page = readPage(input); !page.getIsLast(); page = readPage(input)) {
      for (StoredOutcomeSegment segment : page.getOutcomeSegmentsList()) {
        table.getOutcomes().addSegment(SnapshotRecords.decode(segment));
      }
      page.getTransactionsList()
          .forEach(stored -> transactions.add(SnapshotRecords.decode(stored)));
      for (int index = 0; index < page.getBusinessKeyElementsCount(); index++) {
        table.getBusinessKeys().restoreElement(page.getBusinessKeyElements(index));
      }
      if (page.hasResource()) {
        resource = createResource(page.getResource(), state.getClock());
        state.addResource(resource);
      }
      if (resource != null) {
        List<Participation> participations =
            participationsByResource.computeIfAbsent(resource, _ -> new ArrayList<>());
        page.getParticipationsList()
            .forEach(each -> participations.add(SnapshotRecords.decode(each, header.getTimeMs())));
        restoreQueues(resource, page);
      }
    }
    table.restoreTransactions(transactions);
    participationsByResource.forEach(Resource::restoreParticipations);
    return state;
  }

  /** Reverses {@link SnapshotWriter#encodeResource}. */
  static Resource decodeResource(ByteString pages, EntryClock clock) {
    try (InputStream input = pages.newInput()) {
      Resource resource = createResource(readPage(input).getResource(), clock);
      List<Participation> participations = new ArrayList<>();
      for (SnapshotPage page; (page = SnapshotPage.parseDelimitedFrom(input)) != null; ) {
        page.getParticipationsList()
            .forEach(each -> participations.add(SnapshotRecords.decode(each, clock.getTimeMs())));
        restoreQueues(resource, page);
      }
      resource.restoreParticipations(participations);
      return resource;
    } catch (IOException e) {
      throw new UncheckedIOException("The pages of a moved resource are malformed", e);
    }
  }

  private static Resource createResource(StoredResource stored, EntryClock clock) {
    Resource resource =
        new Resource(
            new ResourceName(stored.getName()),
            clock,
            stored.getNextWaiterId(),
            stored.getVerificationPosition(),
            stored.getCleanupPosition(),
            stored.getBarrierCleanupPosition());
    resource.setBinding(stored.getBinding());
    resource.restoreDeclarations(SnapshotRecords.decodeDeclarations(stored));
    if (stored.hasLastLossMs()) {
      resource.setLastLossMs(stored.getLastLossMs());
    }
    return resource;
  }

  private static void restoreQueues(Resource resource, SnapshotPage page) {
    page.getWaitersList().forEach(each -> resource.restore(SnapshotRecords.decode(each)));
    page.getVerificationElementsList().forEach(resource.getVerificationQueue()::add);
    page.getCleanupElementsList().forEach(resource.getCleanupQueue()::add);
    page.getBarrierCleanupElementsList().forEach(resource.getBarrierCleanupQueue()::add);
  }

  private static SnapshotPage readPage(InputStream input) throws IOException {
    SnapshotPage page = SnapshotPage.parseDelimitedFrom(input);
    if (page == null) {
      throw new EOFException("The snapshot ends before its last page");
    }
    return page;
  }
}
