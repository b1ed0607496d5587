/** Turns a run's history and process samples into figures, verdicts and plots. */
@NullMarked
package dev.quorate.testkit.report;

import org.jspecify.annotations.NullMarked;
