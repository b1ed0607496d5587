package dev.quorate.spring.internal.context;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;
import org.springframework.web.context.request.async.DeferredResult;

/**
 * The unset {@code DeferredResult}s and futures that a transaction can reach at its begin. It may
 * complete one before its handler has returned it, which calls nothing in Spring MVC.
 */
public final class EarlyResults {
  private static final boolean IS_WEB_PRESENT =
      ClassUtils.isPresent(
          "org.springframework.web.context.request.async.DeferredResult",
          EarlyResults.class.getClassLoader());

  private static final Set<String> TIMEOUT_METHODS =
      Set.of(
          "org.springframework.web.context.request.async.StandardServletAsyncWebRequest.onTimeout",
          "java.util.concurrent.CompletableFuture$DelayedCompleter.run",
          "java.util.concurrent.CompletableFuture$Timeout.run");

  private final DecisionListeners transaction;
  private final @Nullable RequestTransactions request = RequestTransactions.findCurrent();

  /** Only {@link #observeResults} modifies it. */
  private final IdentityHashMap<Object, ObservedResult> observations = new IdentityHashMap<>(0);

  /** The observed futures that can be the source of the result of {@link #request}. */
  private volatile List<Object> possibleSources = List.of();

  public EarlyResults(DecisionListeners transaction) {
    this.transaction = transaction;
  }

  /** Precedes the initiator's method. {@link #recordDecision} must follow. */
  public void observeResults(MethodInvocation call, ResultBeans beans) {
    if (!IS_WEB_PRESENT) {
      return;
    }
    ResultSearch search = new ResultSearch(this::observeResult);
    for (Object argument : call.getArguments()) {
      search.searchArgument(argument);
    }
    Object target = call.getThis();
    if (target != null) {
      search.searchBean(target);
    }
    for (Object bean : beans.listBeans()) {
      if (!isSameObject(bean, target)) {
        search.searchBean(bean);
      }
    }
    if (request != null && !observations.isEmpty()) {
      possibleSources =
          observations.keySet().stream().filter(CompletableFuture.class::isInstance).toList();
      request.addTransaction(this);
    }
  }

  /**
   * Returns the transactions that must commit before the result of {@code request} is sent.
   *
   * @param result the future or {@code DeferredResult} that the handler has returned
   * @param isEarly true if the calling thread is the handler's, so has not completed {@code result}
   */
  public static CompletableFuture<List<DecisionListeners>> findCompleters(
      Object result, boolean isEarly, RequestTransactions request) {
    ObservedResult observed = ObservedResult.findObservation(result);
    if (ObservedResult.isUnset(result) || (observed != null && isCalledByTimeout())) {
      return CompletableFuture.completedFuture(List.of());
    }
    // Spring MVC replaces the callback of a DeferredResult that is still unset.
    CompletableFuture<List<DecisionListeners>> completers =
        observed == null || (!isEarly && result instanceof DeferredResult)
            ? CompletableFuture.completedFuture(DecisionListeners.listUndecided())
            : observed.findCompleters();
    return completers.thenCompose(
        direct -> {
          List<DecisionListeners> owners = observed == null ? List.of() : observed.listOwners();
          List<DecisionListeners> known = direct.isEmpty() ? owners : direct;
          // Any other result than the completer's argument may be a stage with several sources.
          return Collections.disjoint(known, owners)
              ? request
                  .findCompleters()
                  .thenApply(others -> RequestTransactions.concatLists(known, others))
              : CompletableFuture.completedFuture(known);
        });
  }

  /** Precedes {@link DecisionListeners#notifyListeners}. */
  public void recordDecision(boolean isCommitted) {
    observations.forEach(
        (result, observed) -> {
          if (ObservedResult.isUnset(result)) {
            observed.removeCandidate(transaction);
          }
        });
    if (request != null) {
      possibleSources = isCommitted ? List.of() : listCompletedSources();
      if (possibleSources.isEmpty()) {
        request.removeTransaction(this);
      }
    }
  }

  /** Returns this transaction if it has completed a future with a value, or else no transaction. */
  CompletableFuture<List<DecisionListeners>> findCompleters() {
    CompletableFuture<Boolean> hasCompletedSource = CompletableFuture.completedFuture(false);
    for (Object source : listCompletedSources()) {
      hasCompletedSource =
          hasCompletedSource.thenCombine(
              requireNonNull(observations.get(source)).findCompleters(),
              (hasEarlier, completers) -> hasEarlier || completers.contains(transaction));
    }
    return hasCompletedSource.thenApply(
        isCompleter -> isCompleter ? List.of(transaction) : List.of());
  }

  private List<Object> listCompletedSources() {
    return possibleSources.stream()
        .filter(
            source ->
                source instanceof CompletableFuture<?> future
                    && future.isDone()
                    && !future.isCompletedExceptionally())
        .toList();
  }

  private void observeResult(Object result, boolean isArgument) {
    ObservedResult observed = ObservedResult.observeResult(result);
    if (observed != null) {
      observed.addCandidate(transaction, isArgument);
      observations.put(result, observed);
    }
  }

  /** The result of a timeout reports nothing about a transaction, and must not wait for one. */
  private static boolean isCalledByTimeout() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames.anyMatch(
                    frame ->
                        TIMEOUT_METHODS.contains(
                            frame.getClassName() + '.' + frame.getMethodName())));
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isSameObject(Object first, @Nullable Object second) {
    return first == second;
  }
}
