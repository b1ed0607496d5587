/**
 * A deterministic simulator of the whole system: one seed fixes the topology, the workload, the
 * faults and the order of all events.
 */
@NullMarked
package dev.quorate.testkit.simulation;

import org.jspecify.annotations.NullMarked;
