/** The propagation of transactions over gRPC. */
@NullMarked
package dev.quorate.spring.grpc;

import org.jspecify.annotations.NullMarked;
