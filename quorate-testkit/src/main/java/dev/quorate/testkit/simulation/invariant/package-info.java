/** What a run observes, and the named invariants that check each observation. */
@NullMarked
package dev.quorate.testkit.simulation.invariant;

import org.jspecify.annotations.NullMarked;
