package dev.quorate.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.quorate.coordinator.CoordinatorSettings;
import dev.quorate.raft.RaftSettings;
import dev.quorate.raft.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeConfigFileTest {
  private static final String MINIMAL =
      """
      node_id = 1
      data_directory = "data"

      [cluster]
      id = "shop"
      group_count = 12
      replicas_per_group = 1

      [[cluster.nodes]]
      id = 1
      address = "localhost:7450"
      """;
  private static final ClusterConfig CLUSTER =
      new ClusterConfig("shop", 12, 1, List.of(new NodeEndpoint(1, Address.parse("localhost"))));

  /** A row of the manual with field names and their literal defaults. */
  private static final Pattern DEFAULT_ROW =
      Pattern.compile("(?m)^\\| (`[^|]+`) \\| ([0-9, ]+|true|false|`[^|]+`) \\|");

  @TempDir Path directory;

  @Test
  void minimalFileGetsDefaultsAndPathsRelativeToItself() throws IOException {
    assertThat(readText(MINIMAL))
        .isEqualTo(NodeConfig.create(1, directory.resolve("data"), CLUSTER));
  }

  @Test
  void filesOfEarlierReleasesAreReadWithAnyClusterIdAndHeaderKey() throws IOException {
    String withoutKey =
        MINIMAL
            + "[tls]\nca_certificate_file = 'a'\ncertificate_file = 'b'\nprivate_key_file = 'c'\n";
    String withKey = withoutKey.replace("group_count", "header_key = 'key'\ngroup_count");

    assertThat(readText(withoutKey).cluster()).isEqualTo(CLUSTER);
    assertThat(readText(withKey).cluster()).isEqualTo(CLUSTER);
  }

  @Test
  void defaultsAreNotWritten() throws IOException {
    Path file = directory.resolve("node.toml");
    NodeConfigFile.write(NodeConfig.create(1, Path.of("data"), CLUSTER), file);

    assertThat(file).hasContent(MINIMAL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"runtime", "coordinator", "raft", "storage"})
  void documentedDefaultsAreTheDefaults(String tableName) throws IOException {
    String section =
        Files.readString(Path.of("../docs/reference/configuration.md"))
            .split(Pattern.quote("## `[" + tableName + "]`"), -1)[1]
            .split("\n## ", -1)[0];
    StringBuilder settings = new StringBuilder();
    for (MatchResult row : DEFAULT_ROW.matcher(section).results().toList()) {
      String[] fields = row.group(1).replace("`", "").split(", ", -1);
      String[] values = row.group(2).replace("`", "").split(", ", -1);
      for (int index = 0; index < fields.length; index++) {
        settings.append(fields[index]).append(" = ").append(values[index]).append('\n');
      }
    }

    assertThat(settings).isNotEmpty();
    assertThat(readText(MINIMAL + "[" + tableName + "]\n" + settings)).isEqualTo(readText(MINIMAL));
  }

  @Test
  void byteOrderMarkAndCrlfReadLikeACleanFile() throws IOException {
    assertThat(readText("\uFEFF" + MINIMAL.replace("\n", "\r\n"))).isEqualTo(readText(MINIMAL));
  }

  @Test
  void pollingNeedsItsSettingAndEightProcessors() throws IOException {
    assertThat(readText(MINIMAL).runtime().mayPoll(8)).isTrue();
    assertThat(readText(MINIMAL).runtime().mayPoll(7)).isFalse();
    assertThat(readText(MINIMAL + "\n[runtime]\nbusy_poll = false").runtime().mayPoll(8)).isFalse();
  }

  @Test
  void everySettingSurvivesWritingAndReading() throws IOException {
    Path awkward = directory.resolve("a \"quoted\" back\\slash\ttab");
    NodeConfig config =
        NodeConfig.create(1, awkward, CLUSTER)
            .withTls(
                new TlsConfig(
                    awkward.resolve("ca"), awkward.resolve("pem"), awkward.resolve("key")))
            .withRuntime(
                new RuntimeConfig(
                    Address.parse("[::]:1"), 2, 3, 64, false, false, Duration.ofHours(1)))
            .withCoordinator(new CoordinatorSettings(Duration.ofMinutes(5), 6, 7))
            .withRaft(RaftSettings.DEFAULTS.withElectionTimeoutMs(1_000))
            .withStorage(StorageSettings.SMALL);
    Path file = directory.resolve("node.toml");
    NodeConfigFile.write(config, file);

    assertThat(NodeConfigFile.read(file)).isEqualTo(config);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          node_id = 1      | nodeid = 1             | nodeid: unknown field
          node_id = 1      | ''                     | node_id: required field is missing
          node_id = 1      | node_id = 2            | cluster.nodes has no node with that id
          node_id = 1      | node_id = "1"          | node_id: expected an integer
          node_id = 1      | node_id = 1.5          | node_id: expected an integer
          node_id = 1      | node_id = 99999999999  | node_id
          node_id = 1      | node_id = = 1          | line 1
          group_count = 12 | group_count = 0        | cluster: group_count must be between 1 and 2048
          _group = 1       | _group = 2             | replicas_per_group must be 1, 3 or 5
          address =        | adress =               | cluster.nodes[0].adress: unknown field
          :7450            | :99999                 | cluster.nodes[0].address: port must be between
          localhost        | local host             | is not a host name
          "data"           | ""                     | data_directory: expected a non-empty string
          "shop"           | ""                     | cluster.id: expected a non-empty string
          "shop"           | “shop”                 | line 5, which contains LEFT DOUBLE QUOTATION MARK
          node_id =        | node_id\u00a0=         | line 1, which contains NO-BREAK SPACE
          """)
  void invalidFieldIsNamed(String original, String replacement, String message) {
    assertReadFails(MINIMAL.replace(original, replacement), message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          runtime     | event_loops = 2           | runtime.event_loops: unknown field
          runtime     | balance_leaders = 1       | runtime.balance_leaders: expected true or false
          coordinator | outcome_retention = 3600  | coordinator.outcome_retention: expected a duration
          raft        | election_timeout_ms = 1   | raft: expected heartbeat_interval_ms >= 1
          tls         | certificate_file = "a"    | tls.ca_certificate_file: required field is missing
          metrix      | port = 1                  | metrix: unknown field
          """)
  void invalidOptionalTableIsNamed(String table, String setting, String message) {
    assertReadFails(MINIMAL + "[" + table + "]\n" + setting, message);
  }

  @Test
  void missingFileIsNamed() {
    assertThatExceptionOfType(ConfigException.class)
        .isThrownBy(() -> NodeConfigFile.read(directory.resolve("absent.toml")))
        .withMessageEndingWith("absent.toml: the file does not exist");
  }

  private void assertReadFails(String text, String message) {
    assertThatExceptionOfType(ConfigException.class)
        .isThrownBy(() -> readText(text))
        .withMessageContainingAll("node.toml: ", message);
  }

  private NodeConfig readText(String text) throws IOException {
    return NodeConfigFile.read(Files.writeString(directory.resolve("node.toml"), text));
  }
}
