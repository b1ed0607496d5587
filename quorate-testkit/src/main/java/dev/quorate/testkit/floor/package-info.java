/** Measures what this machine charges for one replicated, synced operation without Quorate. */
@NullMarked
package dev.quorate.testkit.floor;

import org.jspecify.annotations.NullMarked;
