/** Health checks, Prometheus metrics and the web console, as answers to HTTP requests. */
@NullMarked
package dev.quorate.server.monitoring;

import org.jspecify.annotations.NullMarked;
