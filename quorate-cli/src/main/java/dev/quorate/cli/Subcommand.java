package dev.quorate.cli;

import static java.util.Objects.requireNonNull;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command whose result is its exit code. Another jar adds its own as services. */
public abstract class Subcommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  /** Returns standard output, which tests replace. */
  protected final PrintWriter getOutput() {
    return requireNonNull(spec).commandLine().getOut();
  }

  final PrintWriter getErrorOutput() {
    return requireNonNull(spec).commandLine().getErr();
  }

  /** Returns whether an exception of this command needs no message. */
  protected boolean isFailureExpected() {
    return false;
  }
}
