/** Asynchronous results that no client sees before the decision of their transaction. */
@NullMarked
package dev.quorate.spring.async;

import org.jspecify.annotations.NullMarked;
