package dev.quorate.client;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The TOML form of {@link ClientConfig}. */
final class ClientConfigFile {
  private static final List<String> TLS_FIELDS =
      List.of("ca_certificate_file", "certificate_file", "private_key_file");

  private ClientConfigFile() {}

  static ClientConfig read(Path file) {
    try {
      ClientConfig.Builder builder = ClientConfig.builder();
      for (Map.Entry<String, JsonNode> field :
          new TomlMapper().readTree(Files.readString(file)).properties()) {
        setField(builder, field.getKey(), field.getValue(), file);
      }
      return builder.build();
    } catch (JacksonException e) {
      throw new IllegalArgumentException(file + " is not valid TOML: " + e.getMessage(), e);
    } catch (IOException e) {
      throw new IllegalArgumentException(file + " is not readable: " + e, e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  private static void setField(
      ClientConfig.Builder builder, String name, JsonNode value, Path file) {
    switch (name) {
      case "seeds" -> builder.setSeeds(readTextList(name, value));
      case "client_name" -> builder.setClientName(readText(name, value));
      case "connect_timeout_ms" -> builder.setConnectTimeout(readTimeout(name, value));
      case "begin_timeout_ms" -> builder.setBeginTimeout(readTimeout(name, value));
      case "request_timeout_ms" -> builder.setRequestTimeout(readTimeout(name, value));
      case "lock_wait_ms" -> builder.setLockWait(readTimeout(name, value));
      case "max_batch_delay_us" ->
          builder.setMaxBatchDelay(Duration.ofNanos(1_000L * readInteger(name, value)));
      case "max_pending_requests" -> builder.setMaxPendingRequests(readInteger(name, value));
      case "tls" -> builder.setTls(readTls(value, file));
      default -> throw new IllegalArgumentException("unknown field '" + name + "'");
    }
  }

  private static ClientConfig.Tls readTls(JsonNode table, Path file) {
    for (Map.Entry<String, JsonNode> field : table.properties()) {
      if (!TLS_FIELDS.contains(field.getKey())) {
        throw new IllegalArgumentException("unknown field 'tls." + field.getKey() + "'");
      }
    }
    List<Path> paths =
        TLS_FIELDS.stream()
            .map(name -> file.resolveSibling(readText("tls." + name, table.path(name))))
            .toList();
    return new ClientConfig.Tls(paths.get(0), paths.get(1), paths.get(2));
  }

  private static List<String> readTextList(String name, JsonNode value) {
    requireType(value.isArray(), name, "an array of strings");
    List<String> elements = new ArrayList<>();
    value.forEach(element -> elements.add(readText(name + "[" + elements.size() + "]", element)));
    return elements;
  }

  private static String readText(String name, JsonNode value) {
    requireType(value.isTextual(), name, "a string");
    return value.textValue();
  }

  private static int readInteger(String name, JsonNode value) {
    requireType(value.isIntegralNumber() && value.canConvertToInt(), name, "a 32-bit integer");
    return value.intValue();
  }

  private static Duration readTimeout(String name, JsonNode value) {
    Duration timeout = Duration.ofMillis(readInteger(name, value));
    ClientConfig.convertTimeoutToMs(name, timeout);
    return timeout;
  }

  private static void requireType(boolean hasType, String name, String expectedType) {
    if (!hasType) {
      throw new IllegalArgumentException("field '" + name + "' must be " + expectedType);
    }
  }
}
