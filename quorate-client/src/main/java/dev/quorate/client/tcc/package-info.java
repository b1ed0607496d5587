/**
 * Try-confirm-cancel branches, for steps that are not SQL. Start with {@link
 * dev.quorate.client.tcc.TccParticipant}.
 */
@NullMarked
package dev.quorate.client.tcc;

import org.jspecify.annotations.NullMarked;
