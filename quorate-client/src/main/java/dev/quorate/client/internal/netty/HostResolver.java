package dev.quorate.client.internal.netty;

import dev.quorate.client.ServerAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/**
 * Resolves a node's host name with the JVM's resolver, but without its stale answers.
 *
 * <p>The JVM caches an address for 30 s and a failure for 10 s, which outlasts the restart of a
 * node under a new address, and a library must not change that for the whole process. Host names
 * ignore case and the cache does not, so each second uses its own spelling.
 */
final class HostResolver {
  private HostResolver() {}

  /** Blocks, and returns an unresolved address if the lookup fails. */
  static InetSocketAddress resolveAddress(ServerAddress address, long nowNanos) {
    long caseBits = TimeUnit.NANOSECONDS.toSeconds(nowNanos);
    char[] spelling = address.host().toCharArray();
    for (int index = 0; index < spelling.length; index++) {
      char character = spelling[index];
      if (Character.isLetter(character)) {
        spelling[index] =
            (caseBits & 1) == 0
                ? Character.toLowerCase(character)
                : Character.toUpperCase(character);
        caseBits >>= 1;
      }
    }
    var resolved = new InetSocketAddress(new String(spelling), address.port());
    // Unlike DNS and /etc/hosts, the resolver of jdk.net.hosts.file needs the exact spelling.
    return resolved.isUnresolved()
        ? new InetSocketAddress(address.host(), address.port())
        : resolved;
  }
}
