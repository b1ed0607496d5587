package dev.quorate.spring;

import dev.quorate.client.OutgoingCall;
import dev.quorate.client.TransactionContext;

/** Calls whose caller ignores the response, so that only the callee can roll back. */
final class IgnoredCalls {
  private IgnoredCalls() {}

  /**
   * Returns the header of a call for which {@code context} has a forged receipt without branches.
   */
  static String createHeader(TransactionContext context) {
    try (OutgoingCall call = context.beginCall()) {
      String header = call.getHeaderValue();
      call.recordReceipt(TransactionContext.fromHeader(header).createReceipt());
      return header;
    }
  }
}
