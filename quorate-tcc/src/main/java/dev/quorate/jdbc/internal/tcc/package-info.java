/** An operator's access to stored try-confirm-cancel branches. */
@NullMarked
package dev.quorate.jdbc.internal.tcc;

import org.jspecify.annotations.NullMarked;
