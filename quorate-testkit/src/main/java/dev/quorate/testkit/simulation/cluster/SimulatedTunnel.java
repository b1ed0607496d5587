package dev.quorate.testkit.simulation.cluster;

import dev.quorate.testkit.simulation.runtime.Scheduler;
import dev.quorate.testkit.simulation.runtime.Stream;
import org.jspecify.annotations.Nullable;

/** The part of a {@link SimulatedConnection} between one run of a relay node and the target. */
final class SimulatedTunnel {
  private final Scheduler scheduler;
  private final @Nullable SimulatedLoop relayLoop;
  private final Stream upstream;
  private final Stream downstream;
  private final Runnable resetHandler;

  /** {@code resetHandler} runs some time after data has reached a relay that has stopped. */
  SimulatedTunnel(
      SimulatedCluster cluster, SimulatedNode relay, SimulatedNode target, Runnable resetHandler) {
    this.resetHandler = resetHandler;
    scheduler = cluster.getScheduler();
    relayLoop = relay.findLoop(0);
    upstream = cluster.getNetwork().createStream(relay.getId(), target.getId());
    downstream = cluster.getNetwork().createStream(target.getId(), relay.getId());
  }

  void sendToTarget(Runnable arrival) {
    runOnRelay(() -> upstream.send(arrival));
  }

  void sendToRelay(Runnable arrival) {
    downstream.send(() -> runOnRelay(arrival));
  }

  private void runOnRelay(Runnable task) {
    if (relayLoop != null && relayLoop.getProcess().isAlive()) {
      relayLoop.getProcess().runWhenRunning(task);
    } else {
      scheduler.schedule(scheduler.drawDelayNanos(1, 5_000), resetHandler);
    }
  }
}
