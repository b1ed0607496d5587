package dev.quorate.testkit.bench.host;

import dev.quorate.testkit.cluster.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The layout of the files that a benchmark writes on one machine. */
public record OutputDirectory(Path root) {
  private static final String MARKER_FILE = ".quorate-bench";

  /**
   * Marks the directory as a benchmark's. It must be empty or marked, because runs delete in it.
   */
  public void claimDirectory() throws IOException {
    Path marker = root.resolve(MARKER_FILE);
    if (!Files.exists(marker)) {
      if (!Directories.listEntries(root).isEmpty()) {
        throw new IllegalArgumentException(
            "--output " + root + " is neither empty nor the output of an earlier run");
      }
      Files.createFile(marker);
    }
  }

  /** Returns the directory of the coordinators' logs and the databases. */
  public Path getDataDirectory() {
    return root.resolve("data");
  }

  public Path getDatabaseFile(String databaseName) {
    return getDataDirectory().resolve(databaseName + ".db");
  }

  public Path getHistoryDirectory() {
    return root.resolve("history");
  }

  /** Returns where the controller gathers the timing records of all machines. */
  public Path getCollectedHistoryDirectory() {
    return root.resolve("collected-history");
  }

  public Path getLogDirectory() {
    return root.resolve("logs");
  }

  /** Returns where a run on one machine keeps its cluster's configuration. */
  public Path getClusterDirectory() {
    return root.resolve("cluster");
  }

  public Path getReportFile() {
    return root.resolve("report.json");
  }

  /** Returns the file that lists what the fault injector did, on the clock of the history. */
  public Path getFaultFile() {
    return root.resolve("faults.txt");
  }

  public Path getThroughputFile() {
    return root.resolve("throughput.csv");
  }

  public Path getPlotFile() {
    return root.resolve("timeline.svg");
  }

  /** Resolves a name that another machine sent. */
  Path resolveHistoryFile(String name) {
    Path file = getHistoryDirectory().resolve(name).normalize();
    if (!getHistoryDirectory().equals(file.getParent())) {
      throw new IllegalArgumentException("name must be a file name, but is " + name);
    }
    return file;
  }

  void deleteEarlierRun() {
    List.of(
            getCollectedHistoryDirectory(),
            getClusterDirectory(),
            getReportFile(),
            getFaultFile(),
            getPlotFile())
        .forEach(Directories::deleteTree);
    for (Path directory : List.of(getDataDirectory(), getHistoryDirectory(), getLogDirectory())) {
      Directories.deleteTree(directory);
      Directories.createTree(directory);
    }
  }
}
