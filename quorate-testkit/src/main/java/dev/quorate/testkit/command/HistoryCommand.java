package dev.quorate.testkit.command;

import static java.util.Objects.requireNonNull;

import dev.quorate.cli.Subcommand;
import dev.quorate.testkit.bench.host.OutputDirectory;
import dev.quorate.testkit.history.History;
import java.io.BufferedWriter;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

@Command(name = "history", description = "Print the history of a benchmark, one record per line.")
public final class HistoryCommand extends Subcommand {
  @Parameters(paramLabel = "DIRECTORY", description = "The --output directory of 'quorate bench'.")
  private @Nullable Path outputDirectory;

  @Override
  public Integer call() {
    Path historyDirectory =
        new OutputDirectory(requireNonNull(outputDirectory)).getHistoryDirectory();
    if (!Files.isDirectory(historyDirectory)) {
      throw new IllegalArgumentException(
          outputDirectory + " is not the output directory of a benchmark");
    }
    new History(historyDirectory).dumpText(new PrintWriter(new BufferedWriter(getOutput())));
    return ExitCode.OK;
  }
}
