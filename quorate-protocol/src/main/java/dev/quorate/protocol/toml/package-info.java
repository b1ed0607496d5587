/** Reads TOML files for the server, the client and the test kit. It is not part of the API. */
@NullMarked
package dev.quorate.protocol.toml;

import org.jspecify.annotations.NullMarked;
