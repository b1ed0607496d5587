/** The participant's side of phase two, for any store of branches. */
@NullMarked
package dev.quorate.client.internal.participant;

import org.jspecify.annotations.NullMarked;
