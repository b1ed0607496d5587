package dev.quorate.testkit.participant.rpc;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/** Netty's epoll transport where it is available, because NIO rounds timers to milliseconds. */
final class Transport {
  static final Class<? extends SocketChannel> CHANNEL_TYPE =
      Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  static final Class<? extends ServerSocketChannel> SERVER_CHANNEL_TYPE =
      Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;

  private Transport() {}

  static EventLoopGroup startEventLoops(String threadName, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(threadName, true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  static void stopEventLoops(EventLoopGroup eventLoops) {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
