/** The propagation of transactions over HTTP. */
@NullMarked
package dev.quorate.spring.http;

import org.jspecify.annotations.NullMarked;
