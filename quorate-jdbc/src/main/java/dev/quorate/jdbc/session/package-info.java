/** Internal. Physical connections, their transactions and the execution of composed SQL. */
@NullMarked
package dev.quorate.jdbc.session;

import org.jspecify.annotations.NullMarked;
