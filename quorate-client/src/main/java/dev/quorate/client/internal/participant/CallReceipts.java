package dev.quorate.client.internal.participant;

import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.BranchIds;
import dev.quorate.protocol.CallIds;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionHeader;
import dev.quorate.protocol.TransactionIds;
import java.util.HexFormat;
import java.util.List;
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

  private static final String INVALID_RECEIPT_REASON =
      "a participant failed or did not join: its response has no valid Quorate-Receipt";
  private static final int NUMBER_LENGTH = 16;
  private static final int COUNT_INDEX = NUMBER_LENGTH + 1;
  private static final int MAX_COUNT_LENGTH = 6;
  private static final Pattern RESOURCES_SYNTAX =
      Pattern.compile("(?:;[A-Za-z0-9][A-Za-z0-9._-]{0,127}+)++");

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
   * Adds the count of {@code receipt} if it is that of {@code callId}. Its form is {@code
   * CALL-COUNT[:SUM][;RESOURCE]...}. A callee of release 0.3 appends a hyphen and more to the count
   * if it has made calls without a receipt.
   *
   * @return null, or else why the receipt is refused
   */
  public synchronized @Nullable String addReceipt(long callId, @Nullable String receipt) {
    if (receipt == null
        || !hasNumber(receipt, 0)
        || HexFormat.fromHexDigitsToLong(receipt, 0, NUMBER_LENGTH) != callId
        || !receipt.startsWith("-", NUMBER_LENGTH)) {
      return INVALID_RECEIPT_REASON;
    }
    int countEndIndex = skipDigits(receipt, COUNT_INDEX);
    if (countEndIndex == COUNT_INDEX || countEndIndex > COUNT_INDEX + MAX_COUNT_LENGTH) {
      return INVALID_RECEIPT_REASON;
    }
    if (receipt.startsWith("-", countEndIndex)) {
      return "a participant of release 0.3 made a call without a receipt; replace its getHeaderValue() with beginCall()";
    }
    boolean hasSum =
        receipt.startsWith(":", countEndIndex) && hasNumber(receipt, countEndIndex + 1);
    int resourcesIndex = hasSum ? countEndIndex + 1 + NUMBER_LENGTH : countEndIndex;
    if (resourcesIndex < receipt.length()) {
      String resources = receipt.substring(resourcesIndex);
      if (!RESOURCES_SYNTAX.matcher(resources).matches()) {
        return INVALID_RECEIPT_REASON;
      }
      for (String name : resources.substring(1).split(";", -1)) {
        recordPreparedResource(new ResourceName(name));
      }
    }
    calleeBranchCount += Integer.parseInt(receipt, COUNT_INDEX, countEndIndex, /* radix= */ 10);
    if (hasSum) {
      impliedIdSum += HexFormat.fromHexDigitsToLong(receipt, countEndIndex + 1, resourcesIndex);
    }
    return null;
  }

  /** Returns whether 16 hexadecimal digits start at {@code startIndex}. */
  private static boolean hasNumber(String text, int startIndex) {
    int endIndex = startIndex + NUMBER_LENGTH;
    return endIndex <= text.length() && TransactionIds.hasHexDigits(text, startIndex, endIndex);
  }

  /** Returns the first index from {@code startIndex} on that has no decimal digit. */
  private static int skipDigits(String text, int startIndex) {
    int index = startIndex;
    while (index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9') {
      index++;
    }
    return index;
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
