/** Runs the unchanged services of {@code examples/checkout} in Seata's AT mode. */
@NullMarked
package dev.quorate.seata.adapter;

import org.jspecify.annotations.NullMarked;
