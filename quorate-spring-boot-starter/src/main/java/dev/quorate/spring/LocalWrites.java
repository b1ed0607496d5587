package dev.quorate.spring;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares that a bean's method, and the code and tasks that it starts, may write outside global
 * transactions. Such a write is refused otherwise, because it may have lost its transaction.
 *
 * <p>It has no effect while a global transaction is bound: the writes then belong to that
 * transaction. Only {@link GlobalTransactional.Propagation#NOT_SUPPORTED} leaves one.
 *
 * <p>Annotate the entry point, such as a handler or a scheduled job. A method that global
 * transactions also call would accept a caller that has lost its transaction. As with
 * {@code @Transactional}, a call through {@code this} is not intercepted.
 *
 * <p>It also covers a lambda that the method returns as a {@code Callable}, {@code
 * StreamingResponseBody}, {@code CommandLineRunner} or {@code ApplicationRunner}. On a Spring test
 * or its class, it covers the test, its setup and its {@code @Sql} scripts.
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.METHOD, ElementType.TYPE})
public @interface LocalWrites {}
