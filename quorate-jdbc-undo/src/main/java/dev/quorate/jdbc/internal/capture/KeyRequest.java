package dev.quorate.jdbc.internal.capture;

import java.util.List;

/**
 * An application's request for generated keys.
 *
 * @param columnNames empty for the driver's default columns
 */
public record KeyRequest(boolean isRequested, List<String> columnNames) {
  public static final KeyRequest NONE = new KeyRequest(false, List.of());
  public static final KeyRequest DEFAULT_COLUMNS = new KeyRequest(true, List.of());
}
