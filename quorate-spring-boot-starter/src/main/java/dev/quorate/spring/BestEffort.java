package dev.quorate.spring;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares that a callback which follows a global commit may be lost. It then waits in memory: a
 * crash loses it, and its exception is only logged.
 *
 * <p>Put it on a {@code @TransactionalEventListener} method, on {@code afterCommit} or {@code
 * afterCompletion} of a {@code TransactionSynchronization}, or on their class. Without it, a
 * listener's event is stored, and a synchronization is refused. See docs/guides/events.md.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.METHOD, ElementType.TYPE})
public @interface BestEffort {}
