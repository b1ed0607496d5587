/** Consensus core, write-ahead log and snapshots. */
@NullMarked
package dev.quorate.raft;

import org.jspecify.annotations.NullMarked;
