/** The storage and delivery of the events of after-commit listeners. */
@NullMarked
package dev.quorate.spring.internal.events;

import org.jspecify.annotations.NullMarked;
