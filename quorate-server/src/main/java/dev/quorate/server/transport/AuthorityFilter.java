package dev.quorate.server.transport;

import dev.quorate.server.security.TlsCredentials;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Fails a TLS connection at its first input after the other side's authority is removed. */
final class AuthorityFilter extends ChannelInboundHandlerAdapter {
  private final SSLEngine engine;
  private final ReloadingCredentials credentials;
  private TlsCredentials checkedCredentials;

  /** {@code handshakeCredentials} must not be newer than those of {@code engine}. */
  AuthorityFilter(
      SSLEngine engine, ReloadingCredentials credentials, TlsCredentials handshakeCredentials) {
    this.engine = engine;
    this.credentials = credentials;
    checkedCredentials = handshakeCredentials;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) {
    TlsCredentials current = credentials.getCurrent();
    if (current.equals(checkedCredentials) || isPeerTrusted(current)) {
      checkedCredentials = current;
      context.fireChannelRead(input);
    } else {
      ReferenceCountUtil.release(input);
      context.fireExceptionCaught(
          new SSLPeerUnverifiedException("The certificate's authority is no longer trusted"));
      var _ = context.close();
    }
  }

  private boolean isPeerTrusted(TlsCredentials current) {
    try {
      return current.stillTrustsChain(
          checkedCredentials, engine.getSession().getPeerCertificates());
    } catch (SSLPeerUnverifiedException _) {
      return true; // A health probe has no certificate, and so no role.
    }
  }
}
