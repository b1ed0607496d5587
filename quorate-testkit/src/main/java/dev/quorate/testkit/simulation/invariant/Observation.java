package dev.quorate.testkit.simulation.invariant;

import dev.quorate.client.Outcome;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.raft.message.Message;
import java.util.List;

/** An event that is visible outside a node: to a service, in a database or on the network. */
public sealed interface Observation {
  /** An injected fault, its end, or a phase of the run. */
  record Note(String text) implements Observation {}

  record Began(long transactionId, int timeoutMs) implements Observation {}

  /** The transaction has begun with {@code key}, or a begin with it was told that it committed. */
  record KeyShown(long transactionId, String key) implements Observation {}

  /** {@code requiredBranchCount} branches must have succeeded if the transaction commits. */
  record CommitRequested(long transactionId, int requiredBranchCount) implements Observation {}

  /** A branch for which the initiator waits has committed locally or was read-only. */
  record RequiredBranchSucceeded(long transactionId) implements Observation {}

  /** A reply, an order or a lock hand-over that is correct only for this outcome. */
  record OutcomeShown(long transactionId, boolean isCommitted, String source)
      implements Observation {
    /** The source of an outcome that a resource's group has shown, and not the home group. */
    public static final String ORDER_SOURCE = "an order";
  }

  record OutcomeQueried(long transactionId, Outcome outcome, long requestNanos)
      implements Observation {}

  record LocallyCommitted(long transactionId, List<Change> changes) implements Observation {}

  /** An instance has received the declarations of {@code version}. */
  record DeclarationsReceived(ResourceName database, long version, String content)
      implements Observation {}

  /** A branch has committed locally with keys that it computed from {@code content}. */
  record DeclarationsUsed(long transactionId, ResourceName database, String content)
      implements Observation {}

  /** The database has failed over to a standby that lacks {@code commit}. */
  record LocalCommitLost(ResourceName database, LocallyCommitted commit) implements Observation {}

  /** A report says that the database lacks a record of the transaction. */
  record LossReported(long transactionId, ResourceName database) implements Observation {}

  /** Phase two has removed the transaction's undo records from the database. */
  record Settled(long transactionId, ResourceName database) implements Observation {}

  /** The transaction's deferred credits on the row have become ordinary writes. */
  record CreditsApplied(long transactionId, Row row) implements Observation {}

  record FoundUnlocked(Row row, long requestNanos) implements Observation {}

  /** A read that saw the unsettled writes of {@code writerIds} was reported as valid. */
  record ReadValidated(long readerId, List<Row> rows, List<Long> writerIds)
      implements Observation {}

  /** The committed value of a row after the run has settled. */
  record FinalValue(Row row, long value) implements Observation {}

  /** No transaction is unsettled, and every row has its initial value again. */
  record RowsReset() implements Observation {}

  /** A node has accepted a client that supports only format version 3. */
  record OutdatedClientConnected(int connectionId) implements Observation {}

  record RequestsArrived(int connectionId, int groupId, RequestBatch requests)
      implements Observation {}

  record RepliesSent(int connectionId, int groupId, ReplyBatch replies) implements Observation {}

  record RaftMessageSent(Message message) implements Observation {}

  /** A replica has learned that a majority has synced the entries up to {@code index}. */
  record EntriesCommitted(int groupId, long index) implements Observation {}

  /** The client of a service instance has read a batch from its socket. */
  record BatchReceived(int hostId, int groupId, long term) implements Observation {}

  /** That client has passed its latest batch to the handler. */
  record BatchStarted(int hostId) implements Observation {}
}
