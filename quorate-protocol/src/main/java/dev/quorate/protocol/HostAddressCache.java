package dev.quorate.protocol;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Keeps slow or failing name servers from delaying connections to nodes. Every connection starts a
 * lookup, because a node may have moved, but uses the host's last address if no answer arrives in
 * time. The handshake detects an address that now belongs to another process. It is thread-safe.
 */
public final class HostAddressCache {
  private final Map<String, InetAddress> lastAddresses = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Boolean>> lookups = new ConcurrentHashMap<>();

  /**
   * Blocks, and returns an unresolved address if no lookup of {@code host} has ever succeeded.
   *
   * @param resolver runs on another thread, unless a lookup of {@code host} is in progress
   */
  public InetSocketAddress resolveAddress(
      String host, int port, Supplier<InetSocketAddress> resolver) {
    CompletableFuture<Boolean> lookup =
        lookups.compute(
            host,
            (unused, last) -> last == null || last.isDone() ? startLookup(host, resolver) : last);
    if (lastAddresses.containsKey(host)) {
      lookup = lookup.copy().completeOnTimeout(false, Timeouts.PROBE_MS, TimeUnit.MILLISECONDS);
    }
    lookup.join();
    InetAddress address = lastAddresses.get(host);
    return address == null
        ? InetSocketAddress.createUnresolved(host, port)
        : new InetSocketAddress(address, port);
  }

  private CompletableFuture<Boolean> startLookup(
      String host, Supplier<InetSocketAddress> resolver) {
    return CompletableFuture.supplyAsync(
        () -> {
          InetSocketAddress answer = resolver.get();
          if (!answer.isUnresolved()) {
            lastAddresses.put(host, answer.getAddress());
          }
          return true;
        },
        task -> {
          Thread thread = new Thread(task, "quorate-name-lookup");
          thread.setDaemon(true);
          thread.start();
        });
  }
}
