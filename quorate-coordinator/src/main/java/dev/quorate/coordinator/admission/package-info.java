/** The admission of new transactions under overload. */
@NullMarked
package dev.quorate.coordinator.admission;

import org.jspecify.annotations.NullMarked;
