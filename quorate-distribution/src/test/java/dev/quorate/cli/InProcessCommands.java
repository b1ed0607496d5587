package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** Runs the {@code quorate} command in the test's own JVM. */
final class InProcessCommands {
  private InProcessCommands() {}

  /** Returns standard output and standard error. */
  static String runCommand(int expectedExitCode, Object... arguments) {
    StringWriter output = new StringWriter();
    int exitCode =
        QuorateCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    assertThat(exitCode).as("exit code after: %s", output).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
