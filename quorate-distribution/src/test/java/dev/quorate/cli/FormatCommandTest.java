package dev.quorate.cli;

import static dev.quorate.cli.InProcessCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.server.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FormatCommandTest {
  @Test
  void statusShowsTheVersionThatEnableSets(@TempDir Path directory) throws IOException {
    try (EmbeddedCluster cluster =
        EmbeddedCluster.startAtFormatVersion(directory, 1, 2, FormatVersions.V4)) {
      String seeds = "--seeds=" + cluster.getSeeds().getFirst();
      assertThat(runCommand(0, "status", seeds))
          .contains("The format version is 4.", "`quorate format-version enable 5`");
      assertThat(runCommand(0, "format-version", "enable", 5, seeds))
          .contains("has format version 5");
      assertThat(runCommand(0, "format-version", "enable", 5, seeds))
          .contains("has format version 5");
      assertThat(runCommand(0, "status", seeds))
          .contains("The format version is 5.")
          .doesNotContain("enable");
      assertThat(runCommand(1, "format-version", "enable", 4, seeds))
          .contains("cannot return to version 4");
    }
  }
}
