package dev.quorate.server.transport;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.server.admin.AdminService;
import dev.quorate.server.core.RevocationSync;
import dev.quorate.server.monitoring.HttpReply;
import dev.quorate.server.monitoring.HttpRoutes;
import dev.quorate.server.security.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves HTTP on the node's one port. A Hello is small, so its first byte is 0, whereas a request
 * starts with a letter. A connection carries one request, and counts as a handshake to its end: the
 * limits on the number and duration of handshakes bound it.
 */
final class HttpGateway {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpGateway.class);
  private static final int MAX_CONCURRENT_REQUEST_COUNT = 32;
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'";

  /** Any other name could be a web page's own, pointed at the loopback address by its DNS. */
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127(\\.[0-9]{1,3}){3}|\\[::1])(:[0-9]+)?");

  private final HttpRoutes routes;
  private final AdminService adminService;
  private final Executor background;
  private final Semaphore requestPermits = new Semaphore(MAX_CONCURRENT_REQUEST_COUNT);

  /** A failed liveness probe restarts the node, so it does not compete with other requests. */
  private final Semaphore healthPermits = new Semaphore(MAX_CONCURRENT_REQUEST_COUNT);

  HttpGateway(HttpRoutes routes, AdminService adminService, Executor background) {
    this.adminService = adminService;
    this.routes = routes;
    this.background = background;
  }

  /** Returns a handler that diverts an HTTP connection, and removes itself from any other. */
  ChannelHandler createDetector() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (bytes.isReadable() && Character.isUpperCase(bytes.getByte(bytes.readerIndex()))) {
          context.pipeline().addAfter(context.name(), null, new Exchange());
          context.pipeline().addAfter(context.name(), null, new HttpServerCodec());
        }
        context.pipeline().remove(this);
        context.fireChannelRead(message);
      }
    };
  }

  private CompletableFuture<HttpReply> answerRequest(HttpRequest request, Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (request.decoderResult().isFailure()) {
      return refuseRequest(HTTP_BAD_REQUEST, "The request is malformed");
    }
    if (!request.method().equals(HttpMethod.GET)) {
      return refuseRequest(HTTP_BAD_METHOD, "Only GET is supported");
    }
    if (tls == null
        && !LOOPBACK_HOST.matcher(request.headers().get(HttpHeaderNames.HOST, "")).matches()) {
      return refuseRequest(
          HTTP_FORBIDDEN, "Without TLS, the host must be localhost or a loopback address");
    }
    Identity caller = tls == null ? new Identity.Operator() : findIdentity(tls);
    String path = new QueryStringDecoder(request.uri()).rawPath();
    if (!path.equals(HttpRoutes.HEALTH_PATH) && RevocationFilter.isCheckIncomplete(channel)) {
      return refuseRequest(HTTP_UNAVAILABLE, RevocationSync.REFUSAL);
    }
    Semaphore permits = path.equals(HttpRoutes.HEALTH_PATH) ? healthPermits : requestPermits;
    if (!permits.tryAcquire()) {
      return refuseRequest(HTTP_UNAVAILABLE, "Too many requests are in progress");
    }
    boolean isPublic =
        path.equals(HttpRoutes.HEALTH_PATH) || path.equals(HttpRoutes.READINESS_PATH);
    return (isPublic || caller == null
            ? CompletableFuture.completedFuture(true)
            : verifyCertificate(channel))
        .thenApplyAsync(
            isVerified ->
                isVerified
                    ? routes.answerRequest(path, caller)
                    : HttpReply.createText(
                        HTTP_UNAVAILABLE, AdminService.UNVERIFIED_CERTIFICATE_REFUSAL),
            background)
        .whenComplete((reply, failure) -> permits.release())
        .exceptionally(
            failure -> {
              LOGGER.warn("An HTTP request failed", failure);
              return HttpReply.createText(HTTP_INTERNAL_ERROR, "See the node's log");
            });
  }

  /** Completes with whether the caller's certificate is known not to be revoked. */
  private CompletableFuture<Boolean> verifyCertificate(Channel channel) {
    RevocationFilter filter = channel.pipeline().get(RevocationFilter.class);
    return filter == null
        ? CompletableFuture.completedFuture(true)
        : adminService
            .fetchRevocations(/* requiresMajority= */ false)
            .thenApplyAsync(
                isCurrent -> isCurrent && !filter.isCertificateRevoked(), channel.eventLoop());
  }

  private static @Nullable Identity findIdentity(SslHandler tls) {
    try {
      return Identity.readPeer(tls.engine().getSession());
    } catch (SSLPeerUnverifiedException anonymous) {
      return null;
    }
  }

  private static CompletableFuture<HttpReply> refuseRequest(int statusCode, String reason) {
    return CompletableFuture.completedFuture(HttpReply.createText(statusCode, reason));
  }

  private static FullHttpResponse createResponse(HttpReply reply) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(reply.statusCode()),
            Unpooled.wrappedBuffer(reply.body().getBytes(UTF_8)));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, reply.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes())
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .set("x-content-type-options", "nosniff");
    return response;
  }

  /** Answers the first request of a connection, and discards all other input. */
  private final class Exchange extends SimpleChannelInboundHandler<Object> {
    private boolean hasRequest;

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
      if (!hasRequest && message instanceof HttpRequest request) {
        hasRequest = true;
        var _ =
            answerRequest(request, context.channel())
                .thenAccept(
                    reply ->
                        context
                            .writeAndFlush(createResponse(reply))
                            .addListener(ChannelFutureListener.CLOSE));
      }
    }
  }
}
