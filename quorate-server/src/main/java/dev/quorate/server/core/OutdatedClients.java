package dev.quorate.server.core;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.Hello;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** A node's clients that do not support the latest format version. It is thread-safe. */
public final class OutdatedClients {
  /** An idle client has no connection, and asks one node for the topology every 10 s. */
  public static final Duration DISCOVERY_RETENTION = Duration.ofMillis(Timeouts.IDLE_MS / 2);

  private static final int MAX_NAME_COUNT = 1_000;

  private final LongSupplier clockMs;
  private final Map<String, Integer> connectionCounts = new HashMap<>();
  private final SequencedMap<String, Long> discoveryTimesMs = new LinkedHashMap<>();

  public OutdatedClients(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  public static boolean isOutdatedClient(Hello hello) {
    return hello.getMaxFormatVersion() < FormatVersions.LATEST
        && (hello.getPurpose() == Hello.Purpose.CLIENT
            || hello.getPurpose() == Hello.Purpose.DISCOVERY);
  }

  /** Records a connection from {@code host}, and returns the action to run when it closes. */
  public synchronized Runnable addConnection(Hello hello, String host) {
    String name = ClientSession.sanitizeName(hello.getClientName()) + " at " + host;
    if (hello.getPurpose() == Hello.Purpose.DISCOVERY) {
      discoveryTimesMs.putLast(name, clockMs.getAsLong());
      if (discoveryTimesMs.size() > MAX_NAME_COUNT) {
        discoveryTimesMs.pollFirstEntry();
      }
    }
    connectionCounts.merge(name, 1, Integer::sum);
    return () -> removeConnection(name);
  }

  /** Returns up to 1,000 distinct names, each with its host, in ascending order. */
  public synchronized List<String> listNames() {
    long minTimeMs = clockMs.getAsLong() - DISCOVERY_RETENTION.toMillis();
    discoveryTimesMs.values().removeIf(timeMs -> timeMs <= minTimeMs);
    return Stream.concat(connectionCounts.keySet().stream(), discoveryTimesMs.keySet().stream())
        .distinct()
        .sorted()
        .limit(MAX_NAME_COUNT)
        .toList();
  }

  private synchronized void removeConnection(String name) {
    connectionCounts.computeIfPresent(name, (_, count) -> count == 1 ? null : count - 1);
  }
}
