package dev.quorate.spring.async;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares that no undecided global transaction completes a handler's asynchronous result, other
 * than the transaction that the request itself has joined. That is true of the future of an
 * {@code @Async @GlobalTransactional} method, which Spring completes after the decision.
 *
 * <p>It applies to a handler method, to all handlers of a class, or to the {@code @Bean} method of
 * a {@code RouterFunction}. If code inside a transaction completes the result, return a {@link
 * TransactionalFuture} or a {@link TransactionalDeferredResult} instead.
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.METHOD, ElementType.TYPE})
public @interface IndependentResult {}
