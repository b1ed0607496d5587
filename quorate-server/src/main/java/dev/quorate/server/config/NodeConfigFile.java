package dev.quorate.server.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.quorate.coordinator.CoordinatorSettings;
import dev.quorate.raft.RaftSettings;
import dev.quorate.raft.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;

/** The TOML form of a {@link NodeConfig}. */
public final class NodeConfigFile {
  /** The tables whose fields are all optional. */
  private static final ObjectNode DEFAULT_TABLES =
      TomlRecords.convertToTable(
          Map.of(
              "runtime",
              RuntimeConfig.DEFAULTS,
              "coordinator",
              CoordinatorSettings.DEFAULTS,
              "raft",
              RaftSettings.DEFAULTS,
              "storage",
              StorageSettings.DEFAULTS));

  private NodeConfigFile() {}

  /** Reads {@code file}. Relative paths in it are relative to the directory that contains it. */
  public static NodeConfig read(Path file) throws ConfigException {
    return TomlRecords.read(file, DEFAULT_TABLES, NodeConfig.class)
        .resolveAgainst(file.toAbsolutePath().resolveSibling(""));
  }

  /** Writes {@code config} without the settings that are at their defaults. */
  public static void write(NodeConfig config, Path file) throws IOException {
    ObjectNode table = TomlRecords.convertToTable(config);
    for (Map.Entry<String, JsonNode> defaults : DEFAULT_TABLES.properties()) {
      ObjectNode settings = table.withObjectProperty(defaults.getKey());
      settings
          .properties()
          .removeIf(
              setting -> setting.getValue().equals(defaults.getValue().get(setting.getKey())));
    }
    // Only its owner can read a temporary file.
    Path temporaryFile = Files.createTempFile(file.toAbsolutePath().resolveSibling(""), null, null);
    Files.writeString(temporaryFile, TomlRecords.format(table));
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
