/** Internal. Physical connections, their transactions and the execution of composed SQL. */
@NullMarked
package dev.quorate.jdbc.internal.session;

import org.jspecify.annotations.NullMarked;
