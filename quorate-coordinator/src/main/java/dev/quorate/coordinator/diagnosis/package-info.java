/** What a node remembers about recent transactions that rolled back or were slow. */
@NullMarked
package dev.quorate.coordinator.diagnosis;

import org.jspecify.annotations.NullMarked;
