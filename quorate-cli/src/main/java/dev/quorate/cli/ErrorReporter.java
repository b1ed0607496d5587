package dev.quorate.cli;

import dev.quorate.server.config.ConfigException;
import java.nio.file.FileSystemException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.ParseResult;

/**
 * Reports a failed command in one line. Invalid input exits with 2 and any other failure with 1.
 * Set {@code QUORATE_STACK_TRACE} to see the stack trace.
 */
final class ErrorReporter implements IExecutionExceptionHandler {

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine commandLine, ParseResult parseResult) {
    if (commandLine.getCommand() instanceof Subcommand command && command.isFailureExpected()) {
      return ExitCode.SOFTWARE;
    }
    Throwable cause = unwrapCause(exception);
    commandLine
        .getErr()
        .println(commandLine.getCommandSpec().qualifiedName() + ": " + formatMessage(cause));
    if (cause instanceof NullPointerException || System.getenv("QUORATE_STACK_TRACE") != null) {
      exception.printStackTrace(commandLine.getErr());
    }
    commandLine.getErr().flush();
    return isUsageError(cause) ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  private static boolean isUsageError(Throwable cause) {
    return cause instanceof ConfigException || cause instanceof IllegalArgumentException;
  }

  private static Throwable unwrapCause(Throwable failure) {
    boolean isWrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return isWrapper && failure.getCause() != null ? unwrapCause(failure.getCause()) : failure;
  }

  /** The message of a {@link FileSystemException} is often only a path; its type is the reason. */
  private static String formatMessage(Throwable cause) {
    if (cause instanceof FileSystemException) {
      return cause.getMessage() + " (" + cause.getClass().getSimpleName() + ")";
    }
    return cause.getMessage() == null ? cause.toString() : cause.getMessage();
  }
}
