/** The state that the starter keeps for a transaction context and its threads. */
@NullMarked
package dev.quorate.spring.internal.context;

import org.jspecify.annotations.NullMarked;
