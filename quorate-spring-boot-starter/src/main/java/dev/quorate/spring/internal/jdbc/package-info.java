/** The wrapping of data source beans. */
@NullMarked
package dev.quorate.spring.internal.jdbc;

import org.jspecify.annotations.NullMarked;
