/** The contract between the outbox and the data source whose transactions store its events. */
@NullMarked
package dev.quorate.jdbc.internal.outbox;

import org.jspecify.annotations.NullMarked;
