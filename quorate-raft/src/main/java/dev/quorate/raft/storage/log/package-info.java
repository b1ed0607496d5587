/** The write-ahead log: its format, group commit, retention and recovery. */
@NullMarked
package dev.quorate.raft.storage.log;

import org.jspecify.annotations.NullMarked;
