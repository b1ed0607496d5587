/** Reads TOML files for the client and the test kit. It is not part of the client's API. */
@NullMarked
package dev.quorate.client.internal.toml;

import org.jspecify.annotations.NullMarked;
