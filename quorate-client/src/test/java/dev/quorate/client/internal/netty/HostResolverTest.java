package dev.quorate.client.internal.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.ServerAddress;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.handler.codec.dns.DatagramDnsQuery;
import io.netty.handler.codec.dns.DatagramDnsQueryDecoder;
import io.netty.handler.codec.dns.DatagramDnsResponse;
import io.netty.handler.codec.dns.DatagramDnsResponseEncoder;
import io.netty.handler.codec.dns.DefaultDnsRawRecord;
import io.netty.handler.codec.dns.DnsRecord;
import io.netty.handler.codec.dns.DnsRecordType;
import io.netty.handler.codec.dns.DnsSection;
import io.netty.resolver.dns.DnsNameResolverBuilder;
import io.netty.resolver.dns.SingletonDnsServerAddressStreamProvider;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostResolverTest {
  private static final long TIME_TO_LIVE_S = 3_600;

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          1, Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  private final AtomicInteger lastAddressByte = new AtomicInteger(11);
  private HostResolver resolver;

  @BeforeEach
  void startNameServer() {
    Channel server =
        new Bootstrap()
            .group(eventLoops)
            .channel(Epoll.isAvailable() ? EpollDatagramChannel.class : NioDatagramChannel.class)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new DatagramDnsQueryDecoder(),
                            new DatagramDnsResponseEncoder(),
                            new NameServer());
                  }
                })
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel();
    var servers =
        new SingletonDnsServerAddressStreamProvider((InetSocketAddress) server.localAddress());
    resolver =
        new HostResolver(
            eventLoops,
            () ->
                new DnsNameResolverBuilder().nameServerProvider(servers).searchDomains(List.of()));
  }

  @AfterEach
  void stopEventLoops() {
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @ParameterizedTest
  @ValueSource(strings = {"n1", "db1", "quorate-1.shop.test"})
  void nextLookupReturnsTheNewAddress(String host) {
    assertThat(resolveHost(host)).isEqualTo("127.0.0.11");
    lastAddressByte.set(12);

    assertThat(resolveHost(host)).isEqualTo("127.0.0.12");
  }

  @Test
  void hostsFilePrecedesTheNameServer() {
    assertThat(resolveHost("localhost")).isEqualTo("127.0.0.1");
  }

  private String resolveHost(String host) {
    return resolver.resolveAddress(new ServerAddress(host, 7450)).getAddress().getHostAddress();
  }

  /** Answers every query for an IPv4 address. */
  private final class NameServer extends SimpleChannelInboundHandler<DatagramDnsQuery> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramDnsQuery query) {
      DnsRecord question = query.recordAt(DnsSection.QUESTION);
      var response = new DatagramDnsResponse(query.recipient(), query.sender(), query.id());
      response.addRecord(DnsSection.QUESTION, question);
      if (question.type().equals(DnsRecordType.A)) {
        byte[] address = {127, 0, 0, lastAddressByte.byteValue()};
        response.addRecord(
            DnsSection.ANSWER,
            new DefaultDnsRawRecord(
                question.name(), DnsRecordType.A, TIME_TO_LIVE_S, Unpooled.wrappedBuffer(address)));
      }
      var unused = context.writeAndFlush(response);
    }
  }
}
