package dev.quorate.cli;

import static java.util.Objects.requireNonNull;

import dev.quorate.server.HeapPreToucher;
import dev.quorate.server.NodeEnvironment;
import dev.quorate.server.QuorateServer;
import dev.quorate.server.WarmUpThread;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeConfigFile;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

@Command(
    name = "server",
    description = {
      "Run one coordinator node.",
      "On SIGTERM or Ctrl-C it hands its leaderships to other nodes, then exits."
    })
final class ServerCommand extends Subcommand {
  @Parameters(paramLabel = "NODE.toml", description = "The node's configuration.")
  private @Nullable Path configFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config = NodeConfigFile.read(requireNonNull(configFile));
    QuorateServer server = QuorateServer.start(config, NodeEnvironment.createWithWitness());
    HeapPreToucher.startThread();
    WarmUpThread.startThread(server.getLoops());
    Runtime.getRuntime().addShutdownHook(new Thread(server::close, "leadership-handover"));
    getOutput()
        .println("Node " + config.nodeId() + " listens on " + config.getListenAddress() + ".");
    server.awaitTermination();
    return ExitCode.OK;
  }
}
