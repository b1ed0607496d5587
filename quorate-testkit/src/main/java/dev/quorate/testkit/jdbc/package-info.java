/** Times JDBC workloads through the wrapper and on the bare driver. */
@NullMarked
package dev.quorate.testkit.jdbc;

import org.jspecify.annotations.NullMarked;
