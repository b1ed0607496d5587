package dev.quorate.server.transport;

import dev.quorate.protocol.wire.Hello;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;

/** Lets a program that embeds a node observe or alter its connections. */
@FunctionalInterface
public interface ChannelCustomizer {
  /**
   * What a connection is for. An outgoing one is always {@code PEER}. On an accepted one the
   * attribute is null until its Hello has been read.
   */
  AttributeKey<Hello.Purpose> PURPOSE = AttributeKey.valueOf(ChannelCustomizer.class, "purpose");

  /** The name in the Hello of an accepted connection. It is set together with {@link #PURPOSE}. */
  AttributeKey<String> CLIENT_NAME = AttributeKey.valueOf(ChannelCustomizer.class, "clientName");

  /**
   * Called for every accepted and every outgoing connection before any of its bytes are handled. A
   * handler added here is next to the socket, below TLS. An accepted channel moves to another event
   * loop after its Hello, so a handler must not keep a reference to the loop.
   */
  void customizeChannel(Channel channel);
}
