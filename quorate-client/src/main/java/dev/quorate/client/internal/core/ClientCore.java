package dev.quorate.client.internal.core;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.DatabaseIdentity;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.FutureWaits;
import dev.quorate.protocol.BusinessKey;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.ResourceEpochs;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionHeader;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The implementation of {@link QuorateClient} on a {@link ClientEnvironment}. */
public final class ClientCore implements QuorateClient {
  private final String clusterId;
  private final Dispatcher dispatcher;

  /** The resources with an open handle. Used only on the event loop. */
  private final Map<ResourceName, PhaseTwoPoller> pollers = new HashMap<>();

  private volatile boolean allowsDeferredStart;

  private ClientCore(
      ClientConfig config, ClientEnvironment environment, ClusterView view, int clientIndex) {
    clusterId = view.getClusterId();
    dispatcher = new Dispatcher(config, environment, view, clientIndex);
  }

  /**
   * Discovers the cluster and creates a client. Clients with consecutive values of {@code
   * clientIndex} and no resource begin their transactions in consecutive groups.
   */
  public static CompletableFuture<ClientCore> connectAsync(
      ClientConfig config, ClientEnvironment environment, int clientIndex) {
    return Discovery.start(config, environment)
        .thenApply(view -> new ClientCore(config, environment, view, clientIndex));
  }

  /** The blocking form of {@link #connectAsync}. */
  public static ClientCore connect(
      ClientConfig config, ClientEnvironment environment, int clientIndex) {
    return Dispatcher.awaitResult(
        environment, () -> connectAsync(config, environment, clientIndex));
  }

  /** Makes {@link #allowsDeferredStart} true. */
  public void allowDeferredStart() {
    allowsDeferredStart = true;
  }

  @Override
  public boolean allowsDeferredStart() {
    return allowsDeferredStart;
  }

  @Override
  public String getClusterId() {
    return clusterId;
  }

  @Override
  public int getFormatVersion() {
    return dispatcher.getFormatVersion();
  }

  @Override
  public GlobalTransaction begin(Duration timeout) {
    return beginAndBind(createBeginCall(timeout));
  }

  @Override
  public CompletableFuture<GlobalTransaction> beginAsync(Duration timeout) {
    return createBeginCall(timeout).submitUnlessThrottled();
  }

  @Override
  public GlobalTransaction beginWithHotResource(ResourceName hotResource, Duration timeout) {
    return beginAndBind(createBeginCall(timeout).setHotResource(hotResource));
  }

  @Override
  public CompletableFuture<GlobalTransaction> beginWithHotResourceAsync(
      ResourceName hotResource, Duration timeout) {
    return createBeginCall(timeout).setHotResource(hotResource).submitUnlessThrottled();
  }

  @Override
  public GlobalTransaction beginWithKey(String key, Duration timeout) {
    TransactionHandle transaction =
        (TransactionHandle)
            new KeyedBegin(dispatcher, new BusinessKey(key), convertTimeout(timeout))
                .awaitTransaction();
    transaction.bindToThread();
    return transaction;
  }

  @Override
  public CompletableFuture<GlobalTransaction> beginWithKeyAsync(String key, Duration timeout) {
    return new KeyedBegin(dispatcher, new BusinessKey(key), convertTimeout(timeout)).startAsync();
  }

  @Override
  public GlobalTransaction beginDeferred(Duration timeout) {
    if (getFormatVersion() < FormatVersions.V4
        || dispatcher
            .getBeginThrottle()
            .hasRecentFailure(dispatcher.getEnvironment().getTimeNanos())) {
      return dispatcher.awaitResult(createBeginCall(timeout)::submitUnlessThrottled);
    }
    return createDeferredTransaction(timeout);
  }

  /** Like {@link #beginDeferred}, but never blocks. */
  public GlobalTransaction createDeferredTransaction(Duration timeout) {
    return new DeferredTransaction(new DeferredBegin(dispatcher, convertTimeout(timeout)));
  }

  @Override
  public Outcome queryOutcome(long transactionId) {
    return dispatcher.awaitResult(() -> queryOutcomeAsync(transactionId));
  }

  @Override
  public CompletableFuture<Outcome> queryOutcomeAsync(long transactionId) {
    return new OutcomeCall(transactionId, dispatcher.getRequestTimeoutNanos()).submitTo(dispatcher);
  }

  @Override
  public void verifyContext(TransactionContext context) {
    dispatcher.awaitResult(() -> verifyContextAsync(context));
  }

  /** Like {@link #verifyContext}, but never blocks. */
  public CompletableFuture<Void> verifyContextAsync(TransactionContext context) {
    return new VerifySignatureCall(context, dispatcher.getRequestTimeoutNanos())
        .submitTo(dispatcher);
  }

  @Override
  public void abortTransaction(TransactionContext context) {
    DecideCall.awaitDecision(
        dispatcher, context.getTransactionId(), () -> abortTransactionAsync(context));
  }

  /** Like {@link #beginAsync}, for a transaction with a {@link #getCommitToken} of its own. */
  public CompletableFuture<GlobalTransaction> beginTransferableAsync(Duration timeout) {
    return new TransferableBeginCall(dispatcher, convertTimeout(timeout)).submitUnlessThrottled();
  }

  /**
   * Returns the secret with which another client can commit a result of {@link
   * #beginTransferableAsync} or {@link #beginWithKeyAsync}.
   */
  public long getCommitToken(GlobalTransaction transaction) {
    return ((TransactionHandle) transaction).getCommitToken();
  }

  /**
   * Returns a new handle for a transaction that the client with {@code initiatorToken} has begun.
   * That client must have opened no branch as its initiator. The caller adds the receipts of all
   * calls.
   */
  public GlobalTransaction resumeTransaction(TransactionHeader header, long initiatorToken) {
    long deadlineNanos =
        dispatcher.getEnvironment().getTimeNanos() + header.remainingTime().toNanos();
    TransactionHandle transaction =
        new TransactionHandle(dispatcher, TransactionContext.fromHeader(header), deadlineNanos);
    transaction.setCommitToken(initiatorToken);
    return transaction;
  }

  @Override
  public CompletableFuture<Void> abortTransactionAsync(TransactionContext context) {
    context.markRollbackOnly();
    return new DecideCall(
            dispatcher,
            context,
            RollbackCause.BRANCH_FAILED,
            Status.ROLLED_BACK,
            dispatcher.getRequestTimeoutNanos())
        .setFailure(/* resourceId= */ 0, context.getRollbackReason())
        .submitTo(dispatcher);
  }

  @Override
  public Resource openResource(ResourceName name, PhaseTwoHandler handler) {
    ResourceRoute route = dispatcher.getRoute(name);
    dispatcher.submit(
        (ignored, nowNanos) -> {
          dispatcher.getHomeGroupSelector().preferResource(route);
          pollers
              .computeIfAbsent(name, absent -> new PhaseTwoPoller(dispatcher, route))
              .addHandler(handler);
        });
    return new ResourceHandle(
        dispatcher,
        route,
        (ignored, nowNanos) ->
            pollers.computeIfPresent(
                name, (present, poller) -> poller.removeHandler(handler) ? poller : null));
  }

  @Override
  public void claimDatabase(ResourceName name, DatabaseIdentity identity) {
    dispatcher.awaitResult(() -> claimDatabaseAsync(name, identity));
  }

  public CompletableFuture<?> claimDatabaseAsync(ResourceName name, DatabaseIdentity identity) {
    ResourceRoute route = dispatcher.getRoute(name);
    // A forced recovery can give an epoch to a second group, whose term would make this client
    // refuse
    // the leader of the first. The claim's signed position is evidence only against its own group.
    int epoch = ResourceEpochs.getEpoch(identity.term());
    long term = epoch == 0 ? identity.term() : ResourceEpochs.addEpoch(epoch, 0);
    dispatcher.submit((ignored, nowNanos) -> dispatcher.getMoveFollower().witnessTerm(route, term));
    return new ClaimDatabaseCall(dispatcher, route, identity).submitTo(dispatcher);
  }

  @Override
  public void reportWriteRefusal(ResourceName name, String reason) {
    dispatcher.submit(
        (ignored, nowNanos) -> {
          PhaseTwoPoller poller = pollers.get(name);
          if (poller != null) {
            poller.recordWriteRefusal(reason, nowNanos);
          }
        });
  }

  @Override
  public Executor getEventLoop() {
    return dispatcher.getEnvironment();
  }

  /** Returns a future that completes once the client has closed its connections. */
  public CompletableFuture<Void> getTermination() {
    return dispatcher.getTermination();
  }

  /** Starts {@link #close} without waiting for it. */
  public void startClose() {
    dispatcher.startClose();
  }

  @Override
  public void close() {
    startClose();
    awaitTermination();
  }

  @Override
  public void abort() {
    dispatcher.startAbort();
    awaitTermination();
  }

  private GlobalTransaction beginAndBind(BeginCall call) {
    TransactionHandle transaction =
        (TransactionHandle) dispatcher.awaitResult(call::submitUnlessThrottled);
    transaction.bindToThread();
    return transaction;
  }

  private BeginCall createBeginCall(Duration timeout) {
    return new BeginCall(dispatcher, convertTimeout(timeout));
  }

  private static int convertTimeout(Duration timeout) {
    if (timeout.compareTo(Duration.ofMillis(Limits.MAX_TIMEOUT_MS)) > 0) {
      throw new QuorateException(
          ErrorCode.LIMIT_EXCEEDED,
          "timeout must be 1 to " + Limits.MAX_TIMEOUT_MS + " ms, but is " + timeout);
    }
    return ClientConfig.convertTimeoutToMs("timeout", timeout);
  }

  private void awaitTermination() {
    if (!dispatcher.getEnvironment().isEventLoopThread()) {
      FutureWaits.joinResult(getTermination());
    }
  }
}
