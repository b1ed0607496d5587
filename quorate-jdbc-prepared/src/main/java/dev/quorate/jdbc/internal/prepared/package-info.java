/** The connections, the SQL and the phase two of prepared branches. */
@NullMarked
package dev.quorate.jdbc.internal.prepared;

import org.jspecify.annotations.NullMarked;
