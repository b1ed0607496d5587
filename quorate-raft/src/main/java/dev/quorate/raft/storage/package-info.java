/**
 * Durable state of a node: the data directory, one write-ahead log shared by all groups, and
 * snapshot files.
 *
 * <p>A node opens its storage once, creates one {@link dev.quorate.raft.storage.LogChannel} per
 * event loop, and opens one {@link dev.quorate.raft.storage.GroupStorage} per replica on the
 * channel of its loop. The formats and limits are in {@code docs/internals/storage.md}.
 */
@NullMarked
package dev.quorate.raft.storage;

import org.jspecify.annotations.NullMarked;
