/** The subcommands that the test kit adds to {@code quorate}. */
@NullMarked
package dev.quorate.testkit.command;

import org.jspecify.annotations.NullMarked;
