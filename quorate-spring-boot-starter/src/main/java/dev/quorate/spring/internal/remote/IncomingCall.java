package dev.quorate.spring.internal.remote;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.CallReceipts;
import dev.quorate.client.internal.participant.HeaderVerification;
import dev.quorate.client.internal.participant.OpenBranches;
import dev.quorate.client.internal.participant.PendingWork;
import dev.quorate.spring.internal.context.InnerOutcomes;
import dev.quorate.spring.internal.context.ParticipantFailures;
import dev.quorate.spring.internal.context.TransactionOutcome;
import dev.quorate.spring.internal.context.TransactionScope;
import dev.quorate.spring.internal.context.UnmanagedEntities;
import dev.quorate.spring.internal.context.WaitThreads;
import java.net.HttpURLConnection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.transaction.IllegalTransactionStateException;

/** A request that carries a transaction header. It decides what precedes the response. */
public final class IncomingCall {
  private static final Logger LOGGER = LoggerFactory.getLogger(IncomingCall.class);

  private final QuorateClient client;
  private final TransactionContext context;
  private final CallReceipts receipts;
  private final InnerOutcomes innerOutcomes;
  private volatile boolean isJoined;
  private volatile boolean hasPrincipal;
  private volatile boolean isAbortRequested;
  private volatile boolean hasAbortFailed;
  private volatile @Nullable QuorateException headerRefusal;

  /**
   * The signature of {@code headerValue} is verified before the call has an effect (R14).
   *
   * @throws IllegalArgumentException if it is malformed
   */
  public IncomingCall(QuorateClient client, String headerValue) {
    this.client = client;
    context = TransactionContext.fromHeader(headerValue);
    HeaderVerification.attachToContext(client, context);
    context.setReadValidationDeferred(true);
    TransactionOutcome.attachToParticipant(client, context);
    receipts = CallReceipts.forContext(context);
    innerOutcomes = InnerOutcomes.attachToContext(context, List.of());
  }

  public TransactionContext getContext() {
    return context;
  }

  public boolean isJoined() {
    return isJoined;
  }

  /** Follows {@link #prepareResponse}. */
  public String createReceipt() {
    return context.createReceipt();
  }

  /** Returns the value of {@link InnerOutcomes#HEADER}, or null if the response needs none. */
  public @Nullable String formatUnknownOutcomes() {
    return innerOutcomes.formatHeader();
  }

  /** Binds the transaction, once the server's authentication has admitted the request. */
  public TransactionScope joinTransaction(boolean hasPrincipal) {
    this.hasPrincipal = hasPrincipal;
    isJoined = true;
    return TransactionScope.bindContext(context);
  }

  /** Like {@link #joinTransaction} around {@code action}, and cheaper for a deep stack. */
  public <T extends @Nullable Object, E extends Throwable> T callInTransaction(
      boolean hasPrincipal, TransactionContext.LocalCallable<T, E> action) throws E {
    this.hasPrincipal = hasPrincipal;
    isJoined = true;
    return TransactionScope.callBound(context, action);
  }

  public void markRollbackOnly(String reason) {
    context.markRollbackOnly(reason);
  }

  public void recordException(Throwable failure) {
    context.markRollbackOnly(failure.getClass().getName());
  }

  public boolean isExpired() {
    return context.getRemainingTime().isZero();
  }

  public PendingWork beginWork() {
    return PendingWork.beginWork(context);
  }

  /** If there is work, another thread waits for it, because the calling thread may perform it. */
  public void runAfterPendingWork(Runnable action) {
    if (!PendingWork.hasWork(context)) {
      action.run();
      return;
    }
    WaitThreads.EXECUTOR.execute(
        () -> {
          PendingWork.waitUntilFinished(context);
          action.run();
        });
  }

  /**
   * Notes that the handler has returned with its response; see {@link PendingWork#recordReturn}.
   */
  public void recordReturn() {
    PendingWork.recordReturn(context);
  }

  /** Waits for the work of the request, and then verifies that it has lost no change. */
  public void waitForPendingWork() {
    PendingWork.waitUntilFinished(context);
    try {
      UnmanagedEntities.forContext(context).verifyInnerEntities();
    } catch (IllegalTransactionStateException lostChange) {
      LOGGER.error("{}", lostChange.getMessage());
    }
  }

  /**
   * Precedes every part of the response. It validates the request's reads, prepares its open
   * branches, and logs a failure in the cluster, so that a caller that ignores the response cannot
   * commit.
   *
   * @return whether the response must have the rollback-only header
   */
  public boolean prepareResponse(int httpStatus) {
    if (RemoteCall.isServerError(httpStatus)) {
      context.markRollbackOnly("HTTP status " + httpStatus);
    }
    if (!isJoined) {
      context.markRollbackOnly("a request that did not join, with HTTP status " + httpStatus);
    }
    validateReads();
    OpenBranches.prepareForReceipt(context);
    QuorateException refusal = HeaderVerification.findRefusal(context);
    if (refusal != null) {
      if (headerRefusal == null) {
        LOGGER.warn("A call is refused: {}", refusal.getMessage());
      }
      headerRefusal = refusal;
    } else if (context.isRollbackOnly()
        && isJoined
        && (!isAuthenticationFailure(httpStatus) || receipts.hasPreparedBranches())
        && !isAbortRequested) {
      isAbortRequested = true;
      hasAbortFailed = !ParticipantFailures.abortTransaction(client, context);
    }
    return context.isRollbackOnly();
  }

  /**
   * Follows {@link #prepareResponse}. Returns why the header is forged or unverified, which
   * replaces the response; otherwise null.
   */
  public @Nullable QuorateException findHeaderRefusal() {
    return headerRefusal;
  }

  /** Returns whether only the response can report this request's failure. */
  public boolean hasAbortFailed() {
    return hasAbortFailed;
  }

  private void validateReads() {
    context.setReadValidationDeferred(false);
    try {
      context.validateReads();
    } catch (QuorateException staleRead) {
      LOGGER.info("{}", staleRead.getMessage());
    }
  }

  private boolean isAuthenticationFailure(int httpStatus) {
    return switch (httpStatus) {
      case HttpURLConnection.HTTP_UNAUTHORIZED -> true;
      case HttpURLConnection.HTTP_FORBIDDEN -> !hasPrincipal;
      default -> false;
    };
  }
}
