/** The replicated state of a group: how a log entry is applied, and how a snapshot is stored. */
@NullMarked
package dev.quorate.coordinator.state;

import org.jspecify.annotations.NullMarked;
