/** Lock requests, read validation, queue admission and deadlock detection. */
@NullMarked
package dev.quorate.coordinator.leader.lock;

import org.jspecify.annotations.NullMarked;
