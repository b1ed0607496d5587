/** The layout of a data directory, its markers, and the execution of disk tasks. */
@NullMarked
package dev.quorate.raft.storage.directory;

import org.jspecify.annotations.NullMarked;
