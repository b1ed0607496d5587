package dev.quorate.client.internal.core;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import java.util.concurrent.CompletableFuture;

/** A transaction that may have no id yet. Without one it has no effects, and needs no rollback. */
final class DeferredTransaction implements GlobalTransaction {
  private final DeferredBegin begin;
  private final TransactionHandle transaction;
  private volatile boolean isCommitRequested;

  DeferredTransaction(DeferredBegin begin) {
    this.begin = begin;
    transaction = begin.getTransaction();
  }

  @Override
  public long getId() {
    return transaction.getId();
  }

  @Override
  public TransactionContext getContext() {
    return transaction.getContext();
  }

  @Override
  public void commit() {
    begin.awaitHeader();
    transaction.commit();
  }

  @Override
  public CompletableFuture<Void> commitAsync() {
    if (hasId()) {
      return transaction.commitAsync();
    }
    isCommitRequested = true;
    return transaction.commitAfterBegin(begin.startAsync());
  }

  @Override
  public boolean hasInvisibleWrites() {
    return transaction.hasInvisibleWrites();
  }

  @Override
  public void rollback() {
    if (isCommitRequested || hasId()) {
      begin.awaitHeader();
      transaction.rollback();
    } else {
      close();
    }
  }

  @Override
  public CompletableFuture<Void> rollbackAsync() {
    if (hasId()) {
      return transaction.rollbackAsync();
    } else if (isCommitRequested) {
      return begin.startAsync().thenCompose(header -> transaction.rollbackAsync());
    }
    close();
    return CompletableFuture.allOf();
  }

  @Override
  public void close() {
    if (isCommitRequested) {
      return;
    } else if (hasId()) {
      transaction.close();
    } else {
      getContext().markRolledBack();
      begin.cancelBegin();
    }
  }

  @Override
  public String toString() {
    return transaction.toString();
  }

  private boolean hasId() {
    return begin.findHeader() != null;
  }
}
