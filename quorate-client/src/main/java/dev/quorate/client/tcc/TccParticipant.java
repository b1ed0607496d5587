package dev.quorate.client.tcc;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import java.util.Collection;
import java.util.function.Function;

/**
 * Runs {@link BranchAction}s as branches of the calling thread's global transaction, and confirms
 * or cancels them after the decision. It is thread-safe.
 *
 * <p>Any instance may get any branch's order, so all instances of a resource must share one store
 * and register the same actions. The resource's name must differ from that of every data source.
 */
public final class TccParticipant implements AutoCloseable {

  private final TccStore store;
  private final ActionRegistry actions;
  private final PhaseTwoWorkers workers;
  private final Resource resource;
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
    this.store = store;
    this.actions = actions;
    String storedClusterId = client.allowsDeferredStart() ? store.findClusterId() : null;
    if (storedClusterId != null) {
      client.expectClusterId(storedClusterId);
    }
    store.registerCluster(client.getClusterId());
    // After a claim that the coordinator has not answered, the store refuses every statement.
    long storedTerm = store.raiseTerm(0);
    store.claimDatabase(client);
    workers = new PhaseTwoWorkers(store, new BranchFinisher(store, actions, options), options);
    resource = client.openResource(store.getResourceName(), workers);
    resource.witnessTerm(storedTerm);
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
    openBranch(action, requireContext(action)).deferConfirm(request);
  }

  /** Stops taking orders, and waits up to 5 s for running callbacks. */
  @Override
  public void close() {
    resource.close();
    workers.close();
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
    RegisteredAction registeredAction;
    try {
      registeredAction = actions.getAction(action.getName());
    } catch (IllegalArgumentException e) {
      context.markRollbackOnly("action " + action.getName() + " is not registered");
      throw e;
    }
    return new TryExecutor(store, resource.openBranch(context), registeredAction);
  }
}
