package dev.quorate.client.internal.netty;

import dev.quorate.client.ServerAddress;
import dev.quorate.client.internal.core.ClientEnvironment;
import dev.quorate.client.internal.core.Connection;
import dev.quorate.client.internal.core.TunnelRoute;
import dev.quorate.protocol.HostAddressCache;
import dev.quorate.protocol.SipHash;
import dev.quorate.protocol.wire.Hello;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's view of a Netty event loop. */
final class NettyEnvironment implements ClientEnvironment {

  private static final Logger LOGGER = LoggerFactory.getLogger(NettyEnvironment.class);

  /** Shared, so that the clients of one loop tick in one wake-up. */
  private static final long ORIGIN_NANOS = System.nanoTime();

  /** It is not shared: discovery has no cluster id by which to detect an outdated address. */
  private final HostAddressCache hostAddresses = new HostAddressCache();

  private final SipHash randomFunction = new SipHash(generateSecret(), generateSecret());
  private final AtomicLong randomCounter = new AtomicLong();
  private final EventLoop eventLoop;
  private final Bootstrap bootstrap;
  private final Executor resolver;
  private final HostLookup lookup;
  private final @Nullable TlsCredentials credentials;

  /** Blocks, and returns an unresolved address if the lookup fails. */
  @FunctionalInterface
  interface HostLookup {
    InetSocketAddress resolveAddress(ServerAddress address);
  }

  NettyEnvironment(
      EventLoop eventLoop,
      Bootstrap bootstrap,
      Executor resolver,
      HostLookup lookup,
      @Nullable TlsCredentials credentials) {
    this.eventLoop = eventLoop;
    this.bootstrap = bootstrap;
    this.resolver = resolver;
    this.lookup = lookup;
    this.credentials = credentials;
  }

  @Override
  public long getTimeNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }

  @Override
  public long generateSecret() {
    return new SecureRandom().nextLong();
  }

  @Override
  public long nextRandomLong() {
    // Branch ids and tokens must be unpredictable (M4), and SecureRandom takes a lock.
    return randomFunction.computeHash(randomCounter.incrementAndGet());
  }

  @Override
  public boolean isEventLoopThread() {
    return eventLoop.inEventLoop();
  }

  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Dropped a task that arrived after the client's event loop stopped", e);
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    scheduleCancellable(delayNanos, task);
  }

  @Override
  public Runnable scheduleCancellable(long delayNanos, Runnable task) {
    try {
      var timer = eventLoop.schedule(() -> runTimer(task), delayNanos, TimeUnit.NANOSECONDS);
      return () -> timer.cancel(false);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Dropped a timer that arrived after the client's event loop stopped", e);
      return () -> {};
    }
  }

  @Override
  public Connection connect(ServerAddress address, Hello hello, Connection.Listener listener) {
    return openConnection(
        address, new NettyConnection(this, address, null, hello, credentials, listener));
  }

  @Override
  public Connection connectThroughTunnel(
      TunnelRoute route, ServerAddress address, Hello hello, Connection.Listener listener) {
    return openConnection(
        route.relayAddress(),
        new NettyConnection(this, address, route, hello, credentials, listener));
  }

  private Connection openConnection(ServerAddress address, NettyConnection connection) {
    String host = address.host();
    boolean isLiteral = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    if (isLiteral) {
      execute(() -> connection.open(bootstrap, new InetSocketAddress(host, address.port())));
    } else {
      // A name lookup blocks, so it must not run on the loop.
      resolver.execute(
          () -> {
            InetSocketAddress resolved =
                hostAddresses.resolveAddress(
                    host, address.port(), () -> lookup.resolveAddress(address));
            execute(() -> connection.open(bootstrap, resolved));
          });
    }
    return connection;
  }

  /** Logs a failure, which would otherwise stay in a future that nobody reads. */
  private static void runTimer(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LOGGER.error("A timer of the client failed", e);
    }
  }
}
