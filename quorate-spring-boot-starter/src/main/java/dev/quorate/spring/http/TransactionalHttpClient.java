package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import dev.quorate.spring.internal.remote.RemoteCall;
import dev.quorate.spring.internal.remote.TransactionHeaders;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.Authenticator;
import java.net.CookieHandler;
import java.net.ProxySelector;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.PushPromiseHandler;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/** Propagates the calling thread's global transaction through the JDK's HTTP client. */
@SuppressWarnings("MissingOverride") // Java 21 added the lifecycle methods.
public final class TransactionalHttpClient extends HttpClient {
  private final HttpClient delegate;
  private final ParticipantHosts hosts;

  private TransactionalHttpClient(HttpClient delegate, ParticipantHosts hosts) {
    this.delegate = delegate;
    this.hosts = hosts;
  }

  /**
   * Returns a client that sends the transaction to {@code quorate.participant-hosts}. Beans are
   * wrapped automatically.
   */
  public static HttpClient wrap(HttpClient client) {
    return wrap(client, ParticipantHosts.OF_CONTEXT);
  }

  static HttpClient wrap(HttpClient client, ParticipantHosts hosts) {
    return client instanceof TransactionalHttpClient
        ? client
        : new TransactionalHttpClient(client, hosts);
  }

  @Override
  public <T> HttpResponse<T> send(HttpRequest request, BodyHandler<T> handler)
      throws IOException, InterruptedException {
    try (RemoteCall call = beginCall(request)) {
      if (call == null) {
        HttpRequest checked = removeForwardedHeaders(request);
        return selectClient(checked).send(checked, handler);
      }
      HttpResponse<T> response =
          JdkRedirects.getNonRedirectingClient(delegate)
              .send(addHeader(request, call), ObservedBodies.observeHandler(handler, call));
      return recordResponse(call, response);
    }
  }

  @Override
  public <T> CompletableFuture<HttpResponse<T>> sendAsync(
      HttpRequest request, BodyHandler<T> handler) {
    return sendAsync(request, handler, null);
  }

  @Override
  public <T> CompletableFuture<HttpResponse<T>> sendAsync(
      HttpRequest request, BodyHandler<T> handler, @Nullable PushPromiseHandler<T> pushHandler) {
    RemoteCall call = beginCall(request);
    if (call == null) {
      HttpRequest checked = removeForwardedHeaders(request);
      return selectClient(checked).sendAsync(checked, handler, pushHandler);
    }
    return call.sendAsync(
        () ->
            JdkRedirects.getNonRedirectingClient(delegate)
                .sendAsync(
                    addHeader(request, call),
                    ObservedBodies.observeHandler(handler, call),
                    pushHandler),
        response -> recordResponse(call, response));
  }

  @Override
  public Optional<CookieHandler> cookieHandler() {
    return delegate.cookieHandler();
  }

  @Override
  public Optional<Duration> connectTimeout() {
    return delegate.connectTimeout();
  }

  @Override
  public Redirect followRedirects() {
    return delegate.followRedirects();
  }

  @Override
  public Optional<ProxySelector> proxy() {
    return delegate.proxy();
  }

  @Override
  public SSLContext sslContext() {
    return delegate.sslContext();
  }

  @Override
  public SSLParameters sslParameters() {
    return delegate.sslParameters();
  }

  @Override
  public Optional<Authenticator> authenticator() {
    return delegate.authenticator();
  }

  @Override
  public Version version() {
    return delegate.version();
  }

  @Override
  public Optional<Executor> executor() {
    return delegate.executor();
  }

  @Override
  public WebSocket.Builder newWebSocketBuilder() {
    return delegate.newWebSocketBuilder();
  }

  public void shutdown() {
    invokeLifecycleMethod("shutdown");
  }

  public void shutdownNow() {
    invokeLifecycleMethod("shutdownNow");
  }

  public boolean isTerminated() {
    return Objects.equals(invokeLifecycleMethod("isTerminated"), true);
  }

  public boolean awaitTermination(Duration timeout) {
    return Objects.equals(invokeLifecycleMethod("awaitTermination", timeout), true);
  }

  private @Nullable Object invokeLifecycleMethod(String name, Object... arguments) {
    Method method = ClassUtils.getMethodIfAvailable(HttpClient.class, name, (Class<?>[]) null);
    return method == null ? null : ReflectionUtils.invokeMethod(method, delegate, arguments);
  }

  /** A client in an outer layer may have made {@code request} a call to a participant. */
  private HttpClient selectClient(HttpRequest request) {
    return request.headers().firstValue(TransactionContext.TRANSACTION_ID_HEADER).isPresent()
        ? JdkRedirects.getNonRedirectingClient(delegate)
        : delegate;
  }

  private @Nullable RemoteCall beginCall(HttpRequest request) {
    return isCallOfOuterLayer(request)
        ? null
        : hosts.beginCall(
            TransactionContext.getCurrent(), ParticipantHosts.getAuthority(request.uri()));
  }

  private static boolean isCallOfOuterLayer(HttpRequest request) {
    return request.headers().allValues(TransactionContext.TRANSACTION_ID_HEADER).stream()
        .anyMatch(RemoteCall::isOpenCall);
  }

  private HttpRequest removeForwardedHeaders(HttpRequest request) {
    String headerValue =
        request.headers().firstValue(TransactionContext.TRANSACTION_ID_HEADER).orElse(null);
    return !isCallOfOuterLayer(request)
            && new TransactionHeaders(hosts, ParticipantHosts.getAuthority(request.uri()))
                .requiresRemoval(headerValue)
        ? HttpRequest.newBuilder(request, (name, value) -> !TransactionHeaders.isHeaderName(name))
            .build()
        : request;
  }

  private static HttpRequest addHeader(HttpRequest request, RemoteCall call) {
    HttpRequest.Builder builder = HttpRequest.newBuilder(request, (name, value) -> true);
    call.addHttpHeaders(request.method(), request.uri(), builder::setHeader);
    return builder.build();
  }

  private static <T> HttpResponse<T> recordResponse(RemoteCall call, HttpResponse<T> response) {
    call.recordHttpResponse(
        response.statusCode(), name -> response.headers().firstValue(name).orElse(null));
    return response;
  }
}
