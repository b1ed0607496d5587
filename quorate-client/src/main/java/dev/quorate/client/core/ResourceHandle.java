package dev.quorate.client.core;

import dev.quorate.client.Branch;
import dev.quorate.client.QuorateException;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** The implementation of {@link Resource}. */
final class ResourceHandle implements Resource {
  private final Dispatcher dispatcher;
  private final ResourceRoute route;
  private final Task closeTask;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  ResourceHandle(Dispatcher dispatcher, ResourceRoute route, Task closeTask) {
    this.dispatcher = dispatcher;
    this.route = route;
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
  public Branch openBranch(TransactionContext context) {
    dispatcher.getHeaderSigner().verifyContext(context);
    return new BranchHandle(dispatcher, this, context);
  }

  @Override
  public boolean areUnlocked(Collection<LockKey> keys) {
    return dispatcher.awaitResult(() -> areUnlockedAsync(keys));
  }

  @Override
  public CompletableFuture<Boolean> areUnlockedAsync(Collection<LockKey> keys) {
    EncodedKeys encodedKeys = EncodedKeys.copyOf(keys);
    QuorateException violation = EncodedKeys.findLimitViolation(encodedKeys, EncodedKeys.EMPTY);
    return violation != null
        ? CompletableFuture.failedFuture(violation)
        : new CheckLocksCall(route, encodedKeys, dispatcher.getRequestTimeoutNanos())
            .submitTo(dispatcher);
  }

  @Override
  public void witnessTerm(long term) {
    dispatcher.submit(
        (ignored, nowNanos) ->
            dispatcher.getSession(route.groupId()).getTracker().witnessTerm(term));
  }

  @Override
  public void close() {
    if (isClosed.compareAndSet(false, true)) {
      dispatcher.submit(closeTask);
    }
  }
}
