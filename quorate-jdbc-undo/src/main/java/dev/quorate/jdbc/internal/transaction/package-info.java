/** Internal. Local transactions: global locks, replay after a conflict, commit and vote. */
@NullMarked
package dev.quorate.jdbc.internal.transaction;

import org.jspecify.annotations.NullMarked;
