/** Coordinator nodes: the production node core, Raft and storage on simulated disks. */
@NullMarked
package dev.quorate.testkit.simulation.cluster;

import org.jspecify.annotations.NullMarked;
