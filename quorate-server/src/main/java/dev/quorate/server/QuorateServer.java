package dev.quorate.server;

import dev.quorate.server.config.NodeConfig;
import java.io.IOException;

/** A running coordinator node. */
@SuppressWarnings("DoNotCallSuggester")
public final class QuorateServer implements AutoCloseable {
  private QuorateServer() {}

  /** Prepares the empty data directory of a founding node of a new cluster. */
  public static void formatFoundingNode(NodeConfig config, NodeEnvironment environment)
      throws IOException {
    throw new IOException("The node runtime is not built yet");
  }

  /** Starts a node, and returns once it listens. The message of a failure is meant for users. */
  public static QuorateServer start(NodeConfig config, NodeEnvironment environment)
      throws IOException {
    throw new IOException("The node runtime is not built yet");
  }

  /** Blocks until the node has stopped, and throws if a failure stopped it. */
  public void awaitTermination() throws IOException, InterruptedException {}

  /** Hands leadership over, and stops. */
  @Override
  public void close() {}
}
