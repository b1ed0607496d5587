package dev.quorate.spring.internal.context;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.Outcome;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.HeaderVerification;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The final outcome of a transaction that the starter has begun or joined. The initiator reports
 * it. Without a timely report the home group is polled, but only after {@link #fetchOutcome} has
 * been called.
 */
public final class TransactionOutcome {
  private static final long FIRST_POLL_DELAY_MS = 10;
  private static final long MAX_POLL_DELAY_MS = 1_000;

  /** The time after a transaction's timeout in which its method can end, for a retry to follow. */
  private static final long REPORT_GRACE_PERIOD_MS = 5_000;

  private final QuorateClient client;
  private final TransactionContext context;
  private final boolean isParticipant;
  private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
  private final CompletableFuture<Outcome> reportedOutcome = new CompletableFuture<>();
  private final AtomicBoolean isRequested = new AtomicBoolean();
  private volatile boolean isReported;

  private record Attachment(@Nullable TransactionOutcome outcome) {}

  private TransactionOutcome(
      QuorateClient client, TransactionContext context, boolean isParticipant) {
    this.client = client;
    this.context = context;
    this.isParticipant = isParticipant;
  }

  /** {@link #reportOutcome} must follow. */
  public static TransactionOutcome attachToInitiator(
      QuorateClient client, TransactionContext context) {
    return attachToContext(client, context, /* isParticipant= */ false);
  }

  public static void attachToParticipant(QuorateClient client, TransactionContext context) {
    attachToContext(client, context, /* isParticipant= */ true).reportOutcome(Outcome.UNDECIDED);
  }

  /** Returns null if the application itself has begun or joined {@code context}. */
  public static @Nullable TransactionOutcome findForContext(TransactionContext context) {
    return context.getAttachment(Attachment.class, () -> new Attachment(null)).outcome();
  }

  /**
   * Returns whether the transaction has an outcome that {@code context} may follow. It sends a
   * deferred begin, and verifies a header.
   */
  public static boolean isObservable(TransactionContext context) {
    try {
      var unused = context.getTransactionId();
    } catch (QuorateException refusal) {
      return false;
    }
    return HeaderVerification.findRefusal(context) == null;
  }

  /** Returns whether the context belongs to an incoming call. */
  public boolean isParticipant() {
    return isParticipant;
  }

  /** {@code knownOutcome} is {@code UNDECIDED} if the initiator has not learned the outcome. */
  public void reportOutcome(Outcome knownOutcome) {
    isReported = true;
    reportedOutcome.complete(knownOutcome);
  }

  /** Returns whether this service has begun the transaction, and its method has not ended. */
  public boolean isInitiatorRunning() {
    return !isReported;
  }

  /**
   * The result is never {@code UNDECIDED}, and is {@code EXPIRED} if the outcome cannot be learned.
   * It does not complete on the client's event loop.
   */
  public CompletableFuture<Outcome> fetchOutcome() {
    if (isRequested.compareAndSet(false, true)) {
      if (isInitiatorRunning()) {
        long timeoutMs = context.getRemainingTime().toMillis() + REPORT_GRACE_PERIOD_MS;
        var unusedTimer =
            reportedOutcome.completeOnTimeout(Outcome.UNDECIDED, timeoutMs, MILLISECONDS);
      }
      var unused =
          reportedOutcome.thenAccept(known -> completeOrSchedulePoll(known, FIRST_POLL_DELAY_MS));
    }
    return outcome;
  }

  private static TransactionOutcome attachToContext(
      QuorateClient client, TransactionContext context, boolean isParticipant) {
    TransactionOutcome outcome = new TransactionOutcome(client, context, isParticipant);
    context.getAttachment(Attachment.class, () -> new Attachment(outcome));
    return outcome;
  }

  private void completeOrSchedulePoll(Outcome knownOutcome, long delayMs) {
    if (knownOutcome == Outcome.UNDECIDED) {
      CompletableFuture.delayedExecutor(delayMs, MILLISECONDS, Runnable::run)
          .execute(() -> pollOutcome(Math.min(2 * delayMs, MAX_POLL_DELAY_MS)));
    } else {
      outcome.complete(knownOutcome);
    }
  }

  private void pollOutcome(long nextDelayMs) {
    var unused =
        client
            .queryOutcomeAsync(context.getTransactionId())
            .exceptionally(failure -> isClientClosed(failure) ? Outcome.EXPIRED : Outcome.UNDECIDED)
            .thenAcceptAsync(
                known -> completeOrSchedulePoll(known, nextDelayMs), WaitThreads.EXECUTOR);
  }

  private static boolean isClientClosed(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof QuorateException refusal && refusal.getCode() == ErrorCode.CLOSED;
  }
}
