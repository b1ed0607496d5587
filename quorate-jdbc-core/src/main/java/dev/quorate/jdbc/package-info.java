/** DataSource wrapper with automatic undo. */
@NullMarked
package dev.quorate.jdbc;

import org.jspecify.annotations.NullMarked;
