package dev.quorate.testkit.participant.sql;

import dev.quorate.client.DatabaseIdentity;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.ResourceName;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;

/** A client that decorates the phase-two handler of each resource that is opened through it. */
record InterceptingClient(QuorateClient delegate, UnaryOperator<PhaseTwoHandler> decorator)
    implements QuorateClient {
  @Override
  public GlobalTransaction beginDeferred(Duration timeout) {
    return delegate.beginDeferred(timeout);
  }

  @Override
  public GlobalTransaction beginWithKey(String key, Duration timeout) {
    return delegate.beginWithKey(key, timeout);
  }

  @Override
  public CompletableFuture<GlobalTransaction> beginWithKeyAsync(String key, Duration timeout) {
    return delegate.beginWithKeyAsync(key, timeout);
  }

  @Override
  public void verifyContext(TransactionContext context) {
    delegate.verifyContext(context);
  }

  @Override
  public void abortTransaction(TransactionContext context) {
    delegate.abortTransaction(context);
  }

  @Override
  public CompletableFuture<Void> abortTransactionAsync(TransactionContext context) {
    return delegate.abortTransactionAsync(context);
  }

  @Override
  public Resource openResource(ResourceName name, PhaseTwoHandler handler) {
    return delegate.openResource(name, decorator.apply(handler));
  }

  @Override
  public String getClusterId() {
    return delegate.getClusterId();
  }

  @Override
  public int getFormatVersion() {
    return delegate.getFormatVersion();
  }

  @Override
  public GlobalTransaction begin(Duration timeout) {
    return delegate.begin(timeout);
  }

  @Override
  public CompletableFuture<GlobalTransaction> beginAsync(Duration timeout) {
    return delegate.beginAsync(timeout);
  }

  @Override
  public Outcome queryOutcome(long transactionId) {
    return delegate.queryOutcome(transactionId);
  }

  @Override
  public CompletableFuture<Outcome> queryOutcomeAsync(long transactionId) {
    return delegate.queryOutcomeAsync(transactionId);
  }

  @Override
  public void claimDatabase(ResourceName name, DatabaseIdentity identity) {
    delegate.claimDatabase(name, identity);
  }

  @Override
  public Executor getEventLoop() {
    return delegate.getEventLoop();
  }

  @Override
  public void close() {
    delegate.close();
  }

  @Override
  public void abort() {
    delegate.abort();
  }
}
