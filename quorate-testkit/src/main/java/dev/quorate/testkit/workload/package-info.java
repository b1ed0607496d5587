/** The workload file format: an immutable model, and the parser that validates and scales it. */
@NullMarked
package dev.quorate.testkit.workload;

import org.jspecify.annotations.NullMarked;
