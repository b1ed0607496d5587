/** Node runtime, transport, security, metrics and administration. */
@NullMarked
package dev.quorate.server;

import org.jspecify.annotations.NullMarked;
