/** Connections, routing, retries, global transactions and the phase-two worker. */
@NullMarked
package dev.quorate.client;

import org.jspecify.annotations.NullMarked;
