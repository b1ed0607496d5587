/** What only a leader does: it turns requests into commands, and state changes into messages. */
@NullMarked
package dev.quorate.coordinator.leader;

import org.jspecify.annotations.NullMarked;
