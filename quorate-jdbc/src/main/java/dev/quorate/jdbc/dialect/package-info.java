/** What the wrapper needs to know about a database product. Each product has a subpackage. */
@NullMarked
package dev.quorate.jdbc.dialect;

import org.jspecify.annotations.NullMarked;
