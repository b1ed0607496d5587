package dev.quorate.client.internal.netty;

import dev.quorate.client.ServerAddress;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.resolver.DefaultHostsFileEntriesResolver;
import io.netty.resolver.dns.DnsNameResolver;
import io.netty.resolver.dns.DnsNameResolverBuilder;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Supplier;

/**
 * Looks a node's host name up in the hosts file and in DNS, without a cache.
 *
 * <p>The JVM caches an address for 30 s and a failure for 10 s, which outlasts the restart of a
 * node under a new address, and a library must not change that for the whole process. So the JVM's
 * resolver gets only the names that come from elsewhere, such as a name service plugin.
 */
final class HostResolver implements NettyEnvironment.HostLookup {
  private static final long TIMEOUT_MS = 5_000;

  /** The wait for one name server, after which the next is asked. */
  private static final long QUERY_TIMEOUT_MS = 1_000;

  private final EventLoopGroup eventLoops;
  private final Supplier<DnsNameResolverBuilder> builders;

  HostResolver(EventLoopGroup eventLoops, Supplier<DnsNameResolverBuilder> builders) {
    this.eventLoops = eventLoops;
    this.builders = builders;
  }

  @Override
  public InetSocketAddress resolveAddress(ServerAddress address) {
    // That property replaces both DNS and the hosts file.
    if (System.getProperty("jdk.net.hosts.file") == null && !eventLoops.isShuttingDown()) {
      try (DnsNameResolver resolver = createResolver()) {
        Future<InetAddress> answer = resolver.resolve(address.host());
        if (answer.awaitUninterruptibly(TIMEOUT_MS) && answer.isSuccess()) {
          return new InetSocketAddress(answer.getNow(), address.port());
        }
      }
    }
    return new InetSocketAddress(address.host(), address.port());
  }

  /** A new resolver has an empty cache, and reads the hosts file again. */
  private DnsNameResolver createResolver() {
    Class<? extends DatagramChannel> channelType =
        Epoll.isAvailable() ? EpollDatagramChannel.class : NioDatagramChannel.class;
    return builders
        .get()
        .eventLoop(eventLoops.next())
        .datagramChannelType(channelType)
        .queryTimeoutMillis(QUERY_TIMEOUT_MS)
        .hostsFileEntriesResolver(new DefaultHostsFileEntriesResolver())
        .build();
  }
}
