/**
 * The client's logic, without sockets, threads or a clock: {@link
 * dev.quorate.client.internal.core.ClientEnvironment} injects them, so the simulator runs this code
 * too. It is not public API.
 */
@NullMarked
package dev.quorate.client.internal.core;

import org.jspecify.annotations.NullMarked;
