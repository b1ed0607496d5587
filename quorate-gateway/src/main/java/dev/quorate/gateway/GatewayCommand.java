package dev.quorate.gateway;

import static java.util.Objects.requireNonNull;

import dev.quorate.cli.Subcommand;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "gateway",
    description = "Let one service in any language use transactions over HTTP, until Ctrl-C.")
public final class GatewayCommand extends Subcommand {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The gateway's TOML file.")
  private @Nullable Path configFile;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    Gateway gateway = Gateway.start(GatewayConfig.readFile(requireNonNull(configFile)));
    Runtime.getRuntime().addShutdownHook(new Thread(gateway::close, "gateway-shutdown"));
    getOutput().println("The gateway listens on " + gateway.getUrl() + ".");
    getOutput().flush();
    Thread.currentThread().join();
    return ExitCode.OK;
  }
}
