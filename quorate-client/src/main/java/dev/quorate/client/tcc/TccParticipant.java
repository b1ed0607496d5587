package dev.quorate.client.tcc;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import java.time.InstantSource;
import java.util.Collection;

/**
 * Runs {@link BranchAction}s as branches of the calling thread's global transaction, and confirms
 * or cancels them after the decision. It is thread-safe.
 *
 * <p>Any instance may get any branch's order, so all instances of a resource must share one store
 * and register the same actions. The resource's name must differ from that of every data source.
 */
public final class TccParticipant implements AutoCloseable {
  private final InstantSource clock = InstantSource.system();
  private final TccStore store;
  private final ActionRegistry actions;
  private final PhaseTwoWorkers workers;
  private final Resource resource;

  private TccParticipant(
      QuorateClient client, TccStore store, ActionRegistry actions, TccOptions options) {
    this.store = store;
    this.actions = actions;
    store.registerCluster(client.getClusterId());
    store.claimDatabase(client);
    long storedTerm = store.raiseTerm(0);
    workers =
        new PhaseTwoWorkers(
            store, new BranchFinisher(store, actions, options, clock), options, clock);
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
    return new TccParticipant(client, store, new ActionRegistry(actions), options);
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
    return openBranch(action)
        .executeTry(request, idempotencyKey -> action.executeTry(idempotencyKey, request));
  }

  /**
   * Adds a branch that runs {@code action} after the commit, and never after a rollback. It fails
   * like {@link #executeTry}.
   */
  public <Q> void confirmAfterCommit(ConfirmOnlyAction<Q> action, Q request) {
    openBranch(action).deferConfirm(request);
  }

  /** Stops taking orders, and waits up to 5 s for running callbacks. */
  @Override
  public void close() {
    resource.close();
    workers.close();
  }

  private TryExecutor openBranch(BranchAction action) {
    TransactionContext context = TransactionContext.getCurrent();
    if (context == null) {
      throw new IllegalStateException(
          "Action " + action.getName() + " needs a global transaction, and this thread has none");
    }
    RegisteredAction registeredAction;
    try {
      registeredAction = actions.getAction(action.getName());
    } catch (IllegalArgumentException e) {
      context.markRollbackOnly();
      throw e;
    }
    return new TryExecutor(store, clock, resource.openBranch(context), registeredAction);
  }
}
