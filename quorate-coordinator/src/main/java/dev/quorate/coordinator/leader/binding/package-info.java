/** Which clients and which database server a resource name stands for. */
@NullMarked
package dev.quorate.coordinator.leader.binding;

import org.jspecify.annotations.NullMarked;
