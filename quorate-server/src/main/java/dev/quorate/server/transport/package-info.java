/** The Netty runtime: event loops, framing, and the connections of clients, peers and operators. */
@NullMarked
package dev.quorate.server.transport;

import org.jspecify.annotations.NullMarked;
