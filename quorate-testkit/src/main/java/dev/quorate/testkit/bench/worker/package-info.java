/** The main classes of the service and load processes, and the interfaces that they serve. */
@NullMarked
package dev.quorate.testkit.bench.worker;

import org.jspecify.annotations.NullMarked;
