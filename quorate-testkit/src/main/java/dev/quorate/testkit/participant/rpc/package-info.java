/**
 * Branch calls over TCP. A load worker has one connection to each service host, which carries the
 * calls of all the host's instances. Messages share frames, and an empty frame is a ping.
 */
@NullMarked
package dev.quorate.testkit.participant.rpc;

import org.jspecify.annotations.NullMarked;
