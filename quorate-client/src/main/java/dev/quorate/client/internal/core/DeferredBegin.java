package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.DeferredId;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.TransactionHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A begin that travels with its transaction's first acquire, if that goes to the client's home
 * group (R15). Any other need for the id sends it alone. See
 * journal/decisions/coordinator/deferred-begin.md.
 *
 * <p>The methods of {@link DeferredId}, {@link #startAsync} and {@link #cancelBegin} are
 * thread-safe. Only the event loop uses the others.
 */
final class DeferredBegin implements DeferredId {
  private final Dispatcher dispatcher;
  private final TransactionHandle transaction;

  /** The end of the timeout, in the time of the environment. */
  private final long timeoutEndNanos;

  private final CompletableFuture<TransactionHeader> result = new CompletableFuture<>();

  /** Guarded by {@code this}. */
  private final List<LongConsumer> idListeners = new ArrayList<>(1);

  /** They run in order once the begin has ended, and get its failure or null. */
  private final List<Consumer<@Nullable QuorateException>> waitingActions = new ArrayList<>(1);

  private volatile @Nullable TransactionHeader header;
  private volatile @Nullable QuorateException refusal;
  private volatile long deadlineNanos;

  /** Identifies the begin in the group of {@link #carriedAcquire}. It is 0 for an ordinary one. */
  private volatile long token;

  private @Nullable AcquireCall<?> carriedAcquire;
  private int carryingGroupId;
  private @Nullable QuorateException failure;
  private boolean isStarted;

  DeferredBegin(Dispatcher dispatcher, int timeoutMs) {
    this.dispatcher = dispatcher;
    timeoutEndNanos = dispatcher.getEnvironment().getTimeNanos() + MILLISECONDS.toNanos(timeoutMs);
    deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(timeoutMs);
    transaction =
        new TransactionHandle(dispatcher, TransactionContext.fromDeferredId(this), timeoutEndNanos);
  }

  /** Returns null if {@code context} has an id. */
  static @Nullable DeferredBegin findPending(TransactionContext context) {
    return context.findDeferredId() instanceof DeferredBegin begin && begin.header == null
        ? begin
        : null;
  }

  /**
   * Returns the secret that the begin of {@code context} has logged, and its commit must repeat.
   */
  static long getCommitToken(Dispatcher dispatcher, TransactionContext context) {
    return context.findDeferredId() instanceof DeferredBegin begin && begin.token != 0
        ? begin.token
        : dispatcher.getInitiatorToken();
  }

  TransactionHandle getTransaction() {
    return transaction;
  }

  long getToken() {
    return token;
  }

  @Override
  public @Nullable TransactionHeader findHeader() {
    return header;
  }

  @Override
  public TransactionHeader awaitHeader() {
    TransactionHeader known = header;
    return known != null ? known : dispatcher.awaitResult(this::startAsync);
  }

  @Override
  public @Nullable QuorateException findRefusal() {
    return refusal;
  }

  @Override
  public long getDeadlineNanos() {
    return deadlineNanos;
  }

  @Override
  public synchronized void runWhenBegun(LongConsumer action) {
    TransactionHeader known = header;
    if (known == null) {
      idListeners.add(action);
    } else {
      action.accept(known.transactionId());
    }
  }

  /** Sends the begin by itself, unless it is sent. */
  CompletableFuture<TransactionHeader> startAsync() {
    dispatcher.submit(
        new Task() {
          @Override
          public void start(Dispatcher unused, long nowNanos) {
            startBegin(nowNanos);
          }

          @Override
          public void handleFailure(QuorateException closure) {
            result.completeExceptionally(closure);
          }
        });
    return result;
  }

  /** Prevents the begin, or else rolls its transaction back. */
  void cancelBegin() {
    dispatcher.submit(
        (unused, nowNanos) -> {
          if (isStarted) {
            runAfterBegin(
                beginFailure -> {
                  if (beginFailure == null) {
                    transaction.close();
                  }
                });
          } else {
            isStarted = true;
            endBegin(
                new QuorateException(
                    ErrorCode.TRANSACTION_CLOSED, "The transaction has ended before its begin"));
          }
        });
  }

  /** {@code action} gets the failure of the begin, or null. It does not start the begin. */
  void runAfterBegin(Consumer<@Nullable QuorateException> action) {
    if (header != null || failure != null) {
      action.accept(failure);
    } else {
      waitingActions.add(action);
    }
  }

  /** Sends {@code acquire} to the group of {@code session}, with the begin or after it. */
  void submitAcquire(AcquireCall<?> acquire, GroupSession session, long nowNanos) {
    boolean carriesBegin =
        !isStarted
            && dispatcher.getFormatVersion() >= FormatVersions.V4
            && session.getTracker().isAvailable()
            && dispatcher.getHomeGroupSelector().selectSession(nowNanos).equals(session);
    if (carriesBegin) {
      token = dispatcher.getEnvironment().nextRandomLong() | 1;
    }
    startBegin(nowNanos);
    if (carriesBegin && failure == null) {
      carriedAcquire = acquire;
      carryingGroupId = session.getGroupId();
      session.submit(acquire, nowNanos);
    } else {
      runAfterBegin(acquire::submitAfterBegin);
    }
  }

  private void startBegin(long nowNanos) {
    if (isStarted) {
      return;
    }
    isStarted = true;
    QuorateException throttling = dispatcher.getBeginThrottle().tryStartBegin(nowNanos);
    if (throttling == null) {
      new TokenBeginCall(computeRemainingMs(nowNanos)).start(dispatcher, nowNanos);
    } else {
      refuseTransaction(throttling);
    }
  }

  int computeRemainingMs(long nowNanos) {
    return (int) Math.max(1, NANOSECONDS.toMillis(timeoutEndNanos - nowNanos - 1) + 1);
  }

  /**
   * Makes the carried acquire wait for the end of the begin, and discards its reply.
   *
   * @param mayBeLogged whether its group may have begun a transaction that nobody will use
   */
  private void detachAcquire(boolean mayBeLogged) {
    AcquireCall<?> acquire = carriedAcquire;
    long sentToken = token;
    carriedAcquire = null;
    token = 0;
    if (acquire == null) {
      return;
    }
    if (mayBeLogged) {
      int remainingMs = computeRemainingMs(dispatcher.getEnvironment().getTimeNanos());
      dispatcher.submit(
          new AbandonedBeginCall(
              dispatcher, carryingGroupId, acquire.getBranch(), sentToken, remainingMs));
    }
    dispatcher.getSession(carryingGroupId).removeCall(acquire);
    acquire.discardEarlyReply();
    waitingActions.add(0, acquire::submitAfterBegin);
  }

  private void refuseTransaction(QuorateException beginFailure) {
    refusal = beginFailure;
    transaction.getContext().markRollbackOnly("a refused begin");
    endBegin(beginFailure);
  }

  private void endBegin(@Nullable QuorateException beginFailure) {
    failure = beginFailure;
    if (beginFailure == null) {
      result.complete(header);
    } else {
      result.completeExceptionally(beginFailure);
    }
    waitingActions.forEach(action -> action.accept(beginFailure));
    waitingActions.clear();
  }

  private synchronized void assignHeader(TransactionHeader assigned) {
    idListeners.forEach(listener -> listener.accept(assigned.transactionId()));
    idListeners.clear();
    deadlineNanos = System.nanoTime() + assigned.remainingTime().toNanos();
    header = assigned;
  }

  /** A begin that moves to another group becomes an ordinary one. */
  private final class TokenBeginCall extends BeginCall {
    TokenBeginCall(int timeoutMs) {
      super(dispatcher, timeoutMs);
    }

    @Override
    long getTransactionToken() {
      return token;
    }

    @Override
    void moveTo(GroupSession session, long nowNanos) {
      if (carriedAcquire != null) {
        detachAcquire(/* mayBeLogged= */ true);
      }
      super.moveTo(session, nowNanos);
    }

    @Override
    GlobalTransaction createTransaction(TransactionHeader assigned, long unusedDeadlineNanos) {
      assignHeader(assigned);
      if (carriedAcquire != null) {
        carriedAcquire.handleEarlyReply();
        carriedAcquire = null;
      }
      endBegin(null);
      return transaction;
    }

    @Override
    public void handleFailure(QuorateException beginFailure) {
      super.handleFailure(beginFailure);
      detachAcquire(/* mayBeLogged= */ beginFailure.getCode() == ErrorCode.UNAVAILABLE);
      refuseTransaction(beginFailure);
    }
  }
}
