/** What the wrapper needs to know about a database product. Each product has a subpackage. */
@NullMarked
package dev.quorate.jdbc.internal.dialect;

import org.jspecify.annotations.NullMarked;
