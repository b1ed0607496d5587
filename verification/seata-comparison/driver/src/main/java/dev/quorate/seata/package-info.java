/**
 * Runs a workload file on Apache Seata. {@link dev.quorate.seata.SeataBenchCommand} is the entry
 * point. No class of this package refers to a class of Seata.
 */
@NullMarked
package dev.quorate.seata;

import org.jspecify.annotations.NullMarked;
