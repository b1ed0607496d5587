/** Internal. Collections for the state that every local transaction creates. */
@NullMarked
package dev.quorate.jdbc.internal.collection;

import org.jspecify.annotations.NullMarked;
