package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.CoordinatorSettings;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.server.config.NodeConfigFile;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeConfigureTest {
  @Test
  void newNodeKeepsTheOutcomeRetention(@TempDir Path directory) throws Exception {
    CoordinatorSettings settings = new CoordinatorSettings(Duration.ofDays(2), 100, 100);
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(directory, 1, 1, config -> config.withCoordinator(settings), null)) {
      InProcessCommands.runCommand(
          0,
          "node",
          "configure",
          2,
          "127.0.0.1:1",
          "--directory",
          directory,
          "--seeds",
          cluster.getSeeds().getFirst());
    }

    assertThat(
            NodeConfigFile.read(directory.resolve("node-2.toml")).coordinator().outcomeRetention())
        .isEqualTo(settings.outcomeRetention());
  }
}
