/** The advice behind {@link dev.quorate.spring.GlobalTransactional}. */
@NullMarked
package dev.quorate.spring.transaction;

import org.jspecify.annotations.NullMarked;
