/** How Spring's local transactions and their callbacks take part in a global transaction. */
@NullMarked
package dev.quorate.spring.internal.local;

import org.jspecify.annotations.NullMarked;
