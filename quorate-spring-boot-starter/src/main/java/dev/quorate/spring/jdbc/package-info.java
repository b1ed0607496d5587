/** The wrapping of data source beans. */
@NullMarked
package dev.quorate.spring.jdbc;

import org.jspecify.annotations.NullMarked;
