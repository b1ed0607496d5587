/**
 * The deterministic part of a node: it hosts groups and routes messages.
 *
 * <p>Start with {@link dev.quorate.server.core.LoopCore}. Nothing here uses a socket, a thread or a
 * clock of its own, so a simulator can run it.
 */
@NullMarked
package dev.quorate.server.core;

import org.jspecify.annotations.NullMarked;
