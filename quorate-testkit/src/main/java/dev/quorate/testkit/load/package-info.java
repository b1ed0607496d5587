/**
 * The initiators: open-loop arrivals, the plan of each transaction and its execution as a chain of
 * callbacks. {@link dev.quorate.testkit.load.LoadWorker} is the entry point.
 */
@NullMarked
package dev.quorate.testkit.load;

import org.jspecify.annotations.NullMarked;
