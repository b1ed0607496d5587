package dev.quorate.gateway;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests of one connection, one at a time and in order, on its event loop. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  /** The event that closes the connection once it has answered the requests that it has read. */
  static final Object SHUTDOWN = new Object();

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  private record Request(
      Function<CompletionStage<Void>, CompletableFuture<Router.Response>> handler,
      boolean keepsConnection) {}

  private final Router router;
  private final CallerCheck callerCheck;

  /** The first is running, and the others are pipelined. */
  private final Queue<Request> requests = new ArrayDeque<>();

  private @Nullable HttpRequest head;
  private ByteArrayOutputStream body = new ByteArrayOutputStream();
  private boolean isShuttingDown;

  /** That of the running request, until its response is written. */
  private @Nullable CompletableFuture<Void> abandonment;

  HttpConnection(Router router, CallerCheck callerCheck) {
    this.callerCheck = callerCheck;
    this.router = router;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message.decoderResult().isFailure()) {
      refuseConnection(
          context,
          new GatewayException(400, "INVALID_REQUEST", "The request is not well-formed HTTP/1.1"));
      return;
    }
    if (message instanceof HttpRequest request) {
      head = request;
      body = new ByteArrayOutputStream();
    }
    // The first chunk beyond the limit shows the router that the body is too large.
    if (message instanceof HttpContent chunk && body.size() <= Router.MAX_BODY_BYTES) {
      body.writeBytes(ByteBufUtil.getBytes(chunk.content()));
    }
    if (message instanceof LastHttpContent && head instanceof HttpRequest request) {
      if (!callerCheck.acceptsCaller(context.channel())) {
        refuseConnection(
            context,
            new GatewayException(
                403,
                "PERMISSION_DENIED",
                "The common name of the caller's certificate is not in the gateway's tls.caller_names"));
        return;
      }
      byte[] bytes = body.toByteArray();
      addRequest(
          context,
          new Request(
              stage -> router.routeRequest(request, bytes, stage),
              request.protocolVersion().isKeepAliveDefault() && HttpUtil.isKeepAlive(request)));
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    boolean isShutdown = SHUTDOWN.equals(event);
    isShuttingDown |= isShutdown;
    if ((isShutdown || event instanceof IdleStateEvent) && requests.isEmpty()) {
      var _ = context.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (abandonment != null) {
      abandonment.complete(null);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    LOGGER.debug("The connection from {} failed", context.channel().remoteAddress(), failure);
    var _ = context.close();
  }

  private void refuseConnection(ChannelHandlerContext context, GatewayException error) {
    addRequest(
        context,
        new Request(
            _ -> CompletableFuture.completedFuture(Router.Response.forError(error)),
            /* keepsConnection= */ false));
  }

  private void addRequest(ChannelHandlerContext context, Request request) {
    requests.add(request);
    if (requests.size() == 1) {
      startRequest(context, request);
    } else {
      context.channel().config().setAutoRead(false);
    }
  }

  private void startRequest(ChannelHandlerContext context, Request request) {
    abandonment = new CompletableFuture<>();
    var _ =
        request
            .handler()
            .apply(abandonment)
            .thenAcceptAsync(
                response -> sendResponse(context, request, response), context.executor())
            .exceptionally(
                failure -> {
                  LOGGER.error(
                      "A response to {} was not sent", context.channel().remoteAddress(), failure);
                  var _ = context.close();
                  return null;
                });
  }

  private void sendResponse(
      ChannelHandlerContext context, Request request, Router.Response result) {
    boolean keepsConnection = request.keepsConnection() && !isShuttingDown;
    byte[] bytes = Json.formatValue(result.body());
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(result.status()),
            Unpooled.wrappedBuffer(bytes));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, bytes.length);
    if (response.status().equals(HttpResponseStatus.METHOD_NOT_ALLOWED)) {
      response.headers().set(HttpHeaderNames.ALLOW, "POST");
    }
    HttpUtil.setKeepAlive(response, keepsConnection);
    // A caller that reads no responses then gets no more of them.
    ChannelFuture write = context.writeAndFlush(response);
    var _ =
        write.addListener(
            done -> {
              if (done.isSuccess()) {
                abandonment = null;
              }
              finishRequest(context, keepsConnection && done.isSuccess());
            });
  }

  private void finishRequest(ChannelHandlerContext context, boolean keepsConnection) {
    if (!keepsConnection) {
      var _ = context.close();
      return;
    }
    requests.remove();
    if (requests.peek() instanceof Request next) {
      startRequest(context, next);
    } else {
      context.channel().config().setAutoRead(true);
    }
  }
}
