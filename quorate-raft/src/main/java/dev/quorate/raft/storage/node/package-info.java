/** The entry point for a node: it connects the directory, the log and the snapshots. */
@NullMarked
package dev.quorate.raft.storage.node;

import org.jspecify.annotations.NullMarked;
