/**
 * The safety checks. They read nothing but a history directory, so a saved run can be checked
 * again. {@link dev.quorate.testkit.check.SafetyChecker} is the entry point.
 */
@NullMarked
package dev.quorate.testkit.check;

import org.jspecify.annotations.NullMarked;
