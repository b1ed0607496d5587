package dev.quorate.spring.internal.context;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports the failure of a participant that did not begin the transaction (R2). */
public final class ParticipantFailures {
  private static final Logger LOGGER = LoggerFactory.getLogger(ParticipantFailures.class);

  private ParticipantFailures() {}

  /**
   * Marks {@code context} rollback-only and waits for its home group to log the rollback, so that a
   * caller that ignores the failure cannot commit first. If the home group does not answer, only
   * the flag remains, and the result is false.
   */
  public static boolean abortTransaction(QuorateClient client, TransactionContext context) {
    try {
      client.abortTransaction(context);
      return true;
    } catch (QuorateException failure) {
      LOGGER.warn("The rollback of transaction {} failed: {}", context, failure.getMessage());
      return false;
    }
  }
}
