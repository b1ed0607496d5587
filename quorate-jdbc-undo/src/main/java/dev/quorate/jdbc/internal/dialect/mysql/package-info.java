/** The dialects of MariaDB 10.6 and later and of MySQL 8.0.29 and later, with either driver. */
@NullMarked
package dev.quorate.jdbc.internal.dialect.mysql;

import org.jspecify.annotations.NullMarked;
