/** The file operations that storage needs, and their implementation on the real file system. */
@NullMarked
package dev.quorate.raft.storage.disk;

import org.jspecify.annotations.NullMarked;
