/**
 * {@code quorate demo}: a short benchmark whose result is read back from the databases with SQL.
 */
@NullMarked
package dev.quorate.testkit.demo;

import org.jspecify.annotations.NullMarked;
