package dev.quorate.client.internal.core;

import dev.quorate.client.AcquireResult;
import dev.quorate.client.Branch;
import dev.quorate.client.CheckResult;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.LockRequest;
import dev.quorate.client.LoggedDeclarations;
import dev.quorate.client.QuorateException;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.WriterPause;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceEpochs;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.ResourceOwner;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link Resource}. */
final class ResourceHandle implements Resource {
  private final Dispatcher dispatcher;
  private final ResourceRoute route;
  private final ClusterView.ResourceView view;
  private final Task closeTask;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  ResourceHandle(Dispatcher dispatcher, ResourceRoute route, Task closeTask) {
    this.dispatcher = dispatcher;
    this.route = route;
    view = route.view();
    this.closeTask = closeTask;
  }

  ResourceRoute getRoute() {
    return route;
  }

  boolean isClosed() {
    return isClosed.get();
  }

  @Override
  public ResourceName getName() {
    return route.name();
  }

  @Override
  public int getFormatVersion() {
    return dispatcher.getFormatVersion();
  }

  @Override
  public Branch openBranch(TransactionContext context) {
    context.verifyBinding();
    return new BranchHandle(dispatcher, this, context);
  }

  @Override
  public boolean areUnlocked(Collection<LockKey> keys) {
    return dispatcher.awaitResult(() -> areUnlockedAsync(keys));
  }

  @Override
  public CompletableFuture<Boolean> areUnlockedAsync(Collection<LockKey> keys) {
    return new CheckLocksCall<>(
            dispatcher,
            route,
            keys,
            List.of(),
            LockConversions.NO_WAIT,
            (result, hasConflict) -> !hasConflict)
        .submit(null);
  }

  @Override
  public CompletableFuture<Boolean> hasLocksAsync(long transactionId) {
    if (isClosed()) {
      return CompletableFuture.failedFuture(
          new QuorateException(ErrorCode.CLOSED, "Resource " + route.name() + " is closed"));
    }
    return new CheckLocksCall<>(
            dispatcher,
            route,
            List.of(),
            List.of(),
            LockConversions.NO_WAIT,
            (result, hasConflict) -> hasConflict)
        .setHolder(transactionId)
        .submit(null);
  }

  @Override
  public LoggedDeclarations getDeclarations() {
    return view.declarations;
  }

  @Override
  public CompletableFuture<Optional<String>> declareAsync(
      long expectedVersion, String content, Duration maxWait) {
    int waitMs = LockConversions.convertWaitToMs("maxWait", maxWait);
    if (content.length() > Limits.MAX_DECLARATION_BYTES) {
      return CompletableFuture.failedFuture(
          new QuorateException(
              ErrorCode.LIMIT_EXCEEDED,
              "The declarations exceed " + Limits.MAX_DECLARATION_BYTES + " bytes"));
    }
    return new DeclareCall(
            route, expectedVersion, content, waitMs, dispatcher.getRequestTimeoutNanos())
        .submitTo(dispatcher);
  }

  @Override
  public Optional<List<Long>> listMarkHolders(Collection<ReadKey> keys) {
    return dispatcher.awaitResult(
        () ->
            new MarkHoldersCall(route, keys, dispatcher.getRequestTimeoutNanos())
                .submitTo(dispatcher));
  }

  @Override
  public AcquireResult checkRequest(LockRequest request) {
    return dispatcher.awaitResult(
        () ->
            new CheckRequestCall(route, request, dispatcher.getRequestTimeoutNanos())
                .checkSize()
                .submitTo(dispatcher));
  }

  @Override
  public long getMinCheckpoint() {
    return view.minCheckpoint;
  }

  @Override
  public long getReadPosition() {
    ResourceOwner owner = view.owner;
    return ResourceEpochs.addEpoch(
        owner.getEpoch(), dispatcher.getAppliedIndex(owner.getGroupId()));
  }

  @Override
  public CheckResult check(Collection<LockKey> keys, List<ReadSet> reads, Duration maxWait) {
    return dispatcher.awaitResult(() -> checkAsync(keys, reads, maxWait));
  }

  @Override
  public CompletableFuture<CheckResult> checkAsync(
      Collection<LockKey> keys, List<ReadSet> reads, Duration maxWait) {
    int waitMs = LockConversions.convertWaitToMs("maxWait", maxWait);
    return new CheckLocksCall<>(
            dispatcher, route, keys, reads, waitMs, (result, hasConflict) -> result)
        .submit(null);
  }

  @Override
  public CheckResult checkReads(TransactionContext context, List<ReadSet> reads, Duration maxWait) {
    int waitMs = LockConversions.convertWaitToMs("maxWait", maxWait);
    var unused = context.getTransactionId(); // Completes a deferred begin.
    return dispatcher.awaitResult(
        () ->
            new CheckLocksCall<>(
                    dispatcher, route, List.of(), reads, waitMs, (result, hasConflict) -> result)
                .submit(new BranchHandle(dispatcher, this, context)));
  }

  @Override
  public WriterPause pauseWriters(
      @Nullable TransactionContext context, Collection<ReadKey> keys, Duration maxWait) {
    return new WriterPauseHandle(
        dispatcher,
        route,
        context == null ? null : new BranchHandle(dispatcher, this, context),
        keys,
        LockConversions.convertWaitToMs("maxWait", maxWait));
  }

  @Override
  public void witnessTerm(long term) {
    dispatcher.submit((ignored, nowNanos) -> dispatcher.getMoveFollower().witnessTerm(route, term));
  }

  @Override
  public void close() {
    if (isClosed.compareAndSet(false, true)) {
      dispatcher.submit(closeTask);
    }
  }
}
