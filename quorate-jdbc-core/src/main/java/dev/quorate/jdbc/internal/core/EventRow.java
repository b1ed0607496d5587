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
