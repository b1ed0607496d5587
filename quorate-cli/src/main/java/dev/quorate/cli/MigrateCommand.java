package dev.quorate.cli;

import dev.quorate.jdbc.internal.migration.OutsideMigration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a migration tool or a script that does not use the wrapper. */
@Command(
    name = "migrate",
    showEndOfOptionsDelimiterInUsageHelp = true,
    description = {
      "Run a command while no global transaction has an unsettled write in a database.",
      "Global writes to the database wait until it ends. Exits with the command's exit code."
    })
final class MigrateCommand extends Subcommand {
  /** A process that a signal ends has this exit code plus the signal's number. */
  private static final int SIGNAL_EXIT_CODE_BASE = 128;

  private static final int MAX_SIGNAL_NUMBER = 64;

  /** The exit code of timeout(1) after it has sent a signal. */
  private static final int TIMEOUT_EXIT_CODE = 124;

  @Parameters(
      index = "0",
      paramLabel = "JDBC_URL",
      description = "The database. Its account must be able to alter quorate_undo.")
  private String jdbcUrl = "";

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "COMMAND",
      description = "The program and its arguments, after `--`.")
  private List<String> command = new ArrayList<>();

  @Mixin private final DatabaseAccount account = new DatabaseAccount();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "The wait for unsettled writes, and for statements that outlast the program. The default is ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 60;

  private int exitCode = ExitCode.SOFTWARE;

  @Override
  public Integer call() throws SQLException, IOException {
    if (timeoutSeconds < 1) {
      throw new IllegalArgumentException("--timeout must be at least 1, but is " + timeoutSeconds);
    }
    // On SIGINT and SIGTERM, the JVM waits until the command has reported the database's state.
    Thread commandThread = Thread.currentThread();
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  if (!completion.isDone()) {
                    commandThread.interrupt();
                    completion.join();
                  }
                }));
    try {
      OutsideMigration.runProgram(
          account.createDataSource(jdbcUrl), Duration.ofSeconds(timeoutSeconds), this::runProcess);
      return exitCode;
    } catch (CancellationException cancellation) {
      getErrorOutput()
          .printf(
              "quorate migrate: %s, so its statement or a child process may still run, and the database rejects global writes. Once they have ended, run the migration again, or `quorate migrate JDBC_URL -- true`%n",
              cancellation.getMessage())
          .flush();
      return exitCode == ExitCode.OK ? ExitCode.SOFTWARE : exitCode;
    } finally {
      completion.complete(true);
    }
  }

  /** Returns whether the program has succeeded. */
  private boolean runProcess() {
    if (Thread.interrupted()) {
      return false;
    }
    Process process;
    try {
      process = new ProcessBuilder(command).inheritIO().start();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure.getMessage(), failure);
    }
    try {
      exitCode = process.waitFor();
    } catch (InterruptedException shutdown) {
      List<ProcessHandle> processes =
          Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList();
      processes.forEach(ProcessHandle::destroy);
      process.onExit().join();
      throw new CancellationException("The program was terminated");
    }
    if (exitCode == TIMEOUT_EXIT_CODE
        || (exitCode > SIGNAL_EXIT_CODE_BASE
            && exitCode <= SIGNAL_EXIT_CODE_BASE + MAX_SIGNAL_NUMBER)) {
      throw new CancellationException("A signal ended the program with exit code " + exitCode);
    }
    return exitCode == ExitCode.OK;
  }
}
