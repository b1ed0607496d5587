/**
 * The code that calls Seata's client library. That library is a set of singletons, so each client
 * loads its own copy of it and of this package.
 */
@NullMarked
package dev.quorate.seata.client;

import org.jspecify.annotations.NullMarked;
