/** The rules for calls between services, which every protocol shares. */
@NullMarked
package dev.quorate.spring.remote;

import org.jspecify.annotations.NullMarked;
