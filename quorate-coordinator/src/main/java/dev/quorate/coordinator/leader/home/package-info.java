/** The leader in its home role: begins, decisions, deadlines and outcomes. */
@NullMarked
package dev.quorate.coordinator.leader.home;

import org.jspecify.annotations.NullMarked;
