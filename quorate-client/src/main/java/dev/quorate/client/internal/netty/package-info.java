/** Runs the client core on Netty event loops and sockets. It is not public API. */
@NullMarked
package dev.quorate.client.internal.netty;

import org.jspecify.annotations.NullMarked;
