package dev.quorate.client.internal.core;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.protocol.TransactionHeader;

/** A begin whose commit token leaves the process, and so must be valid for no other transaction. */
final class TransferableBeginCall extends BeginCall {
  private final long commitToken;

  TransferableBeginCall(Dispatcher dispatcher, int timeoutMs) {
    super(dispatcher, timeoutMs);
    commitToken = dispatcher.getEnvironment().nextRandomLong() | 1;
  }

  @Override
  long getInitiatorToken() {
    return commitToken;
  }

  @Override
  GlobalTransaction createTransaction(TransactionHeader header, long deadlineNanos) {
    var transaction = (TransactionHandle) super.createTransaction(header, deadlineNanos);
    transaction.setCommitToken(commitToken);
    return transaction;
  }
}
