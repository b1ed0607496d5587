/** Refuses the requests that a saturated service could not finish in time. */
@NullMarked
package dev.quorate.spring.internal.admission;

import org.jspecify.annotations.NullMarked;
