package dev.quorate.seata;

/** A connected client that initiates transactions and also runs their branches. */
public interface TransactionClient {
  /** Runs the plan of {@code transaction}, and returns whether the reply was a commit. */
  boolean runTransaction(TrackedTransaction transaction);
}
