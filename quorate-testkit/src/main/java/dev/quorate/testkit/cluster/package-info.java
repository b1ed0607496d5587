/** Child processes that never outlive their parent, and local clusters of coordinator processes. */
@NullMarked
package dev.quorate.testkit.cluster;

import org.jspecify.annotations.NullMarked;
