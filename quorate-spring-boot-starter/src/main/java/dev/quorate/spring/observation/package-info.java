/** Metrics, tracing spans and the health indicator. */
@NullMarked
package dev.quorate.spring.observation;

import org.jspecify.annotations.NullMarked;
