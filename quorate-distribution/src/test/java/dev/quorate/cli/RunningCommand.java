package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.quorate.testkit.cluster.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A {@code quorate} process whose output goes to files. */
final class RunningCommand {
  static final Duration TIMEOUT = Duration.ofMinutes(10);

  private final Path outputFile;
  private final Path errorFile;
  private final Process process;

  RunningCommand(ProcessBuilder builder, Path filePrefix) throws IOException {
    outputFile = Path.of(filePrefix + ".out");
    errorFile = Path.of(filePrefix + ".err");
    process = builder.redirectOutput(outputFile.toFile()).redirectError(errorFile.toFile()).start();
  }

  String readOutput() {
    return readText(outputFile);
  }

  String readErrors() {
    return readText(errorFile);
  }

  JsonNode parseLastLine() {
    return Json.parseValue(readOutput().lines().toList().getLast(), JsonNode.class);
  }

  List<ProcessHandle> listChildren() {
    return process.children().toList();
  }

  RunningCommand awaitOutput(String expectedText) {
    await().atMost(TIMEOUT).until(() -> !process.isAlive() || readOutput().contains(expectedText));
    assertThat(readOutput()).as(readErrors()).contains(expectedText);
    return this;
  }

  RunningCommand assertExitCode(int expectedExitCode) {
    await().atMost(TIMEOUT).until(() -> !process.isAlive());
    assertThat(process.exitValue())
        .as("%s%n%s", readOutput(), readErrors())
        .isEqualTo(expectedExitCode);
    return this;
  }

  /** Sends SIGTERM and waits for the exit. */
  void terminateProcess() {
    process.destroy();
    await().atMost(TIMEOUT).until(() -> !process.isAlive());
  }

  /** Sends SIGKILL and waits for the exit. */
  void killProcess() {
    process.destroyForcibly().onExit().join();
  }

  /** A killed orphan stays a zombie, which has no command, where PID 1 does not reap it. */
  static void awaitExits(List<ProcessHandle> processes) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                processes.stream()
                    .allMatch(handle -> !handle.isAlive() || handle.info().command().isEmpty()));
  }

  private static String readText(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
