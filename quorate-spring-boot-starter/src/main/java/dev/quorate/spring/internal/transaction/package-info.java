/** The advice behind {@link dev.quorate.spring.GlobalTransactional}. */
@NullMarked
package dev.quorate.spring.internal.transaction;

import org.jspecify.annotations.NullMarked;
