/**
 * Participants that keep rows and undo records in memory and are called in process. They follow the
 * whole branch protocol through the real client, at a cost small enough to load the coordinators.
 */
@NullMarked
package dev.quorate.testkit.participant.memory;

import org.jspecify.annotations.NullMarked;
