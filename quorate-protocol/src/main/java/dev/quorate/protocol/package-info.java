/** Wire schema, identifiers and framing. */
@NullMarked
package dev.quorate.protocol;

import org.jspecify.annotations.NullMarked;
