/**
 * The controller of {@code quorate bench}. {@link dev.quorate.testkit.bench.Benchmark} is the entry
 * point; it drives one {@link dev.quorate.testkit.bench.host.Host} per machine.
 */
@NullMarked
package dev.quorate.testkit.bench;

import org.jspecify.annotations.NullMarked;
