/** Runs a leader's code on synthetic requests, so that the JVM has loaded and compiled it. */
@NullMarked
package dev.quorate.coordinator.warmup;

import org.jspecify.annotations.NullMarked;
