package dev.quorate.client.internal.participant;

import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The branches of one context that stay open until its receipt or its commit request, because a
 * prepared write is invisible even to its own transaction (P1). Thread-safe.
 */
public final class OpenBranches {
  private static final Logger LOGGER = LoggerFactory.getLogger(OpenBranches.class);

  /** The work of one context in one database. */
  public interface OpenBranch {
    /**
     * Prepares the work and votes. It blocks, and does nothing once the branch has ended.
     *
     * @throws Exception if the branch has failed; its context is then rollback-only
     */
    void prepareBranch() throws Exception;

    /** Starts to roll back the work unless it is prepared. It does not block. */
    void abortBranch();
  }

  private final Map<Resource, OpenBranch> branchesByResource = new ConcurrentHashMap<>();

  private final AtomicInteger localCommitCount = new AtomicInteger();

  private OpenBranches() {}

  /** Returns the branch of {@code context} in {@code resource}, which is created once. */
  public static OpenBranch getBranch(
      TransactionContext context, Resource resource, Supplier<OpenBranch> factory) {
    return context
        .getAttachment(OpenBranches.class, OpenBranches::new)
        .branchesByResource
        .computeIfAbsent(resource, unused -> factory.get());
  }

  /** Notes that a local transaction that may have written has committed within its branch. */
  public static void recordLocalCommit(TransactionContext context) {
    context.getAttachment(OpenBranches.class, OpenBranches::new).localCommitCount.incrementAndGet();
  }

  /** Returns the number of {@link #recordLocalCommit} calls for {@code context}. */
  public static int countLocalCommits(TransactionContext context) {
    OpenBranches branches = context.findAttachment(OpenBranches.class);
    return branches == null ? 0 : branches.localCommitCount.get();
  }

  /** Returns whether {@link #prepareBranches} may block. */
  public static boolean hasBranches(TransactionContext context) {
    return context.findAttachment(OpenBranches.class) != null;
  }

  /**
   * Prepares each branch, or aborts it if {@code context} is rollback-only.
   *
   * @return null, or why a branch has failed
   */
  public static @Nullable Exception prepareBranches(TransactionContext context) {
    OpenBranches branches = context.findAttachment(OpenBranches.class);
    if (branches == null) {
      return null;
    }
    Exception firstFailure = null;
    for (OpenBranch branch : branches.branchesByResource.values()) {
      try {
        if (context.isRollbackOnly()) {
          branch.abortBranch();
        } else {
          branch.prepareBranch();
        }
      } catch (Exception failure) {
        context.markRollbackOnly("a branch could not be prepared");
        firstFailure = failure;
      }
    }
    return firstFailure;
  }

  /** Like {@link #prepareBranches}, for a participant, whose response cannot carry the failure. */
  public static void prepareForReceipt(TransactionContext context) {
    Exception failure = prepareBranches(context);
    if (failure != null) {
      LOGGER.warn("A branch of transaction {} was not prepared: {}", context, failure.toString());
    }
  }

  /** Frees the connections and the database locks of the branches that are not prepared. */
  public static void abortBranches(TransactionContext context) {
    OpenBranches branches = context.findAttachment(OpenBranches.class);
    if (branches != null) {
      branches.branchesByResource.values().forEach(OpenBranch::abortBranch);
    }
  }
}
