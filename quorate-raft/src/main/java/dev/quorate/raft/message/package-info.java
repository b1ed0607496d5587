/** The messages that the replicas of a group exchange, and their wire format. */
@NullMarked
package dev.quorate.raft.message;

import org.jspecify.annotations.NullMarked;
