/** Measures {@code examples/checkout} without a coordinator, with Quorate and with Seata. */
@NullMarked
package dev.quorate.checkout;

import org.jspecify.annotations.NullMarked;
