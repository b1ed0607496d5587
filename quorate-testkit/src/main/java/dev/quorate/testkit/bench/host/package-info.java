/** One machine's share of a benchmark: its processes, their faults and their records. */
@NullMarked
package dev.quorate.testkit.bench.host;

import org.jspecify.annotations.NullMarked;
