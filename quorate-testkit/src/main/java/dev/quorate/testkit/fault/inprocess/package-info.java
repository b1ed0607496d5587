/** The faulty disk, network and clock that run inside a coordinator process. */
@NullMarked
package dev.quorate.testkit.fault.inprocess;

import org.jspecify.annotations.NullMarked;
