/** What every kind of branch needs to know about a database product. Nothing here parses SQL. */
@NullMarked
package dev.quorate.jdbc.internal.product;

import org.jspecify.annotations.NullMarked;
