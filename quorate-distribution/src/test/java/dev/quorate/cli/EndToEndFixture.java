package dev.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an installation and a working directory, which is retained if the test fails. */
abstract class EndToEndFixture {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  Launcher launcher;

  @BeforeEach
  void installLauncher() throws IOException {
    launcher = new Launcher(directory);
  }

  @AfterEach
  void killCommands() {
    launcher.close();
  }

  static String getWorkloadPath(String name) {
    return Launcher.PROJECT_DIRECTORY.resolve("workloads").resolve(name).toString();
  }
}
