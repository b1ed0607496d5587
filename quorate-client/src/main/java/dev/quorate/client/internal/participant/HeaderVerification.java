package dev.quorate.client.internal.participant;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import org.jspecify.annotations.Nullable;

/**
 * The pending verification of an incoming call's header (R14). A node verifies the signature of
 * each acquire and check, so most calls need no request of their own. Thread-safe. See
 * journal/decisions/coordinator/header-verification.md.
 */
public final class HeaderVerification {
  private static final HeaderVerification NONE = new HeaderVerification(null);

  /** Null once the header is verified. */
  private volatile @Nullable QuorateClient verifier;

  private volatile @Nullable QuorateException refusal;

  private HeaderVerification(@Nullable QuorateClient verifier) {
    this.verifier = verifier;
  }

  /** Precedes any other use of {@code context}, whose signature no node has seen. */
  public static void attachToContext(QuorateClient client, TransactionContext context) {
    context.getAttachment(HeaderVerification.class, () -> new HeaderVerification(client));
  }

  /** Follows a reply that a node gives only to a request with the right signature. */
  public static void recordSignedReply(TransactionContext context) {
    HeaderVerification verification = forContext(context);
    if (verification.verifier != null) {
      verification.verifier = null;
    }
  }

  /** Returns whether {@code context} is that of a call whose header no node has accepted. */
  public static boolean isUnverified(@Nullable TransactionContext context) {
    return context != null && forContext(context).verifier != null;
  }

  /**
   * Asks a node if no reply has verified the header of {@code context}. A refusal is final, and
   * makes the context rollback-only.
   *
   * @return null, or the exception of {@link QuorateClient#verifyContext}
   */
  public static @Nullable QuorateException findRefusal(TransactionContext context) {
    HeaderVerification verification = forContext(context);
    QuorateClient client = verification.verifier;
    if (client != null && verification.refusal == null) {
      try {
        client.verifyContext(context);
        verification.verifier = null;
      } catch (QuorateException failure) {
        context.markRollbackOnly("a header that no node has verified");
        verification.refusal = failure;
      }
    }
    return verification.refusal;
  }

  /** Throws the result of {@link #findRefusal}, if any. */
  public static void verifyHeader(TransactionContext context) {
    QuorateException refusal = findRefusal(context);
    if (refusal != null) {
      throw refusal;
    }
  }

  /**
   * Precedes work that commits by itself, and so sends no signed request. Applies {@link
   * #verifyHeader} to each context of {@link TransactionContext#listUnverified}.
   */
  public static void verifyBoundHeaders() {
    TransactionContext.listUnverified().forEach(HeaderVerification::verifyHeader);
  }

  private static HeaderVerification forContext(TransactionContext context) {
    return context.getAttachment(HeaderVerification.class, () -> NONE);
  }
}
