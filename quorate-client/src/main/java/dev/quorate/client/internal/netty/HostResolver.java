package dev.quorate.client.internal.netty;

import dev.quorate.client.ServerAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Resolves a node's host name with the JVM's resolver, but without its stale answers.
 *
 * <p>The JVM caches an address for 30 s and a failure for 10 s, which outlasts the restart of a
 * node under a new address, and a library must not change that for the whole process. Host names
 * ignore case and the cache does not, so each second uses its own spelling. A name of under five
 * letters has too few spellings for that, and spreads them over the lifetime of the cache.
 */
final class HostResolver {
  /** No spelling is used again before this time, when its answer has left the cache. */
  private static final int SPELLING_CYCLE_S = 32;

  /** The JVM has one cache, so all its clients take their spellings from one sequence. */
  static final HostResolver SHARED = new HostResolver();

  private final Map<String, Spelling> spellingsByHost = new ConcurrentHashMap<>();

  private record Spelling(long caseBits, long firstUseNanos) {}

  /** Blocks, and returns an unresolved address if the lookup fails. */
  InetSocketAddress resolveAddress(ServerAddress address, long nowNanos) {
    var resolved = new InetSocketAddress(selectSpelling(address.host(), nowNanos), address.port());
    // Unlike DNS and /etc/hosts, the resolver of jdk.net.hosts.file needs the exact spelling.
    return resolved.isUnresolved()
        ? new InetSocketAddress(address.host(), address.port())
        : resolved;
  }

  /** An interval starts at the first use of its spelling, as the lifetime in the cache does. */
  String selectSpelling(String host, long nowNanos) {
    long letterCount = host.chars().filter(Character::isLetter).count();
    long intervalS = Math.max(1, SPELLING_CYCLE_S >> Math.min(letterCount, Integer.SIZE - 1));
    long caseBits =
        spellingsByHost
            .merge(
                host,
                new Spelling(1, nowNanos),
                (current, unused) ->
                    nowNanos - current.firstUseNanos() < TimeUnit.SECONDS.toNanos(intervalS)
                        ? current
                        : new Spelling(current.caseBits() + 1, nowNanos))
            .caseBits();
    char[] spelling = host.toCharArray();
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
    return new String(spelling);
  }
}
