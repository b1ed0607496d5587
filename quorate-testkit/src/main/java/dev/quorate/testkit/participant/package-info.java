/**
 * The services that run a workload's branches, and what the memory and SQL kinds have in common.
 */
@NullMarked
package dev.quorate.testkit.participant;

import org.jspecify.annotations.NullMarked;
