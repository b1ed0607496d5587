/** Internal. The JDBC objects that an application receives. */
@NullMarked
package dev.quorate.jdbc.internal.proxy;

import org.jspecify.annotations.NullMarked;
