package dev.quorate.jdbc.internal.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A new row of the event table, without the {@code transaction_id} that its writer adds.
 *
 * @param values those of {@link #COLUMNS}: each is a {@code Long}, a {@code String}, a {@code
 *     byte[]}, or null in a binary column
 * @param sizeBytes an upper bound of the size of {@code values}
 */
public record EventRow(List<@Nullable Object> values, int sizeBytes) {
  public static final String TABLE_NAME = "quorate_outbox";

  /** What both modes refuse, because PostgreSQL cannot restore that value. */
  public static final String LAST_VALUE_CONSTRUCT =
      "lastval() after an event, whose sequence number it could return; use currval or generated keys";

  public static final List<String> COLUMNS =
      List.of(
          "destination_hash",
          "key_hash",
          "event_id",
          "destination",
          "topic",
          "event_key",
          "payload",
          "trace_parent");
}
