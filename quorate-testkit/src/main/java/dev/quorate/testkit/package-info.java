/** Workload runner, checkout services, fault injection, history checker and simulator. */
@NullMarked
package dev.quorate.testkit;

import org.jspecify.annotations.NullMarked;
