/**
 * The four commands that every branch causes, stored as 64-bit words inside a message. As messages
 * of their own they were half of all allocation (journal/measurements/coordinator-cpu.md). Each
 * record documents its layout, which is part of the stored format.
 */
@NullMarked
package dev.quorate.coordinator.command;

import org.jspecify.annotations.NullMarked;
