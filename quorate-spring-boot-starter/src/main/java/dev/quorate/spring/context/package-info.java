/** The state that the starter keeps for a transaction context and its threads. */
@NullMarked
package dev.quorate.spring.context;

import org.jspecify.annotations.NullMarked;
