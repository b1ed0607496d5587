package dev.quorate.cli;

import java.security.Security;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/quorate}. Each subcommand is a class of its own. */
@Command(
    name = "quorate",
    description = "A Raft-replicated global transaction coordinator.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = QuorateCommand.ManifestVersion.class,
    subcommands = {
      InitCommand.class,
      ServerCommand.class,
      StatusCommand.class,
      TransactionsCommand.class,
      ActionsCommand.class,
      TestNodeCommand.class,
      ResourcesCommand.class,
      NodeCommand.class,
      GroupsCommand.class,
      RepairCommand.class,
      FormatCommand.class,
      CertificatesCommand.class,
      RecoverCommand.class,
      SchemaCommand.class,
      CheckCommand.class,
      MigrateCommand.class,
      GuardCommand.class,
      HelpCommand.class,
    })
public final class QuorateCommand {
  private QuorateCommand() {}

  public static void main(String[] arguments) {
    // The defaults of 30 and 10 s would outlast the restart of a node under a new address.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    CommandLine commandLine = new CommandLine(new QuorateCommand());
    ServiceLoader.load(Subcommand.class).forEach(commandLine::addSubcommand);
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(new ErrorReporter());
  }

  static final class ManifestVersion implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {
        "quorate " + QuorateCommand.class.getPackage().getImplementationVersion()
      };
    }
  }
}
