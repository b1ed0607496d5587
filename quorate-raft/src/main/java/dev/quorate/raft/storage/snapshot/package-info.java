/** Snapshot files: their format, writing, loading and transfer. */
@NullMarked
package dev.quorate.raft.storage.snapshot;

import org.jspecify.annotations.NullMarked;
