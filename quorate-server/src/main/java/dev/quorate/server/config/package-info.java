/** A node's configuration and its TOML form. */
@NullMarked
package dev.quorate.server.config;

import org.jspecify.annotations.NullMarked;
