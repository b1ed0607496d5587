package dev.quorate.spring.internal.transaction;

import static java.util.Objects.requireNonNull;
import static org.springframework.transaction.support.TransactionSynchronization.STATUS_COMMITTED;
import static org.springframework.transaction.support.TransactionSynchronization.STATUS_ROLLED_BACK;
import static org.springframework.transaction.support.TransactionSynchronization.STATUS_UNKNOWN;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.client.internal.participant.DeferredId;
import dev.quorate.client.internal.participant.PendingWork;
import dev.quorate.protocol.ResourceName;
import dev.quorate.spring.internal.context.DecisionListeners;
import dev.quorate.spring.internal.context.InnerOutcomes;
import dev.quorate.spring.internal.context.TransactionOutcome;
import dev.quorate.spring.internal.context.TransactionScope;
import dev.quorate.spring.internal.context.UnmanagedEntities;
import dev.quorate.spring.internal.local.OutcomeCallbacks;
import dev.quorate.spring.internal.local.PersistenceContexts;
import dev.quorate.spring.internal.local.SynchronizationScope;
import dev.quorate.spring.internal.observation.Observations;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import io.micrometer.common.KeyValue;
import io.micrometer.observation.Observation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.dao.ConcurrencyFailureException;

/** Runs a method call in a global transaction that it begins and decides. */
public final class Initiator {
  private static final Logger LOGGER = LoggerFactory.getLogger(Initiator.class);

  /** Retry advice repeats clones of one invocation, and the clones share their attributes. */
  private static final String ATTEMPT_ATTRIBUTE = Attempt.class.getName();

  /** The attributes of one call's annotation. A {@code timeoutMs} of 0 selects the default. */
  record BeginOptions(long timeoutMs, @Nullable String key, @Nullable ResourceName hotResource) {}

  private final QuorateClient client;
  private final OutcomeCallbacks callbacks;
  private final Observations observations;
  private final ParticipantHosts hosts;
  private final Duration defaultTimeout;

  public Initiator(
      QuorateClient client,
      OutcomeCallbacks callbacks,
      Observations observations,
      ParticipantHosts hosts,
      Duration defaultTimeout) {
    this.client = ManagedClient.unwrapClient(client);
    this.callbacks = callbacks;
    this.observations = observations;
    this.hosts = hosts;
    this.defaultTimeout = defaultTimeout;
  }

  /**
   * A retry after an unknown outcome repeats the commit request, and runs the method again only if
   * that transaction rolled back. So must each inner transaction whose outcome was unknown.
   */
  @Nullable Object runTransaction(ProxyMethodInvocation call, BeginOptions options)
      throws Throwable {
    if (call.getUserAttribute(ATTEMPT_ATTRIBUTE) instanceof Attempt previous) {
      if (previous.status == STATUS_UNKNOWN && previous.repeatCommit()) {
        return previous.result;
      }
      previous.innerOutcomes.verifyRollbacks(client);
    }
    Observation observation = observations.createTransactionObservation(call.getMethod());
    Attempt attempt =
        observation.<Attempt, Throwable>observeChecked(
            () -> runAttempt(call, options, observation));
    return requireNonNull(attempt).result;
  }

  private Attempt runAttempt(
      ProxyMethodInvocation call, BeginOptions options, Observation observation) throws Throwable {
    List<InnerOutcomes> enclosingOutcomes = InnerOutcomes.listEnclosing();
    Attempt attempt =
        new Attempt(
            requireNonNull(
                observations
                    .createRequestObservation("begin", KeyValue.NONE_VALUE)
                    .observe(() -> beginTransaction(options))),
            enclosingOutcomes);
    TransactionContext context = attempt.transaction.getContext();
    hosts.attachToContext(context);
    call.setUserAttribute(ATTEMPT_ATTRIBUTE, attempt);
    context.runWhenBegun(callbacks::registerInitiator);
    DecisionListeners responses = DecisionListeners.attachToInitiator(context);
    TransactionOutcome outcome = TransactionOutcome.attachToInitiator(client, context);
    try {
      attempt.runMethod(call);
      return attempt;
    } finally {
      responses.notifyListeners(attempt.getKnownOutcome());
      outcome.reportOutcome(attempt.getKnownOutcome());
      if (context.hasId()) {
        observation.highCardinalityKeyValue(Observations.TRANSACTION_ID_KEY, context.toString());
      }
      if (attempt.findBeginRefusal() == null) {
        observation.lowCardinalityKeyValue(Observations.OUTCOME_KEY, attempt.getOutcomeName());
      }
      if (attempt.status != STATUS_COMMITTED) {
        PersistenceContexts.clearEntityManagers();
        attempt.failureActions.forEach(Runnable::run);
      }
      if (context.hasId()) {
        callbacks.completeTransaction(context.getTransactionId(), attempt.status);
      } else {
        // Its begin may be in flight. It has no callback yet.
        context.runWhenBegun(id -> callbacks.completeTransaction(id, STATUS_ROLLED_BACK));
      }
    }
  }

  /** A key must be granted before the method runs, and a deferred begin uses the client's group. */
  private GlobalTransaction beginTransaction(BeginOptions options) {
    Duration timeout =
        options.timeoutMs == 0 ? defaultTimeout : Duration.ofMillis(options.timeoutMs);
    if (options.key != null) {
      return awaitBegin(client.beginWithKeyAsync(options.key, timeout));
    }
    return options.hotResource == null
        ? client.beginDeferred(timeout)
        : awaitBegin(client.beginWithHotResourceAsync(options.hotResource, timeout));
  }

  private static GlobalTransaction awaitBegin(CompletableFuture<GlobalTransaction> begin) {
    try {
      return begin.get();
    } catch (InterruptedException interruption) {
      begin.cancel(false);
      var unused = begin.thenAccept(GlobalTransaction::close);
      Thread.currentThread().interrupt();
      throw new QuorateException(ErrorCode.INTERRUPTED, "The begin was interrupted", interruption);
    } catch (ExecutionException failure) {
      throw (QuorateException) requireNonNull(failure.getCause()).fillInStackTrace();
    }
  }

  /** One execution of the method, and its transaction. */
  private final class Attempt {
    final GlobalTransaction transaction;
    final InnerOutcomes innerOutcomes;
    final List<InnerOutcomes> enclosingOutcomes;
    final List<Runnable> failureActions = new ArrayList<>();
    @Nullable Object result;

    /** Only the initiator can commit, so the outcome is certain until it asks to. */
    int status = STATUS_ROLLED_BACK;

    Attempt(GlobalTransaction transaction, List<InnerOutcomes> enclosingOutcomes) {
      this.transaction = transaction;
      this.enclosingOutcomes = enclosingOutcomes;
      innerOutcomes = InnerOutcomes.attachToContext(transaction.getContext(), enclosingOutcomes);
    }

    void runMethod(ProxyMethodInvocation call) throws Throwable {
      try (transaction) {
        TransactionScope.<@Nullable Object, Throwable>callBound(
            transaction.getContext(), () -> invokeAndCommit(call));
      } catch (Throwable failure) {
        LOGGER.info(
            "Transaction {} has the outcome {} after {}",
            transaction.getContext(),
            getOutcomeName(),
            failure.getClass().getName());
        throw reportInnerOutcomes(explainFailure(failure));
      }
    }

    @Nullable QuorateException findBeginRefusal() {
      DeferredId id = transaction.getContext().findDeferredId();
      return id == null ? null : id.findRefusal();
    }

    /** A refused begin surfaces in a statement or a call, whose exception hides its code. */
    private Throwable explainFailure(Throwable failure) {
      QuorateException refusal = findBeginRefusal();
      return refusal == null || refusal.equals(failure) || failure instanceof Error
          ? failure
          : new QuorateException(refusal.getCode(), String.valueOf(refusal.getMessage()), failure);
    }

    /**
     * A rollback, a conflict or a refusal would invite a retry, and the caller would take an inner
     * transaction's id for this one's. The application's own exceptions remain.
     */
    private Throwable reportInnerOutcomes(Throwable failure) {
      OutcomeUnknownException unknown = innerOutcomes.createFailureIfUnknown();
      if (unknown == null
          || status != STATUS_ROLLED_BACK
          || !(failure instanceof QuorateException
              || failure instanceof ConcurrencyFailureException)) {
        return failure;
      }
      unknown.addSuppressed(failure);
      return unknown;
    }

    Outcome getKnownOutcome() {
      return switch (status) {
        case STATUS_COMMITTED -> Outcome.COMMITTED;
        case STATUS_ROLLED_BACK -> Outcome.ROLLED_BACK;
        default -> Outcome.UNDECIDED;
      };
    }

    String getOutcomeName() {
      return switch (status) {
        case STATUS_COMMITTED -> "committed";
        case STATUS_ROLLED_BACK -> "rolled_back";
        default -> "unknown";
      };
    }

    /** Returns whether the transaction committed. */
    boolean repeatCommit() {
      try {
        commit();
      } catch (TransactionRolledBackException rollback) {
        return false;
      }
      if (!DecisionListeners.attachToInitiator(transaction.getContext()).tryRestoreOutput()) {
        status = STATUS_UNKNOWN; // A further retry must not run the method again.
        throw new OutcomeUnknownException(
            transaction.getId(),
            new QuorateException(
                ErrorCode.UNAVAILABLE,
                "The transaction has committed, but the output of its method was discarded"));
      }
      return true;
    }

    private @Nullable Object invokeAndCommit(ProxyMethodInvocation call) throws Throwable {
      PersistenceContexts.addEntityReads(transaction.getContext(), failureActions);
      result = invokeMethod(call);
      if (!MethodResults.isFailedResult(call, result)) {
        MethodResults.refuseDeferredWork(call, result);
        PendingWork.recordReturn(transaction.getContext());
        PendingWork.waitUntilFinished(transaction.getContext());
        UnmanagedEntities.forContext(transaction.getContext()).verifyInnerEntities();
        commit();
      }
      return result;
    }

    private @Nullable Object invokeMethod(ProxyMethodInvocation call) throws Throwable {
      try {
        return SynchronizationScope.runSeparately(
            transaction.getContext(),
            callbacks,
            () ->
                ResultArguments.proceedWithSubstitutes(
                    call, DecisionListeners.attachToInitiator(transaction.getContext())));
      } catch (Throwable failure) {
        transaction.getContext().markRollbackOnly(failure.getClass().getName());
        innerOutcomes.recordMethodFailure(failure);
        throw failure;
      }
    }

    private void commit() {
      long id = transaction.getId(); // A refused begin leaves no doubt about the outcome.
      status = STATUS_UNKNOWN;
      try {
        observations
            .createRequestObservation("commit", KeyValue.NONE_VALUE)
            .observe(transaction::commit);
        status = STATUS_COMMITTED;
      } catch (QuorateException failure) {
        if (failure instanceof TransactionRolledBackException) {
          status = STATUS_ROLLED_BACK;
        }
        enclosingOutcomes.forEach(outcomes -> outcomes.recordCommitResult(id, failure));
        throw failure;
      }
      enclosingOutcomes.forEach(outcomes -> outcomes.recordCommitResult(id, null));
    }
  }
}
