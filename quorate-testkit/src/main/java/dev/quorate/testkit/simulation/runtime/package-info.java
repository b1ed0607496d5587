/** Virtual time, processes and the network. */
@NullMarked
package dev.quorate.testkit.simulation.runtime;

import org.jspecify.annotations.NullMarked;
