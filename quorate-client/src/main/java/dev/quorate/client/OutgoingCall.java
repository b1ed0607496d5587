package dev.quorate.client;

import dev.quorate.client.internal.participant.CallReceipts;
import dev.quorate.client.internal.participant.PendingWork;
import dev.quorate.protocol.CallIds;
import dev.quorate.protocol.TransactionHeader;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * One call to a participant. The transaction commits only if the call has returned a receipt, and
 * no repetition of its request has written anything else. It is thread-safe.
 */
public final class OutgoingCall implements AutoCloseable {
  /** Release 0.3 returns no receipt for the id 0. */
  private final long callId;

  private final TransactionContext context;
  private final CallReceipts receipts;
  private final @Nullable PendingWork task;
  private boolean isEnded;

  OutgoingCall(TransactionContext context) {
    this.context = context;
    receipts = CallReceipts.forContext(context);
    callId =
        CallIds.createId(ThreadLocalRandom.current().nextLong(), receipts.countKnownBranches());
    task = context.findRunningTask();
    receipts.recordCallStart();
  }

  /**
   * Returns the value of {@link TransactionContext#TRANSACTION_ID_HEADER}. It is a credential that
   * lets its holder join or roll back the transaction, so do not log it.
   */
  public String getHeaderValue() {
    return new TransactionHeader(
            context.getTransactionId(), context.getSignature(), context.getRemainingTime(), callId)
        .formatValue();
  }

  /**
   * Ends the call with the response's {@link TransactionContext#RECEIPT_HEADER}. A {@code receipt}
   * that is null, reports a failure or belongs to another call makes the context rollback-only.
   */
  public synchronized void recordReceipt(@Nullable String receipt) {
    if (!isEnded && task != null && CallReceipts.reportsBranches(receipt)) {
      task.recordWrite();
    }
    recordRefusal(receipt);
  }

  /**
   * Like {@link #recordReceipt}, for a callee that has declined the request, as with a 4xx status.
   * It has kept its writes on purpose, so they commit even if the calling task then throws.
   */
  public synchronized void recordRefusal(@Nullable String receipt) {
    if (!isEnded) {
      endCall(receipts.addReceipt(callId, receipt));
    }
  }

  /**
   * Ends the call. Without a response it is a failure: the callee may never have run, and then
   * nobody else would prevent the commit.
   */
  @Override
  public synchronized void close() {
    if (!isEnded) {
      endCall("a call to a participant got no response");
    }
  }

  private void endCall(@Nullable String failureReason) {
    isEnded = true;
    if (failureReason != null) {
      context.markRollbackOnly(failureReason);
    }
    receipts.recordCallEnd();
  }
}
