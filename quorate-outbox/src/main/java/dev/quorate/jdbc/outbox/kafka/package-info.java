/** The outbox's publisher for Apache Kafka. */
@NullMarked
package dev.quorate.jdbc.outbox.kafka;

import org.jspecify.annotations.NullMarked;
