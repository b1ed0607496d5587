package dev.quorate.testkit.command;

import dev.quorate.testkit.demo.Demo;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Run checkouts, kill a leader, and show that money and stock add up.")
public final class DemoCommand extends ProcessSubcommand {
  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      description = "Retain the logs, the history and a plot here.")
  private @Nullable Path outputDirectory;

  @Override
  public Integer call() throws IOException, SQLException {
    return Demo.runDemo(getOutput(), outputDirectory) ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
