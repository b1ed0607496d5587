/** An operator's access to stored branches of any kind. */
@NullMarked
package dev.quorate.jdbc.internal.repair;

import org.jspecify.annotations.NullMarked;
