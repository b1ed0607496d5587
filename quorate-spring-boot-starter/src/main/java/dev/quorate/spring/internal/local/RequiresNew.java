package dev.quorate.spring.internal.local;

import org.jspecify.annotations.Nullable;
import org.springframework.transaction.TransactionDefinition;

/** What a local transaction with the propagation {@code REQUIRES_NEW} is inside a global one. */
public enum RequiresNew {
  /** A branch like any other, which a global rollback undoes. */
  BRANCH,
  /** Outside the global transaction, so neither one's rollback affects the other. */
  INDEPENDENT;

  /**
   * A read-only transaction needs no choice. It stays in the global transaction, which may write
   * what it returns and so must validate its reads.
   */
  public static boolean appliesTo(@Nullable TransactionDefinition definition) {
    return definition != null
        && definition.getPropagationBehavior() == TransactionDefinition.PROPAGATION_REQUIRES_NEW
        && !definition.isReadOnly();
  }

  /** Describes the missing setting for {@code user}, which uses {@code REQUIRES_NEW}. */
  public static String describeMissingSetting(String user) {
    return user
        + " uses REQUIRES_NEW. Set quorate.requires-new to independent if such a transaction must survive a global rollback, or to branch if it must be undone. See the upgrade steps in CHANGELOG.md";
  }
}
