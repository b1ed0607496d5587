/** The propagation of transactions to executor beans. */
@NullMarked
package dev.quorate.spring.executor;

import org.jspecify.annotations.NullMarked;
