/** Internal. Cached table definitions, with the row images and lock keys that follow from them. */
@NullMarked
package dev.quorate.jdbc.internal.catalog;

import org.jspecify.annotations.NullMarked;
