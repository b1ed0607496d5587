/** The rules for calls between services, which every protocol shares. */
@NullMarked
package dev.quorate.spring.internal.remote;

import org.jspecify.annotations.NullMarked;
