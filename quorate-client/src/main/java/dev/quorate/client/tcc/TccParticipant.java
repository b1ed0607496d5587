package dev.quorate.client.tcc;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.PhaseTwoTracing;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.FormatVersions;
import java.util.Collection;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link BranchAction}s as branches of the calling thread's global transaction, and confirms
 * or cancels them after the decision. It is thread-safe.
 *
 * <p>Any instance may get any branch's order, so all instances of a resource must share one store
 * and register the same actions. The resource's name must differ from that of every data source.
 */
public final class TccParticipant implements AutoCloseable {

  private record Backend(
      TccStore store, ActionRegistry actions, PhaseTwoWorkers workers, Resource resource) {}

  /** Null in a result of {@link #createLocal}. */
  private final @Nullable Backend backend;

  private final Function<TransactionContext, Suspension> suspender;

  /** For framework integrations: hides the calling thread's local transactions until closed. */
  @FunctionalInterface
  public interface Suspension extends AutoCloseable {
    @Override
    void close();
  }

  private TccParticipant(
      QuorateClient client,
      TccStore store,
      ActionRegistry actions,
      TccOptions options,
      Function<TransactionContext, Suspension> suspender) {
    this.suspender = suspender;
    String storedClusterId = client.allowsDeferredStart() ? store.findClusterId() : null;
    if (storedClusterId != null) {
      client.expectClusterId(storedClusterId);
    }
    store.registerCluster(client.getClusterId());
    // After a claim that the coordinator has not answered, the store refuses every statement.
    long storedTerm = store.raiseTerm(0);
    store.claimDatabase(client);
    PhaseTwoWorkers workers =
        new PhaseTwoWorkers(store, new BranchFinisher(store, actions, options), options);
    Resource resource = client.openResource(store.getResourceName(), workers);
    resource.witnessTerm(storedTerm);
    backend = new Backend(store, actions, workers, resource);
  }

  private TccParticipant() {
    backend = null;
    suspender = context -> () -> {};
  }

  /**
   * For a unit test without a cluster: returns a participant that confirms each action at once, on
   * the calling thread. It stores nothing and never cancels.
   */
  public static TccParticipant createLocal() {
    return new TccParticipant();
  }

  /**
   * Starts to apply the orders of the store's resource, including those that a crash left behind.
   *
   * @throws IllegalArgumentException if an action's name or type arguments are invalid
   * @throws TccStoreException if the store is unreachable, belongs to another cluster, or is not
   *     the one that its name is bound to
   */
  public static TccParticipant start(
      QuorateClient client,
      TccStore store,
      Collection<? extends BranchAction> actions,
      TccOptions options) {
    return start(client, store, actions, options, context -> () -> {});
  }

  /**
   * For framework integrations: runs each try inside a result of {@code suspender}. A try is
   * outside the global transaction, so it must not flush the writes that its caller has buffered.
   */
  public static TccParticipant start(
      QuorateClient client,
      TccStore store,
      Collection<? extends BranchAction> actions,
      TccOptions options,
      Function<TransactionContext, Suspension> suspender) {
    return new TccParticipant(client, store, new ActionRegistry(actions), options, suspender);
  }

  /**
   * Runs the try of {@code action} as a new branch, on the calling thread, and returns its result.
   * Any failure rolls the transaction back, and the try's own exception is rethrown.
   *
   * @throws IllegalStateException if the thread has no global transaction
   * @throws QuorateException if the transaction accepts no branch, or has rolled back meanwhile
   * @throws TccStoreException if the branch could not be stored
   */
  public <Q, R> R executeTry(TccAction<Q, R> action, Q request) {
    if (backend == null) {
      String key = UUID.randomUUID().toString();
      R result = action.executeTry(key, request);
      confirmLocally(action, () -> action.confirm(key, request, result));
      return result;
    }
    TransactionContext context = requireContext(action);
    return openBranch(action, context)
        .executeTry(
            request,
            idempotencyKey -> {
              try (Suspension ignored = suspender.apply(context)) {
                return action.executeTry(idempotencyKey, request);
              } catch (RuntimeException | Error failure) {
                context.markRollbackOnly(
                    failure.getClass().getName() + " in the try of action " + action.getName());
                throw failure;
              }
            });
  }

  /**
   * Adds a branch that runs {@code action} after the commit, and never after a rollback. It fails
   * like {@link #executeTry}.
   */
  public <Q> void confirmAfterCommit(ConfirmOnlyAction<Q> action, Q request) {
    if (backend == null) {
      confirmLocally(action, () -> action.confirm(UUID.randomUUID().toString(), request));
    } else {
      openBranch(action, requireContext(action)).deferConfirm(request);
    }
  }

  /** Stops taking orders, and waits up to 5 s for running callbacks. */
  @Override
  public void close() {
    if (backend != null) {
      backend.resource.close();
      backend.workers.close();
    }
  }

  private static void confirmLocally(BranchAction action, PhaseTwoTracing.Work<Exception> confirm) {
    try {
      confirm.runWork();
    } catch (Exception failure) {
      throw new IllegalStateException(
          "The confirm of action " + action.getName() + " failed", failure);
    }
  }

  private static TransactionContext requireContext(BranchAction action) {
    TransactionContext context = TransactionContext.getCurrent();
    if (context == null) {
      throw new IllegalStateException(
          "Action " + action.getName() + " needs a global transaction, and this thread has none");
    }
    return context;
  }

  private TryExecutor openBranch(BranchAction action, TransactionContext context) {
    Backend started = requireNonNull(backend);
    RegisteredAction registeredAction;
    try {
      registeredAction = started.actions.getAction(action.getName());
    } catch (IllegalArgumentException e) {
      context.markRollbackOnly("action " + action.getName() + " is not registered");
      throw e;
    }
    // An instance of release 0.3 could not decode a request with a trace.
    String traceParent =
        started.resource.getFormatVersion() >= FormatVersions.V4
            ? PhaseTwoTracing.findTraceParent()
            : null;
    return new TryExecutor(
        started.store, started.resource.openBranch(context), registeredAction, traceParent);
  }
}
