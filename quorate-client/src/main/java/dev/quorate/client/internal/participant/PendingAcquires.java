package dev.quorate.client.internal.participant;

import dev.quorate.client.TransactionContext;
import java.util.concurrent.CompletableFuture;

/**
 * The acquires for which an initiator's branches have not waited. The commit request follows them,
 * because it closes the transaction to new members (R2). Thread-safe.
 */
public final class PendingAcquires {
  private CompletableFuture<?> completion = CompletableFuture.completedFuture(true);
  private boolean isOpen;

  private PendingAcquires(boolean isOpen) {
    this.isOpen = isOpen;
  }

  /** Precedes any other use of the initiator's {@code context}. */
  public static PendingAcquires attachToInitiator(TransactionContext context) {
    return context.getAttachment(PendingAcquires.class, () -> new PendingAcquires(true));
  }

  /** Returns false unless {@code context} is that of an initiator that has not asked for commit. */
  public static boolean tryAddAcquire(TransactionContext context, CompletableFuture<?> acquire) {
    return context
        .getAttachment(PendingAcquires.class, () -> new PendingAcquires(false))
        .tryAddAcquire(acquire);
  }

  private synchronized boolean tryAddAcquire(CompletableFuture<?> acquire) {
    if (isOpen) {
      completion = completion.isDone() ? acquire : CompletableFuture.allOf(completion, acquire);
    }
    return isOpen;
  }

  /** Refuses further acquires, and returns the completion of the others. */
  public synchronized CompletableFuture<?> closeForCommit() {
    isOpen = false;
    return completion;
  }
}
