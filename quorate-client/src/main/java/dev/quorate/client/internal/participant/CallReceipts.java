package dev.quorate.client.internal.participant;

import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.TransactionHeader;
import java.util.HexFormat;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Counts the prepared branches of one context and of its callees. A participant reports the sum to
 * its caller in a receipt, and the initiator to the home group (R13). Thread-safe.
 */
public final class CallReceipts {
  /** The receipt of a call that has failed or has not joined. */
  public static final String FAILURE_RECEIPT = "failed";

  private static final Pattern SYNTAX = Pattern.compile("(\\p{XDigit}{16})-(\\d{1,6})");

  private final long incomingCallId;
  private final boolean isReceipted;
  private volatile boolean isInitiator;
  private int preparedBranchCount;
  private int calleeBranchCount;
  private int openCallCount;
  private boolean hasCalls;

  private CallReceipts(long incomingCallId, boolean isReceipted) {
    this.incomingCallId = incomingCallId;
    this.isReceipted = isReceipted;
  }

  /** Precedes any other use of a {@code context} that was created from {@code header}. */
  public static void attachToContext(TransactionContext context, TransactionHeader header) {
    context.getAttachment(
        CallReceipts.class, () -> new CallReceipts(header.callId(), header.isReceipted()));
  }

  public static CallReceipts forContext(TransactionContext context) {
    return context.getAttachment(CallReceipts.class, () -> new CallReceipts(0, false));
  }

  public void markInitiator() {
    isInitiator = true;
  }

  /** Returns whether the initiator learns of this context's branches through a receipt. */
  public boolean isReceipted() {
    return isReceipted;
  }

  /** Returns whether this context's counts and failures reach the commit request. */
  public boolean reachesInitiator() {
    return isInitiator || isReceipted;
  }

  public synchronized void recordPreparedBranch() {
    preparedBranchCount++;
  }

  public boolean hasPreparedBranches() {
    return countPreparedBranches() > 0;
  }

  /** Includes those of the callees. */
  public synchronized int countPreparedBranches() {
    return preparedBranchCount + calleeBranchCount;
  }

  public synchronized void recordCallStart() {
    hasCalls = true;
    openCallCount++;
  }

  public synchronized void recordCallEnd() {
    openCallCount--;
  }

  public synchronized boolean hasOpenCalls() {
    return openCallCount > 0;
  }

  /** Adds the count of {@code receipt}, or returns false unless it is that of {@code callId}. */
  public synchronized boolean tryAddReceipt(long callId, @Nullable String receipt) {
    Matcher parts = SYNTAX.matcher(receipt == null ? FAILURE_RECEIPT : receipt);
    if (!parts.matches() || HexFormat.fromHexDigitsToLong(parts.group(1)) != callId) {
      return false;
    }
    calleeBranchCount += Integer.parseInt(parts.group(2));
    return true;
  }

  /** Like {@link #tryAddReceipt}, for the request that has redirected the incoming call here. */
  public boolean tryAddRedirectReceipt(@Nullable String receipt) {
    return tryAddReceipt(incomingCallId, receipt);
  }

  /** Returns whether the caller of this context expects a receipt. */
  public boolean isReceiptExpected() {
    return incomingCallId != 0;
  }

  public synchronized String formatReceipt() {
    return hasOpenCalls()
        ? FAILURE_RECEIPT
        : HexFormat.of().toHexDigits(incomingCallId) + '-' + countPreparedBranches();
  }

  /** Returns the sum of the callees' receipts, or nothing if this context has made no call. */
  public synchronized OptionalInt getCalleeBranchCount() {
    return hasCalls ? OptionalInt.of(calleeBranchCount) : OptionalInt.empty();
  }
}
