/** Codecs and catalog helpers that the dialects of database servers share. */
@NullMarked
package dev.quorate.jdbc.internal.dialect.support;

import org.jspecify.annotations.NullMarked;
