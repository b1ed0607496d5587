/** The stored form of the values that actions and events carry. */
@NullMarked
package dev.quorate.client.internal.json;

import org.jspecify.annotations.NullMarked;
