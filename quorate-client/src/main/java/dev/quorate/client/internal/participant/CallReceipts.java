package dev.quorate.client.internal.participant;

import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.BranchIds;
import dev.quorate.protocol.TransactionHeader;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the prepared branches of one context and of its callees. A participant reports the sum to
 * its caller in a receipt, and the initiator to the home group (R13). Thread-safe.
 */
public final class CallReceipts {
  /** The receipt of a call that has failed or has not joined. */
  public static final String FAILURE_RECEIPT = "failed";

  private static final int ODD_MULTIPLIER = 0x9E3779B9;

  private static final Pattern SYNTAX =
      Pattern.compile("(\\p{XDigit}{16})-(\\d{1,6})((?:-\\p{XDigit}{1,11}+)*+)");

  private final long incomingCallId;
  private final boolean isReceipted;
  private final List<Long> callerExecutionIds;
  private final long executionBits = ThreadLocalRandom.current().nextLong();

  /** The executions of this context and its callees that have made a call without a receipt. */
  private final Set<Long> executionKeys = new TreeSet<>();

  /** The same in every execution of the incoming call. */
  private int callTag;

  private volatile boolean isInitiator;
  private int preparedBranchCount;
  private int calleeBranchCount;
  private int openCallCount;
  private int callCount;
  private int branchCount;
  private @Nullable CompletableFuture<Void> markerEnlistment;

  private CallReceipts(long incomingCallId, boolean isReceipted, List<Long> callerExecutionIds) {
    this.callerExecutionIds = callerExecutionIds;
    this.incomingCallId = incomingCallId;
    this.isReceipted = isReceipted;
    callTag =
        incomingCallId == 0
            ? ThreadLocalRandom.current().nextInt()
            : (int) (incomingCallId >>> Integer.SIZE);
  }

  /** Precedes any other use of a {@code context} that was created from {@code header}. */
  public static void attachToContext(TransactionContext context, TransactionHeader header) {
    context.getAttachment(
        CallReceipts.class,
        () -> new CallReceipts(header.callId(), header.isReceipted(), header.callerExecutionIds()));
  }

  public static CallReceipts forContext(TransactionContext context) {
    return context.getAttachment(CallReceipts.class, () -> new CallReceipts(0, false, List.of()));
  }

  public void markInitiator() {
    isInitiator = true;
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

  /**
   * Returns the id of the next outgoing call, which is never 0. Its tag repeats if the incoming
   * call is repeated, so that the branches of the callees reveal that too.
   */
  public synchronized long createCallId() {
    return (long) deriveTag(++callCount) << Integer.SIZE
        | ThreadLocalRandom.current().nextLong(1, 1L << Integer.SIZE);
  }

  public synchronized long createBranchId(long randomBits) {
    if (isReceipted || incomingCallId == 0) {
      return BranchIds.createId(randomBits, isReceipted);
    }
    return createTaggedId(branchCount++);
  }

  /**
   * Records an outgoing call whose receipt does not reach the initiator, and returns its {@link
   * TransactionHeader#callerExecutionIds}.
   */
  public synchronized List<Long> recordUnreceiptedCall() {
    if (isReceipted) {
      executionKeys.add(BranchIds.getExecutionKey(createTaggedId(0)));
    }
    return incomingCallId == 0
        ? List.of()
        : Stream.concat(callerExecutionIds.stream(), Stream.of(createTaggedId(0))).toList();
  }

  /** Passes the id of each caller's marker to {@code enlistment}, once for this context. */
  public synchronized CompletableFuture<Void> enlistMarkers(
      LongFunction<CompletableFuture<?>> enlistment) {
    if (markerEnlistment == null) {
      markerEnlistment =
          CompletableFuture.allOf(
              callerExecutionIds.stream()
                  .map(
                      executionId ->
                          enlistment.apply(
                              BranchIds.createMarkerId(executionId, createTaggedId(0))))
                  .toArray(CompletableFuture<?>[]::new));
    }
    return markerEnlistment;
  }

  public boolean needsMarkers() {
    return !callerExecutionIds.isEmpty();
  }

  private long createTaggedId(int branchIndex) {
    return BranchIds.createTaggedId(
        deriveTag(-(branchIndex / BranchIds.BRANCH_COUNT_PER_CALL_TAG)),
        isReceipted,
        executionBits,
        branchIndex % BranchIds.BRANCH_COUNT_PER_CALL_TAG);
  }

  /** Is injective in {@code index}. Calls have positive indexes, and branches the others. */
  private int deriveTag(int index) {
    return Integer.reverse(callTag * ODD_MULTIPLIER) * ODD_MULTIPLIER + index;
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

  /** Adds the count of {@code receipt}, or returns false unless it is that of {@code callId}. */
  public synchronized boolean tryAddReceipt(long callId, @Nullable String receipt) {
    Matcher parts = SYNTAX.matcher(receipt == null ? FAILURE_RECEIPT : receipt);
    if (!parts.matches() || HexFormat.fromHexDigitsToLong(parts.group(1)) != callId) {
      return false;
    }
    calleeBranchCount += Integer.parseInt(parts.group(2));
    Stream.of(parts.group(3).split("-", -1))
        .skip(1)
        .map(HexFormat::fromHexDigitsToLong)
        .forEach(executionKeys::add);
    return true;
  }

  /** Like {@link #tryAddReceipt}, for the request that has redirected the incoming call here. */
  public synchronized boolean tryAddRedirectReceipt(@Nullable String receipt) {
    boolean isRedirected = tryAddReceipt(incomingCallId, receipt);
    if (isRedirected) {
      // This request continues the call, and does not repeat it.
      callTag = deriveTag(Integer.MIN_VALUE + calleeBranchCount);
    }
    return isRedirected;
  }

  /** Returns whether the caller of this context expects a receipt. */
  public boolean isReceiptExpected() {
    return incomingCallId != 0;
  }

  public synchronized String formatReceipt() {
    return hasOpenCalls()
        ? FAILURE_RECEIPT
        : HexFormat.of().toHexDigits(incomingCallId)
            + '-'
            + countPreparedBranches()
            + executionKeys.stream()
                .map(key -> '-' + Long.toHexString(key))
                .collect(Collectors.joining());
  }

  public synchronized List<Long> listExecutionKeys() {
    return List.copyOf(executionKeys);
  }

  /** Returns the sum of the callees' receipts, or nothing if this context has made no call. */
  public synchronized OptionalInt getCalleeBranchCount() {
    return callCount > 0 ? OptionalInt.of(calleeBranchCount) : OptionalInt.empty();
  }
}
