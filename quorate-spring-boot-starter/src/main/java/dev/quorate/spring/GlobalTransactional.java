package dev.quorate.spring;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Runs a bean's method in a global transaction, which encloses any {@code @Transactional} one.
 *
 * <p>Any exception, checked or not, rolls the global transaction back. A method that began the
 * transaction returns only if it committed; otherwise it throws {@link
 * dev.quorate.client.TransactionRolledBackException} or {@link
 * dev.quorate.client.OutcomeUnknownException}. As with {@code @Transactional}, a call through
 * {@code this} is not intercepted.
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.METHOD, ElementType.TYPE})
public @interface GlobalTransactional {
  /** The timeout of a transaction that the method begins; 0 is {@code quorate.timeout}. */
  long timeoutMs() default 0;

  /**
   * A SpEL expression for the transaction's business key, such as {@code 'checkout/' + #cart.id}.
   * At most one transaction with a key commits within the cluster's outcome retention. A call waits
   * for an undecided one, and if that has committed, it throws {@link
   * dev.quorate.client.DuplicateTransactionException} instead of running the method.
   *
   * <p>All services of a cluster share one namespace, so start with the operation's name. A call
   * has no key if the value, or an operand of a concatenation, is null or an empty {@code
   * Optional}. An operand without a stable text is refused, as is a call with a key that does not
   * begin the transaction. See docs/guides/business-keys.md.
   */
  String key() default "";

  /**
   * A SpEL expression for the name of a resource in which the transaction locks a contended row,
   * such as {@code 'stock'}. Its group then decides the transaction, which shortens the time for
   * which the row is held. The begin is a wait of its own. The name has no effect if it is null, if
   * the call has a {@link #key}, or if it joins a transaction. See docs/guides/hot-rows.md.
   */
  String hotResource() default "";

  Propagation propagation() default Propagation.REQUIRED;

  /** How a method relates to its caller's global transaction. */
  enum Propagation {
    /** Joins it, or begins one if there is none. */
    REQUIRED,
    /** Joins it, and fails if there is none, as when a caller has lost the header. */
    MANDATORY,
    /** Begins an independent one, which waits for the caller's row locks like any other. */
    REQUIRES_NEW,
    /**
     * Runs outside it in a local scope, so that the method's writes and failed calls do not affect
     * it.
     */
    NOT_SUPPORTED
  }
}
