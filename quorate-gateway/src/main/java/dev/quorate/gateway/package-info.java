/**
 * Offers the client over HTTP and JSON. Every request carries the state of its transaction, so a
 * restart of the gateway loses nothing. See docs/guides/gateway.md.
 */
@NullMarked
package dev.quorate.gateway;

import org.jspecify.annotations.NullMarked;
