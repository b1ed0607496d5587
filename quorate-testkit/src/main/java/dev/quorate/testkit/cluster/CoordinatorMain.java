package dev.quorate.testkit.cluster;

import dev.quorate.server.HeapPreToucher;
import dev.quorate.server.NodeEnvironment;
import dev.quorate.server.QuorateServer;
import dev.quorate.server.WarmUpThread;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeConfigFile;
import dev.quorate.testkit.fault.inprocess.ClockStepAgent;
import dev.quorate.testkit.fault.inprocess.FaultyDisk;
import dev.quorate.testkit.fault.inprocess.FaultyNetwork;
import dev.quorate.testkit.fault.inprocess.NetworkFault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Set;
import org.slf4j.LoggerFactory;

/** A coordinator process: the production server in an environment that the parent controls. */
public final class CoordinatorMain implements CoordinatorControl {
  private final FaultyDisk disk = new FaultyDisk();
  private final FaultyNetwork network = new FaultyNetwork();

  private CoordinatorMain() {}

  public static void main(String[] arguments) throws IOException {
    ControlServer.serveParent(CoordinatorControl.class, new CoordinatorMain());
  }

  @Override
  public void startNode(String configFile, boolean isFounding, Wrappers wrappers) {
    NodeEnvironment environment =
        new NodeEnvironment(
            wrappers.wrapsDisk() ? disk : NodeEnvironment.SYSTEM.disk(),
            wrappers.wrapsNetwork() ? network : NodeEnvironment.SYSTEM.channelCustomizer());
    try {
      NodeConfig config = NodeConfigFile.read(Path.of(configFile));
      if (isFounding) {
        QuorateServer.formatFoundingNode(config, environment);
      }
      QuorateServer server = QuorateServer.start(config, environment);
      HeapPreToucher.startThread();
      WarmUpThread.startThread(server.getLoops());
      Thread.ofPlatform().name("termination-watcher").start(() -> exitOnTermination(server));
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  @Override
  public void setNetworkFault(NetworkFault fault) {
    network.setFault(fault);
  }

  @Override
  public void setUplinkDelayMs(long delayMs) {
    network.setUplinkDelayMs(delayMs);
  }

  @Override
  public int resetClientConnections(double share, Set<String> clientNames, long seed) {
    return network.resetClientConnections(share, clientNames, seed);
  }

  @Override
  public void setFsyncDelayMs(long delayMs) {
    disk.setFsyncDelayMs(delayMs);
  }

  @Override
  public void losePower() {
    try {
      // In this order, an acknowledgement that precedes its fsync still reaches the receiver.
      disk.losePower();
      network.setFault(NetworkFault.ALL);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot discard unsynced writes: " + e, e);
    }
  }

  @Override
  public void stepClock(long offsetMs) {
    ClockStepAgent.stepClock(offsetMs);
  }

  private static void exitOnTermination(QuorateServer server) {
    try {
      server.awaitTermination();
    } catch (IOException | InterruptedException e) {
      LoggerFactory.getLogger(CoordinatorMain.class).error("The node stopped", e);
    }
    Runtime.getRuntime().halt(1);
  }
}
