/**
 * A deterministic Raft implementation that tolerates lost and outdated disks.
 *
 * <p>Start with {@link dev.quorate.raft.Replica}. Clock, randomness, network and disk are injected,
 * and nothing here starts a thread. {@code docs/internals/consensus.md} describes the protocol.
 */
@NullMarked
package dev.quorate.raft;

import org.jspecify.annotations.NullMarked;
