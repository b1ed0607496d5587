package dev.quorate.testkit.bench;

import dev.quorate.testkit.bench.host.Host;
import dev.quorate.testkit.bench.host.HostPlan;
import dev.quorate.testkit.history.HistoryClock;

/** A machine of the run, as the controller sees it. */
final class Machine {
  private static final int CLOCK_SAMPLE_COUNT = 50;

  private final HostPlan plan;
  private final Host host;

  Machine(HostPlan plan, Host host) {
    this.plan = plan;
    this.host = host;
  }

  HostPlan getPlan() {
    return plan;
  }

  Host getHost() {
    return host;
  }

  /** Returns this process's time minus the machine's, within half of the best round trip. */
  long measureClockOffsetUs() {
    long bestRoundTripUs = Long.MAX_VALUE;
    long offsetUs = 0;
    for (int sample = 0; sample < CLOCK_SAMPLE_COUNT; sample++) {
      long sendTimeUs = HistoryClock.getTimeUs();
      long remoteTimeUs = host.getTimeUs();
      long roundTripUs = HistoryClock.getTimeUs() - sendTimeUs;
      if (roundTripUs < bestRoundTripUs) {
        bestRoundTripUs = roundTripUs;
        offsetUs = sendTimeUs + roundTripUs / 2 - remoteTimeUs;
      }
    }
    return offsetUs;
  }
}
