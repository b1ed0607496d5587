package dev.quorate.server.transport;

import dev.quorate.server.security.SerialNumbers;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Fails a TLS connection at its first input after the other side's certificate is revoked. */
final class RevocationFilter extends ChannelInboundHandlerAdapter {
  private final SSLEngine engine;

  /** The list only grows, so its size shows whether it has changed. */
  private final Supplier<List<String>> revokedSerialNumbers;

  private int checkedCount;

  RevocationFilter(SSLEngine engine, Supplier<List<String>> revokedSerialNumbers) {
    this.engine = engine;
    this.revokedSerialNumbers = revokedSerialNumbers;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) {
    List<String> revoked = revokedSerialNumbers.get();
    if (revoked.size() != checkedCount && revoked.contains(readSerialNumber())) {
      ReferenceCountUtil.release(input);
      context.fireExceptionCaught(
          new SSLPeerUnverifiedException("Certificate " + readSerialNumber() + " is revoked"));
      var _ = context.close();
    } else {
      checkedCount = revoked.size();
      context.fireChannelRead(input);
    }
  }

  /** Returns an empty string for a health probe, which has no certificate. */
  private String readSerialNumber() {
    try {
      return SerialNumbers.formatNumber(
          (X509Certificate) engine.getSession().getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException _) {
      return "";
    }
  }
}
