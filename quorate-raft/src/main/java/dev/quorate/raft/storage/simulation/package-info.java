/** A deterministic in-memory disk with fault injection, for simulators and tests. */
@NullMarked
package dev.quorate.raft.storage.simulation;

import org.jspecify.annotations.NullMarked;
