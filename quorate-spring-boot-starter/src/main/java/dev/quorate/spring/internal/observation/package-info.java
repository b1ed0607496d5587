/** Metrics, tracing spans and the health indicator. */
@NullMarked
package dev.quorate.spring.internal.observation;

import org.jspecify.annotations.NullMarked;
