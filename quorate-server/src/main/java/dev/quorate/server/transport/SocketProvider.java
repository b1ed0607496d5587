package dev.quorate.server.transport;

import dev.quorate.protocol.HostAddressCache;
import dev.quorate.protocol.TcpOptions;
import dev.quorate.server.config.Address;
import dev.quorate.server.core.RevocationSync;
import dev.quorate.server.security.TlsCredentials;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates and configures a node's sockets, with epoll where it is available. */
final class SocketProvider {
  private static final int PAGE_BYTES = 8 << 10;

  /** Pools grow by 1 MiB per loop, whatever the number of processors or connections. */
  private static final int CHUNK_ORDER = 7;

  private static final int CACHED_BUFFER_COUNT = 64;

  private final ByteBufAllocator allocator;
  private final HostAddressCache hostAddresses = new HostAddressCache();
  private final ChannelCustomizer customizer;
  private final @Nullable ReloadingCredentials credentials;
  private volatile Supplier<List<String>> revokedSerialNumbers = List::of;
  private volatile RevocationSync revocationSync = new RevocationSync(/* usesTls= */ true);

  SocketProvider(
      int loopCount, ChannelCustomizer customizer, @Nullable ReloadingCredentials credentials) {
    this.allocator =
        new PooledByteBufAllocator(
            /* preferDirect= */ true,
            loopCount,
            loopCount,
            PAGE_BYTES,
            CHUNK_ORDER,
            CACHED_BUFFER_COUNT,
            CACHED_BUFFER_COUNT,
            /* useCacheForAllThreads= */ false);
    this.customizer = customizer;
    this.credentials = credentials;
  }

  static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  static ServerChannel createServerChannel() {
    return Epoll.isAvailable()
        ? setLinuxOptions(new EpollServerSocketChannel())
        : new NioServerSocketChannel();
  }

  static Channel createOutgoingChannel() {
    return Epoll.isAvailable() ? setLinuxOptions(new EpollSocketChannel()) : new NioSocketChannel();
  }

  /** An accepted socket inherits them from the listening one. */
  private static <T extends Channel> T setLinuxOptions(T channel) {
    TcpOptions.lowerRetransmissionTimeout(
        (level, name, value) ->
            channel
                .config()
                .setOption(new IntegerUnixChannelOption("TCP_RTO_MIN_US", level, name), value));
    return channel;
  }

  /** Blocks, and returns an unresolved address if the peer's host has never been resolved. */
  InetSocketAddress resolvePeerAddress(Address address) {
    String host = address.host();
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)
        ? address.resolve()
        : hostAddresses.resolveAddress(host, address.port(), address::resolve);
  }

  /** Call it before the first connection. */
  void setRevocationSource(Supplier<List<String>> source, RevocationSync sync) {
    revocationSync = sync;
    revokedSerialNumbers = source;
  }

  /** Like {@link #prepareChannel}, without TLS. */
  void preparePlainChannel(Channel channel) {
    channel.config().setAllocator(allocator);
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    customizer.customizeChannel(channel);
  }

  /** Sets the options of an unregistered channel, and adds the handlers below the framing. */
  void prepareChannel(Channel channel, boolean isOutgoing) {
    preparePlainChannel(channel);
    if (credentials != null) {
      TlsCredentials handshakeCredentials = credentials.getCurrent();
      SslHandler tls = credentials.getChannelContext(isOutgoing).newHandler(allocator);
      tls.setCloseNotifyFlushTimeoutMillis(1);
      if (isOutgoing) {
        HandshakeQueue.markAsPeer(tls.engine());
      }
      channel
          .pipeline()
          .addLast(
              tls,
              new AuthorityFilter(tls.engine(), credentials, handshakeCredentials),
              new RevocationFilter(tls.engine(), revokedSerialNumbers, revocationSync));
    }
  }
}
