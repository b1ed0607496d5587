package dev.quorate.server;

import dev.quorate.coordinator.warmup.LeaderWarmUp;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link LeaderWarmUp} beside a node that already listens, so it lengthens no outage. */
public final class WarmUpThread {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUpThread.class);

  /** The warm-up and the compiler each take a processor for about two seconds. */
  private static final int MIN_PROCESSOR_COUNT = 3;

  private WarmUpThread() {}

  /** Starts a daemon thread, unless the JVM has too few processors. Call it once per JVM. */
  public static void startThread() {
    if (Runtime.getRuntime().availableProcessors() >= MIN_PROCESSOR_COUNT) {
      Thread.ofPlatform().name("quorate-warm-up").daemon().start(WarmUpThread::runWarmUp);
    }
  }

  private static void runWarmUp() {
    try {
      LeaderWarmUp.runTransactions();
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("The warm-up failed, which only slows this node's first seconds as a leader", e);
    }
  }
}
