/**
 * Fault injection. The production code runs unchanged: faults enter through signals, the data
 * directory, a wrapped disk, a channel handler and a Java agent.
 */
@NullMarked
package dev.quorate.testkit.fault;

import org.jspecify.annotations.NullMarked;
