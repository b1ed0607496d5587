package dev.quorate.examples.checkout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The processes of one test, with their logs in its directory. */
final class ChildProcesses implements AutoCloseable {
  /** The first run of {@code bin/quorate} builds the project. */
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);

  private final Path directory;
  private final Deque<Process> processes = new ArrayDeque<>();

  ChildProcesses(Path directory) {
    this.directory = directory;
  }

  record Child(Process process, Path logFile) {
    String readLog() throws IOException {
      return Files.readString(logFile);
    }

    /** Returns the first group of {@code regex} once the log contains it. */
    String waitForLog(String regex) throws IOException {
      Pattern pattern = Pattern.compile(regex);
      await()
          .atMost(START_TIMEOUT)
          .until(() -> !process.isAlive() || pattern.matcher(readLog()).find());
      Matcher matcher = pattern.matcher(readLog());
      assertThat(matcher.find()).as("%s in:%n%s", regex, readLog()).isTrue();
      return matcher.group(1);
    }
  }

  Child startProcess(List<String> command) throws IOException {
    Path logFile = directory.resolve("process-" + processes.size() + ".log");
    processes.push(
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start());
    return new Child(processes.getFirst(), logFile);
  }

  void runToCompletion(String... command) throws IOException, InterruptedException {
    Child child = startProcess(List.of(command));
    assertThat(child.process().waitFor()).as(child.readLog()).isZero();
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
