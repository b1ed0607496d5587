/** The home group's state machine: transactions, their members, decisions and retained outcomes. */
@NullMarked
package dev.quorate.coordinator.home;

import org.jspecify.annotations.NullMarked;
