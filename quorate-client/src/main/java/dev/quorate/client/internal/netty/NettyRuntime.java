package dev.quorate.client.internal.netty;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.ClientRuntime;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.ServerAddress;
import dev.quorate.client.internal.core.ClientCore;
import dev.quorate.client.internal.core.DeferredClient;
import dev.quorate.protocol.TcpOptions;
import dev.quorate.protocol.Timeouts;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.resolver.dns.DnsNameResolverBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;

/** The implementation of {@link ClientRuntime}, on epoll where it is available and else on NIO. */
public final class NettyRuntime implements ClientRuntime {
  /**
   * Shorter than TCP's first retransmission. The core repeats the attempts that it still needs, and
   * the others would all start a TLS handshake when a partition heals.
   */
  private static final int CONNECT_TIMEOUT_MS = Timeouts.FAILOVER_MS;

  private static final int HANDSHAKE_THREAD_KEEP_ALIVE_S = 10;

  /** Consecutive within a process and random across processes, which spreads the home groups. */
  private static final AtomicInteger NEXT_CLIENT_INDEX =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(1 << 20));

  private final EventLoopGroup eventLoops;
  private final NettyEnvironment.HostLookup lookup;
  private final ExecutorService resolver =
      Executors.newCachedThreadPool(new DefaultThreadFactory("quorate-resolver", true));
  private final Set<ClientCore> clients = ConcurrentHashMap.newKeySet();

  /** Runs the cryptography of TLS handshakes, which would delay the timeouts of a whole loop. */
  private final ThreadPoolExecutor handshakeExecutor;

  private final Map<ServerAddress, HandshakeGate> handshakeGates = new ConcurrentHashMap<>();

  /** Makes close wait for connects in progress, which need the loops. */
  private final ReadWriteLock lifecycleLock = new ReentrantReadWriteLock();

  public NettyRuntime(int threadCount) {
    this(threadCount, eventLoops -> new HostResolver(eventLoops, DnsNameResolverBuilder::new));
  }

  NettyRuntime(int threadCount, Function<EventLoopGroup, NettyEnvironment.HostLookup> lookups) {
    if (threadCount < 1) {
      throw new IllegalArgumentException("threadCount must be positive, but is " + threadCount);
    }
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("quorate-client", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    lookup = lookups.apply(eventLoops);
    handshakeExecutor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            HANDSHAKE_THREAD_KEEP_ALIVE_S,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("quorate-handshake", true));
    handshakeExecutor.allowCoreThreadTimeOut(true);
  }

  static Channel createChannel() {
    if (!Epoll.isAvailable()) {
      return new NioSocketChannel();
    }
    Channel channel = new EpollSocketChannel();
    TcpOptions.lowerRetransmissionTimeout(
        (level, name, value) ->
            channel
                .config()
                .setOption(new IntegerUnixChannelOption("TCP_RTO_MIN_US", level, name), value));
    return channel;
  }

  /** Connects a client on a runtime that stops when the client does. */
  public static ClientCore connectStandalone(ClientConfig config) {
    NettyRuntime runtime = new NettyRuntime(1);
    try {
      ClientCore client = runtime.connect(config);
      var unused = client.getTermination().thenRun(runtime::startShutdown);
      return client;
    } catch (RuntimeException e) {
      runtime.startShutdown();
      throw e;
    }
  }

  /** Implements {@link QuorateClient#connectOrDefer}. */
  public static QuorateClient connectOrDefer(ClientConfig config) {
    try {
      ClientCore client = connectStandalone(config);
      client.allowDeferredStart();
      return client;
    } catch (QuorateException failure) {
      if (failure.getCode() != ErrorCode.UNAVAILABLE) {
        throw failure;
      }
      NettyRuntime runtime = new NettyRuntime(1);
      DeferredClient deferred =
          new DeferredClient(
              config,
              runtime.createEnvironment(config),
              NEXT_CLIENT_INDEX.getAndIncrement(),
              failure);
      var unused = deferred.getTermination().thenRun(runtime::startShutdown);
      return deferred.startDiscovery();
    }
  }

  @Override
  public ClientCore connect(ClientConfig config) {
    lifecycleLock.readLock().lock();
    try {
      if (eventLoops.isShuttingDown()) {
        throw new QuorateException(ErrorCode.CLOSED, "The client runtime is closed");
      }
      ClientCore client =
          ClientCore.connect(
              config, createEnvironment(config), NEXT_CLIENT_INDEX.getAndIncrement());
      clients.add(client);
      var unused = client.getTermination().thenRun(() -> clients.remove(client));
      return client;
    } finally {
      lifecycleLock.readLock().unlock();
    }
  }

  @Override
  public void close() {
    for (EventExecutor eventLoop : eventLoops) {
      if (eventLoop.inEventLoop()) {
        throw new IllegalStateException("A client runtime cannot be closed from its own thread");
      }
    }
    lifecycleLock.writeLock().lock();
    try {
      List<ClientCore> openClients = List.copyOf(clients);
      openClients.forEach(ClientCore::startClose);
      openClients.forEach(ClientCore::close);
      startShutdown();
    } finally {
      lifecycleLock.writeLock().unlock();
    }
    eventLoops.terminationFuture().awaitUninterruptibly();
  }

  private NettyEnvironment createEnvironment(ClientConfig config) {
    EventLoop eventLoop = eventLoops.next();
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channelFactory((ChannelFactory<Channel>) NettyRuntime::createChannel)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
    ClientConfig.Tls tls = config.tls();
    return new NettyEnvironment(
        eventLoop,
        bootstrap,
        resolver,
        lookup,
        tls == null ? null : new TlsCredentials(tls, handshakeExecutor, this::getHandshakeGate));
  }

  private HandshakeGate getHandshakeGate(ServerAddress address) {
    return handshakeGates.computeIfAbsent(address, absent -> new HandshakeGate(System::nanoTime));
  }

  private void startShutdown() {
    resolver.shutdownNow();
    eventLoops.terminationFuture().addListener(terminated -> handshakeExecutor.shutdown());
    var unused = eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
