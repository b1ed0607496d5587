package dev.quorate.gateway;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The gateway's HTTP server. See journal/decisions/actions/gateway.md. */
final class HttpListener implements AutoCloseable {
  private static final int ACCEPT_QUEUE_LENGTH = 4_096;
  private static final int SHUTDOWN_TIMEOUT_S = 2;

  /** The time from the start of a connection, or from a response, to the next complete request. */
  private static final int IDLE_TIMEOUT_S = 30;

  /** A gateway serves one instance of a service, and shares the processors with it. */
  private static final int THREAD_COUNT = 2;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          THREAD_COUNT, new DefaultThreadFactory("quorate-gateway"), NioIoHandler.newFactory());
  private final ChannelGroup connections = new DefaultChannelGroup(loops.next());
  private final Channel serverChannel;

  HttpListener(
      InetSocketAddress address, @Nullable SslContext tls, CallerCheck callerCheck, Router router)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_QUEUE_LENGTH)
            .childHandler(createInitializer(connections, tls, callerCheck, router))
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      var _ = loops.shutdownGracefully(0, SHUTDOWN_TIMEOUT_S, TimeUnit.SECONDS);
      throw new IOException(
          "Listening on " + address + " failed: " + binding.cause().getMessage(), binding.cause());
    }
    serverChannel = binding.channel();
  }

  int getPort() {
    return ((InetSocketAddress) serverChannel.localAddress()).getPort();
  }

  /** Gives running requests {@link #SHUTDOWN_TIMEOUT_S} to finish. */
  @Override
  public void close() {
    serverChannel.close().awaitUninterruptibly();
    connections.forEach(each -> each.pipeline().fireUserEventTriggered(HttpConnection.SHUTDOWN));
    connections.newCloseFuture().awaitUninterruptibly(SHUTDOWN_TIMEOUT_S, TimeUnit.SECONDS);
    loops.shutdownGracefully(0, SHUTDOWN_TIMEOUT_S, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static ChannelInitializer<Channel> createInitializer(
      ChannelGroup connections, @Nullable SslContext tls, CallerCheck callerCheck, Router router) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        connections.add(channel);
        if (tls != null) {
          channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel
            .pipeline()
            .addLast(
                new IdleStateHandler(0, IDLE_TIMEOUT_S, 0),
                new HttpServerCodec(),
                new HttpServerExpectContinueHandler(),
                new HttpConnection(router, callerCheck));
      }
    };
  }
}
