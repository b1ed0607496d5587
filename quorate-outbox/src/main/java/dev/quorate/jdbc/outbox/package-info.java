/** Events that are stored with a transaction and delivered after its commit. */
@NullMarked
package dev.quorate.jdbc.outbox;

import org.jspecify.annotations.NullMarked;
