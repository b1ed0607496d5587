package dev.quorate.testkit.report;

import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.history.TransactionRecord;
import dev.quorate.testkit.history.TransactionResult;

/**
 * A transaction's record joined with its phase two.
 *
 * @param settleTimeUs when its last branch was settled: 0 if no branch succeeded, and {@link
 *     HistoryClock#NEVER} if one was never settled
 */
record Observation(TransactionRecord transaction, long settleTimeUs) {

  boolean isCommitted() {
    return transaction.result() == TransactionResult.COMMITTED;
  }

  boolean isSettledCommit() {
    return isCommitted() && settleTimeUs != HistoryClock.NEVER;
  }

  boolean hasReply() {
    return transaction.replyTimeUs() != HistoryClock.NEVER;
  }

  /** Returns the time from the scheduled arrival to the reply, without scripted delays. */
  long getLatencyUs() {
    return transaction.replyTimeUs() - transaction.arrivalTimeUs() - transaction.scriptedDelayUs();
  }

  /** Returns when the transaction was decided: at its reply or, without one, at its timeout. */
  long getDecisionTimeUs() {
    long deadlineUs = transaction.beginTimeUs() + transaction.timeoutMs() * 1_000L;
    return transaction.result() == TransactionResult.UNKNOWN
        ? deadlineUs
        : transaction.replyTimeUs();
  }

  /** Returns the end of the interval in which the initiator waited for the transaction. */
  long getActiveEndUs() {
    return hasReply() ? transaction.replyTimeUs() : getDecisionTimeUs();
  }

  /** Returns the end of the interval in which the transaction depended on its databases. */
  long getSettledEndUs() {
    return settleTimeUs == HistoryClock.NEVER
        ? getActiveEndUs()
        : Math.max(getActiveEndUs(), settleTimeUs);
  }
}
