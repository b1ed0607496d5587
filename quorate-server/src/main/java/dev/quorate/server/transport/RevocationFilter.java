package dev.quorate.server.transport;

import dev.quorate.server.core.RevocationSync;
import dev.quorate.server.security.SerialNumbers;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Fails a TLS connection at its first input after the other side's certificate is revoked. */
final class RevocationFilter extends ChannelInboundHandlerAdapter {
  private final SSLEngine engine;

  /** The list only grows, so its size shows whether it has changed. */
  private final Supplier<List<String>> revokedSerialNumbers;

  private final RevocationSync sync;
  private int checkedCount;
  private boolean hasCheckedCompleteList;

  RevocationFilter(
      SSLEngine engine, Supplier<List<String>> revokedSerialNumbers, RevocationSync sync) {
    this.sync = sync;
    this.engine = engine;
    this.revokedSerialNumbers = revokedSerialNumbers;
  }

  /** Returns whether the latest input of {@code channel} passed a list that may be outdated. */
  static boolean isCheckIncomplete(Channel channel) {
    RevocationFilter filter = channel.pipeline().get(RevocationFilter.class);
    return filter != null && !filter.hasCheckedCompleteList;
  }

  /** See {@link StartupPeers}. */
  boolean isUnverified() {
    return !sync.isComplete()
        && !(findCertificate() instanceof X509Certificate certificate
            && sync.isDialedCertificate(certificate));
  }

  /** For input that has passed this filter, and was then delayed. */
  boolean isCertificateRevoked() {
    return !(findCertificate() instanceof X509Certificate certificate)
        || isRevoked(certificate, revokedSerialNumbers.get());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) {
    // Read before the list, which is updated before the sync completes.
    hasCheckedCompleteList = sync.isComplete();
    if (!hasCheckedCompleteList
        && engine.getUseClientMode()
        && findCertificate() instanceof X509Certificate dialed) {
      sync.addDialedCertificate(dialed);
    }
    List<String> revoked = revokedSerialNumbers.get();
    if (revoked.size() != checkedCount
        && findCertificate() instanceof X509Certificate certificate
        && isRevoked(certificate, revoked)) {
      ReferenceCountUtil.release(input);
      context.fireExceptionCaught(
          new SSLPeerUnverifiedException(
              "Certificate " + SerialNumbers.formatNumber(certificate) + " is revoked"));
      var _ = context.close();
    } else {
      checkedCount = revoked.size();
      context.fireChannelRead(input);
    }
  }

  /** Release 0.2 stored serial numbers without a digest. */
  private static boolean isRevoked(X509Certificate certificate, List<String> revoked) {
    try {
      return revoked.contains(SerialNumbers.formatNumber(certificate))
          || revoked.contains(SerialNumbers.formatRevocationId(certificate));
    } catch (GeneralSecurityException malformedCertificate) {
      return true;
    }
  }

  /** Returns null for a health probe, which has no certificate. */
  private @Nullable X509Certificate findCertificate() {
    try {
      return (X509Certificate) engine.getSession().getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException _) {
      return null;
    }
  }
}
