package dev.quorate.client;

import dev.quorate.client.internal.netty.NettyRuntime;
import dev.quorate.protocol.ResourceName;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * A service instance's connection to a cluster. It is thread-safe, and one per process is enough.
 *
 * <p>Every future of this API has failed already or completes on the client's event loop, so its
 * callbacks must not block. A future fails with the {@link QuorateException} that the blocking form
 * throws. A blocking method called on the event loop throws {@link IllegalStateException}.
 */
public interface QuorateClient extends AutoCloseable {
  /**
   * Connects with one event loop thread of its own. See {@link ClientRuntime} to share threads.
   *
   * @throws QuorateException if no seed accepts the client within the connect timeout
   */
  static QuorateClient connect(ClientConfig config) {
    return NettyRuntime.connectStandalone(config);
  }

  /**
   * Like {@link #connect}, but if no seed answers within the connect timeout, returns a client that
   * keeps trying. Until it succeeds, requests fail with {@link ErrorCode#UNAVAILABLE}, while a
   * wrapped database serves local queries. Wrong seeds then no longer stop a service's startup.
   */
  static QuorateClient connectOrDefer(ClientConfig config) {
    return NettyRuntime.connectOrDefer(config);
  }

  /** Returns whether {@link #connectOrDefer} created this client, even if a seed answered. */
  default boolean allowsDeferredStart() {
    return false;
  }

  /**
   * Returns the id that {@code quorate init} gave the cluster.
   *
   * @throws QuorateException if a client of {@link #connectOrDefer} does not know it yet
   */
  String getClusterId();

  /**
   * Gives a client that does not know its cluster yet the id that a database has stored. It then
   * connects to no other cluster. Any other client ignores the call.
   */
  default void expectClusterId(String clusterId) {}

  /**
   * Returns the cluster's format version, 3 or 4, without blocking. It never decreases. The client
   * learns it when it connects and from every reply, so 3 may be outdated.
   *
   * <p>4 means that every group has logged the switch, and serves no client of release 0.3.
   */
  int getFormatVersion();

  /**
   * Begins a transaction that rolls back unless it commits within {@code timeout}, and binds its
   * {@link TransactionContext} to the calling thread until that thread commits, rolls back or
   * closes it. After a rollback by another thread, the binding remains and refuses writes.
   *
   * @throws QuorateException if no group accepts it; the call is safe to repeat
   */
  GlobalTransaction begin(Duration timeout);

  /** Like {@link #begin}, but binds nothing to any thread. */
  CompletableFuture<GlobalTransaction> beginAsync(Duration timeout);

  /**
   * Like {@link #begin}, but at most one transaction with {@code key} commits within the cluster's
   * outcome retention. If an earlier one is undecided, the call waits for it for about {@code
   * timeout} at most, and the new transaction's timeout starts afterwards. See
   * docs/guides/business-keys.md.
   *
   * @param key 1 to 1,024 characters; all services of the cluster share one namespace
   * @throws DuplicateTransactionException if a transaction with {@code key} has committed
   * @throws CommitNotVisibleException instead, if a database in prepared mode has not applied that
   *     commit within the request timeout
   * @throws QuorateException with {@link ErrorCode#LOCK_WAIT_TIMEOUT} if one is still undecided,
   *     and with another code if the key's group does not accept it; the call is safe to repeat
   */
  GlobalTransaction beginWithKey(String key, Duration timeout);

  /** Like {@link #beginWithKey}, but binds nothing to any thread. */
  CompletableFuture<GlobalTransaction> beginWithKeyAsync(String key, Duration timeout);

  /**
   * Like {@link #begin}, for a transaction that will lock a contended row of {@code hotResource}.
   * That resource's group decides the transaction, so the log entry that commits it also grants the
   * row to the next waiter. The name affects only speed, and this client need not open the
   * resource. See docs/guides/hot-rows.md.
   */
  default GlobalTransaction beginWithHotResource(ResourceName hotResource, Duration timeout) {
    return begin(timeout);
  }

  /** Like {@link #beginWithHotResource}, but binds nothing to any thread. */
  default CompletableFuture<GlobalTransaction> beginWithHotResourceAsync(
      ResourceName hotResource, Duration timeout) {
    return beginAsync(timeout);
  }

  /**
   * Like {@link #begin}, but binds nothing, and sends the begin with the transaction's first lock
   * request, which saves a wait. An earlier call that needs the id, such as {@link
   * GlobalTransaction#getId}, sends it and blocks. That request or call, and then the commit, throw
   * the exception of a refused begin. The timeout counts from now.
   *
   * <p>It blocks like {@link #begin} at format version 3, and for 1 s after a begin has failed.
   */
  GlobalTransaction beginDeferred(Duration timeout);

  /**
   * Reads a transaction's logged outcome, as after an {@link OutcomeUnknownException}.
   *
   * @throws CommitNotVisibleException if it has committed, but a database in prepared mode has not
   *     applied it within the request timeout
   * @throws QuorateException if its home group does not answer within the request timeout
   */
  Outcome queryOutcome(long transactionId);

  CompletableFuture<Outcome> queryOutcomeAsync(long transactionId);

  /**
   * Has a node verify the signature of a context from a header. The nodes do so for each of its
   * requests anyway; a service calls this to refuse a forged request before it runs.
   *
   * @throws QuorateException with {@link ErrorCode#PERMISSION_DENIED} if the signature is wrong,
   *     and with another code if no leader answers within the request timeout
   */
  void verifyContext(TransactionContext context);

  /**
   * Marks {@code context} rollback-only and rolls its transaction back, for a participant that
   * failed outside any branch. Returns and throws like {@link GlobalTransaction#rollback}.
   */
  void abortTransaction(TransactionContext context);

  CompletableFuture<Void> abortTransactionAsync(TransactionContext context);

  /**
   * Opens a resource and polls for its phase-two orders until it is closed. Does not block. If one
   * client opens a name several times, the oldest open handle's {@code handler} gets the orders.
   */
  Resource openResource(ResourceName name, PhaseTwoHandler handler);

  /**
   * Presents the database that this instance writes to. The first claim binds the resource to it.
   * From then on only clients with an accepted claim get the resource's orders.
   *
   * @throws QuorateException with {@link ErrorCode#WRONG_DATABASE} unless it is the bound database,
   *     or its successor after a restart or a failover
   */
  void claimDatabase(ResourceName name, DatabaseIdentity identity);

  /**
   * Makes the cluster's status show, for about ten seconds, that this instance refuses the writes
   * of global transactions in an open resource. Does not block.
   *
   * @param reason for operators, without data of the application
   */
  default void reportWriteRefusal(ResourceName name, String reason) {}

  /** Returns the event loop, on which asynchronous callers can run without a thread hand-off. */
  Executor getEventLoop();

  /**
   * Waits briefly for the delivery of pending votes and decisions, then closes all connections and
   * fails the remaining requests.
   */
  @Override
  void close();

  /** Like {@link #close}, but sends nothing more, as if the process had ended. */
  void abort();
}
