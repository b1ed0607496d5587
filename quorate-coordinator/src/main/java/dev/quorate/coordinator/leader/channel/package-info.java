/** At-least-once delivery between the leaders of two groups. */
@NullMarked
package dev.quorate.coordinator.leader.channel;

import org.jspecify.annotations.NullMarked;
