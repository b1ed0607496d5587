package dev.quorate.testkit.command;

import dev.quorate.cli.Subcommand;
import dev.quorate.testkit.cluster.Workspace;

/** A command that starts other processes. Ctrl-C kills them, which makes the command fail. */
abstract class ProcessSubcommand extends Subcommand {
  @Override
  protected boolean isFailureExpected() {
    return Workspace.isJvmExiting();
  }
}
