/** Mutual TLS: identities in certificates, PEM files and the built-in certificate authority. */
@NullMarked
package dev.quorate.server.security;

import org.jspecify.annotations.NullMarked;
