/** Runs a benchmark on several machines: the address file, and host calls over mutual TLS. */
@NullMarked
package dev.quorate.testkit.bench.remote;

import org.jspecify.annotations.NullMarked;
