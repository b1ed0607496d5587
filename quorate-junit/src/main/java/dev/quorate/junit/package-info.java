/** Support for the tests of an application. See docs/guides/testing.md. */
@NullMarked
package dev.quorate.junit;

import org.jspecify.annotations.NullMarked;
