package dev.quorate.client;

import dev.quorate.protocol.Limits;
import dev.quorate.protocol.toml.TomlTable;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The TOML form of {@link ClientConfig}. */
final class ClientConfigFile {
  private ClientConfigFile() {}

  static ClientConfig read(Path file, ClientConfig.Builder defaults) {
    return TomlTable.readFile(file, table -> parseConfig(table, file, defaults));
  }

  private static ClientConfig parseConfig(
      TomlTable table, Path file, ClientConfig.Builder builder) {
    Map<String, Consumer<String>> setters = new LinkedHashMap<>();
    setters.put("seeds", field -> builder.setSeeds(table.getStrings(field)));
    setters.put("client_name", field -> builder.setClientName(table.getString(field)));
    setters.put("connect_timeout_ms", field -> builder.setConnectTimeout(getTimeout(table, field)));
    setters.put("begin_timeout_ms", field -> builder.setBeginTimeout(getTimeout(table, field)));
    setters.put("request_timeout_ms", field -> builder.setRequestTimeout(getTimeout(table, field)));
    setters.put("lock_wait_ms", field -> builder.setLockWait(getTimeout(table, field)));
    setters.put("max_batch_delay_us", field -> builder.setMaxBatchDelay(getDelay(table, field)));
    setters.put(
        "max_pending_requests",
        field -> builder.setMaxPendingRequests(table.getInteger(field, 1, Integer.MAX_VALUE)));
    setters.put("tls", field -> builder.setTls(parseTls(table.getTable(field), file)));
    table.checkFields(setters.keySet().toArray(String[]::new));
    setters.forEach(
        (field, setter) -> {
          if (table.hasField(field)) {
            setter.accept(field);
          }
        });
    return builder.build();
  }

  private static ClientConfig.Tls parseTls(TomlTable table, Path file) {
    table.checkFields("ca_certificate_file", "certificate_file", "private_key_file");
    return new ClientConfig.Tls(
        file.resolveSibling(table.getString("ca_certificate_file")),
        file.resolveSibling(table.getString("certificate_file")),
        file.resolveSibling(table.getString("private_key_file")));
  }

  private static Duration getTimeout(TomlTable table, String field) {
    return Duration.ofMillis(table.getInteger(field, 1, Limits.MAX_TIMEOUT_MS));
  }

  private static Duration getDelay(TomlTable table, String field) {
    return Duration.of(
        table.getInteger(field, 0, ClientConfig.MAX_BATCH_DELAY_US), ChronoUnit.MICROS);
  }
}
