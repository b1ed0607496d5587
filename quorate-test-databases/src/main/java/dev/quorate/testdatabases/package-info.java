/** Temporary database servers for tests and benchmarks. */
@NullMarked
package dev.quorate.testdatabases;

import org.jspecify.annotations.NullMarked;
