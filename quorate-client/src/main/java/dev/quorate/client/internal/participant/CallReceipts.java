package dev.quorate.client.internal.participant;

import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.BranchIds;
import dev.quorate.protocol.CallIds;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionHeader;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the prepared branches of one context and of its callees. A participant reports the sum to
 * its caller in a receipt, and the initiator to the home group (R13). The sum of their ids stands
 * in for their votes (M4). Thread-safe.
 */
public final class CallReceipts {
  /** The receipt of a call that has failed or has not joined. */
  public static final String FAILURE_RECEIPT = "failed";

  /** A callee of release 0.3 appends the third group if it has made calls without a receipt. */
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(\\p{XDigit}{16})-(\\d{1,6})((?:-\\p{XDigit}{1,11}+)*+)(?::(\\p{XDigit}{16}))?"
              + "((?:;[A-Za-z0-9][A-Za-z0-9._-]{0,127}+)*+)");

  private final long incomingCallId;
  private volatile boolean isInitiator;
  private int preparedBranchCount;
  private int calleeBranchCount;
  private int openCallCount;
  private long impliedIdSum;
  private boolean isCommitRequested;
  private boolean hasReceipt;

  /** Those of this context and its callees whose writes are invisible until phase two (P6). */
  private List<ResourceName> preparedResources = List.of();

  private CallReceipts(long incomingCallId) {
    this.incomingCallId = incomingCallId;
  }

  /** Precedes any other use of a {@code context} that was created from {@code header}. */
  public static void attachToContext(TransactionContext context, TransactionHeader header) {
    context.getAttachment(CallReceipts.class, () -> new CallReceipts(header.callId()));
  }

  public static CallReceipts forContext(TransactionContext context) {
    return context.getAttachment(CallReceipts.class, () -> new CallReceipts(0));
  }

  /**
   * Returns whether the callee that has sent {@code receipt}, or one of its callees, has written.
   */
  public static boolean reportsBranches(@Nullable String receipt) {
    // The count follows the call's id, and has no leading zero.
    return receipt != null && !receipt.startsWith("0", receipt.indexOf('-') + 1);
  }

  public void markInitiator() {
    isInitiator = true;
  }

  public long createBranchId(long randomBits) {
    return BranchIds.createId(randomBits, /* isReceipted= */ !isInitiator);
  }

  public synchronized void recordPreparedBranch() {
    preparedBranchCount++;
  }

  /**
   * Like {@link #recordPreparedBranch}. Returns whether a receipt or the commit request can still
   * imply the branch's vote.
   */
  public synchronized boolean recordImpliedBranch(long branchId) {
    recordPreparedBranch();
    boolean isImplied = isInitiator ? !isCommitRequested : incomingCallId != 0;
    impliedIdSum += isImplied ? branchId : 0;
    return isImplied;
  }

  /** Returns the sum for the commit request. Later branches of the initiator vote explicitly. */
  public synchronized long closeImpliedIdSum() {
    isCommitRequested = true;
    return impliedIdSum;
  }

  /** Makes the initiator's commit wait for the phase two of {@code name}. */
  public synchronized void recordPreparedResource(ResourceName name) {
    if (!preparedResources.contains(name)) {
      preparedResources = Stream.concat(preparedResources.stream(), Stream.of(name)).toList();
    }
  }

  public synchronized List<ResourceName> listPreparedResources() {
    return preparedResources;
  }

  /** Returns whether the receipt has been created, or the decision requested. */
  public synchronized boolean isClosed() {
    return hasReceipt || isCommitRequested;
  }

  public boolean hasPreparedBranches() {
    return countPreparedBranches() > 0;
  }

  /** Includes those of the callees. */
  public synchronized int countPreparedBranches() {
    return preparedBranchCount + calleeBranchCount;
  }

  /** Returns a lower bound of the prepared branches of the whole transaction. */
  public int countKnownBranches() {
    return CallIds.getPreparedBranchCount(incomingCallId) + countPreparedBranches();
  }

  /** Returns the sum of the callees' receipts. */
  public synchronized int getCalleeBranchCount() {
    return calleeBranchCount;
  }

  public synchronized void recordCallStart() {
    openCallCount++;
  }

  public synchronized void recordCallEnd() {
    openCallCount--;
  }

  public synchronized boolean hasOpenCalls() {
    return openCallCount > 0;
  }

  /**
   * Adds the count of {@code receipt} if it is that of {@code callId}.
   *
   * @return null, or else why the receipt is refused
   */
  public synchronized @Nullable String addReceipt(long callId, @Nullable String receipt) {
    Matcher parts = SYNTAX.matcher(receipt == null ? FAILURE_RECEIPT : receipt);
    if (!parts.matches() || HexFormat.fromHexDigitsToLong(parts.group(1)) != callId) {
      return "a participant failed or did not join: its response has no valid Quorate-Receipt";
    }
    if (!parts.group(3).isEmpty()) {
      return "a participant of release 0.3 made a call without a receipt; replace its getHeaderValue() with beginCall()";
    }
    calleeBranchCount += Integer.parseInt(parts.group(2));
    impliedIdSum += parts.group(4) == null ? 0 : HexFormat.fromHexDigitsToLong(parts.group(4));
    if (parts.start(5) < parts.end(5)) {
      for (String name : parts.group(5).substring(1).split(";", -1)) {
        recordPreparedResource(new ResourceName(name));
      }
    }
    return null;
  }

  public synchronized String formatReceipt() {
    hasReceipt = true;
    if (hasOpenCalls()) {
      return FAILURE_RECEIPT;
    }
    // The sum is 0 at format version 3, at which the caller may be of release 0.3.
    String receipt = HexFormat.of().toHexDigits(incomingCallId) + '-' + countPreparedBranches();
    if (impliedIdSum != 0) {
      receipt += ':' + HexFormat.of().toHexDigits(impliedIdSum);
    }
    return preparedResources.isEmpty()
        ? receipt
        : preparedResources.stream()
            .map(ResourceName::value)
            .collect(Collectors.joining(";", receipt + ';', ""));
  }
}
