package dev.quorate.spring.internal.observation;

import static dev.quorate.spring.internal.context.InterfaceProxies.createProxy;

import dev.quorate.client.AcquireResult;
import dev.quorate.client.Branch;
import dev.quorate.client.CheckResult;
import dev.quorate.client.LockRequest;
import dev.quorate.client.LoggedDeclarations;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.WriterPause;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.spring.internal.context.Invocation;
import dev.quorate.spring.internal.context.TransactionScope;
import io.micrometer.observation.Observation;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Observes the blocking requests of a resource and of its branches. Each statement calls several of
 * its methods, so it is no reflective proxy.
 */
final class ObservedResource implements Resource {
  private final Resource resource;
  private final Observations observations;

  ObservedResource(Resource resource, Observations observations) {
    this.resource = resource;
    this.observations = observations;
  }

  @Override
  public ResourceName getName() {
    return resource.getName();
  }

  @Override
  public int getFormatVersion() {
    return resource.getFormatVersion();
  }

  @Override
  public Branch openBranch(TransactionContext context) {
    Branch branch = resource.openBranch(context);
    return observations.hasRegistry()
        ? createProxy(Branch.class, branch, this::interceptBranchCall)
        : branch;
  }

  @Override
  public boolean areUnlocked(Collection<LockKey> keys) {
    return resource.areUnlocked(keys);
  }

  @Override
  public CompletableFuture<Boolean> areUnlockedAsync(Collection<LockKey> keys) {
    return resource.areUnlockedAsync(keys);
  }

  @Override
  public CompletableFuture<Boolean> hasLocksAsync(long transactionId) {
    return resource.hasLocksAsync(transactionId);
  }

  @Override
  public long getReadPosition() {
    return resource.getReadPosition();
  }

  @Override
  public long getMinCheckpoint() {
    return resource.getMinCheckpoint();
  }

  @Override
  public LoggedDeclarations getDeclarations() {
    return resource.getDeclarations();
  }

  @Override
  public CompletableFuture<Optional<String>> declareAsync(
      long expectedVersion, String content, Duration maxWait) {
    return resource.declareAsync(expectedVersion, content, maxWait);
  }

  @Override
  public Optional<List<Long>> listMarkHolders(Collection<ReadKey> keys) {
    return resource.listMarkHolders(keys);
  }

  @Override
  public CheckResult check(Collection<LockKey> keys, List<ReadSet> reads, Duration maxWait) {
    return observations.hasRegistry()
        ? observeRequest("check", () -> resource.check(keys, reads, maxWait))
        : resource.check(keys, reads, maxWait);
  }

  @Override
  public CompletableFuture<CheckResult> checkAsync(
      Collection<LockKey> keys, List<ReadSet> reads, Duration maxWait) {
    return resource.checkAsync(keys, reads, maxWait);
  }

  @Override
  public CheckResult checkReads(TransactionContext context, List<ReadSet> reads, Duration maxWait) {
    return observations.hasRegistry()
        ? observeRequest("check", () -> resource.checkReads(context, reads, maxWait))
        : resource.checkReads(context, reads, maxWait);
  }

  @Override
  public WriterPause pauseWriters(
      @Nullable TransactionContext context, Collection<ReadKey> keys, Duration maxWait) {
    return resource.pauseWriters(context, keys, maxWait);
  }

  @Override
  public AcquireResult checkRequest(LockRequest request) {
    return resource.checkRequest(request);
  }

  @Override
  public void witnessTerm(long term) {
    resource.witnessTerm(term);
  }

  @Override
  public void close() {
    resource.close();
  }

  @Override
  public String toString() {
    return resource.toString();
  }

  private @Nullable Object interceptBranchCall(Method method, Invocation target) throws Throwable {
    String name = method.getName();
    return name.equals("acquire") || name.equals("check")
        ? this.<@Nullable Object, Throwable>observeRequest(name, target::proceed)
        : target.proceed();
  }

  private <T extends @Nullable Object, E extends Throwable> T observeRequest(
      String operation, TransactionContext.LocalCallable<T, E> request) throws E {
    Observation observation =
        observations.createRequestObservation(operation, resource.getName().value()).start();
    try {
      return request.call();
    } catch (RuntimeException failure) {
      observation.error(failure);
      throw failure;
    } finally {
      observation.stop();
      TransactionScope.refreshLoggedId();
    }
  }
}
