package dev.quorate.client.tcc;

import org.jspecify.annotations.Nullable;

/**
 * The stored state of one branch. Times are those of {@link TccStore#readTimeMs}; they schedule
 * callbacks and never determine an outcome.
 *
 * @param sequenceNumber orders the branches of one transaction
 * @param request JSON on one line. From format version 4 on, a second line may have the branch's
 *     {@code traceparent}
 * @param result JSON; null until the try has returned
 */
public record BranchRecord(
    long transactionId,
    long branchId,
    long version,
    int sequenceNumber,
    String actionName,
    String request,
    TryState tryState,
    @Nullable String result,
    Progress progress) {

  /** What is known about the try. The names are part of the stored format. */
  public enum TryState {
    /** The rollback came first and keeps the try from starting (R3), or the order was applied. */
    BARRIER,
    /** It has not returned; its instance may be paused or dead. */
    RUNNING,
    /** It threw, so its request may have taken effect or may still be in transit. */
    FAILED,
    /** It returned, or the action has no try. */
    SUCCEEDED,
    /** It succeeded, and an operator has committed it because no order will come. */
    COMMITTED
  }

  /**
   * The state of phase two.
   *
   * @param isClaimed true once a confirm or a cancel may have started
   * @param leaseExpiryMs 0 unless a callback may be running; until then the record is not due. A
   *     negative value is the negated time for which other instances have seen the lease
   * @param cancelCount the cancels that have succeeded since the try state last changed
   * @param repeatTimeMs when to run a callback without an order, or {@link #NEVER}
   */
  public record Progress(
      boolean isClaimed, long leaseExpiryMs, int cancelCount, long repeatTimeMs) {
    public static final long NEVER = Long.MAX_VALUE;

    static final Progress INITIAL = new Progress(false, 0, 0, NEVER);

    long getMeasuredLeaseMs() {
      return Math.max(0, -leaseExpiryMs);
    }
  }

  /** Its version is negative, so that no update of a deleted record can match it. */
  static BranchRecord createBarrier(long transactionId, long branchId) {
    return new BranchRecord(
        transactionId, branchId, -1, 0, "", "", TryState.BARRIER, null, Progress.INITIAL);
  }

  String getRequestJson() {
    return request.split("\n", 2)[0];
  }

  @Nullable String findTraceParent() {
    int offset = request.indexOf('\n');
    return offset < 0 ? null : request.substring(offset + 1);
  }

  BranchRecord toBarrier() {
    return createNextVersion(TryState.BARRIER, null, Progress.INITIAL);
  }

  boolean isBarrier() {
    return tryState == TryState.BARRIER;
  }

  /** A cancel that was claimed earlier may have overtaken the try, so another is due at once. */
  BranchRecord withEndedTry(TryState endState, @Nullable String tryResult) {
    return createNextVersion(
        endState,
        tryResult,
        progress.isClaimed ? new Progress(true, progress.leaseExpiryMs, 0, 0) : progress);
  }

  BranchRecord withLease(long leaseExpiryMs) {
    return createNextVersion(
        tryState,
        result,
        new Progress(true, leaseExpiryMs, progress.cancelCount, progress.repeatTimeMs));
  }

  /** Also ends the lease. */
  BranchRecord withRepeatTime(long repeatTimeMs) {
    return createNextVersion(
        tryState, result, new Progress(true, 0, progress.cancelCount, repeatTimeMs));
  }

  BranchRecord withCompletedCancel(long repeatTimeMs) {
    return createNextVersion(
        tryState, result, new Progress(true, 0, progress.cancelCount + 1, repeatTimeMs));
  }

  private BranchRecord createNextVersion(
      TryState nextTryState, @Nullable String nextResult, Progress nextProgress) {
    return new BranchRecord(
        transactionId,
        branchId,
        version + 1,
        sequenceNumber,
        actionName,
        request,
        nextTryState,
        nextResult,
        nextProgress);
  }
}
