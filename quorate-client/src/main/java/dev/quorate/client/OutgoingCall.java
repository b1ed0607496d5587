package dev.quorate.client;

import dev.quorate.client.internal.participant.CallReceipts;
import org.jspecify.annotations.Nullable;

/**
 * One call to a participant. The transaction commits only if the call has returned a receipt, and
 * no repetition of its request has written anything else. It is thread-safe.
 */
public final class OutgoingCall implements AutoCloseable {
  private final long callId;
  private final TransactionContext context;
  private final CallReceipts receipts;
  private boolean isEnded;

  OutgoingCall(TransactionContext context) {
    this.context = context;
    receipts = CallReceipts.forContext(context);
    callId = receipts.createCallId();
    receipts.recordCallStart();
  }

  /** Returns the credential to send as {@link TransactionContext#TRANSACTION_ID_HEADER}. */
  public String getHeaderValue() {
    return context.formatHeader(callId, receipts.reachesInitiator());
  }

  /**
   * Ends the call with the response's {@link TransactionContext#RECEIPT_HEADER}. A {@code receipt}
   * that is null, reports a failure or belongs to another call makes the context rollback-only.
   */
  public void recordReceipt(@Nullable String receipt) {
    endCall(
        receipt, "a participant failed or did not join: its response has no valid Quorate-Receipt");
  }

  /**
   * Ends the call. Without a response it is a failure: the callee may never have run, and then
   * nobody else would prevent the commit.
   */
  @Override
  public void close() {
    endCall(null, "a call to a participant got no response");
  }

  private synchronized void endCall(@Nullable String receipt, String failureReason) {
    if (!isEnded) {
      isEnded = true;
      if (!receipts.tryAddReceipt(callId, receipt)) {
        context.markRollbackOnly(failureReason);
      }
      receipts.recordCallEnd();
    }
  }
}
