package dev.quorate.spring;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Forwards {@code /FAULT/PATH} to {@code /PATH} of one service, with that fault. */
final class FaultProxy implements AutoCloseable {
  enum Fault {
    NONE,
    /** Forwards the request twice, and returns the second response. */
    REPEAT,
    /** Forwards the request, and again in {@link #sendDelayedRequest}. */
    REPEAT_AFTER_DELAY,
    /** Returns the status 200 without forwarding. */
    DROP_REQUEST,
    /** Forwards the request, and closes the connection the first time that it sees the path. */
    DROP_FIRST_RESPONSE,
    /** Forwards the request, and closes the connection in the response's body. */
    TRUNCATE_BODY,
    /** Forwards the request, and never ends the response's body. */
    STALL_BODY,
    /** Returns the response to the previous request. */
    REPLAY_RESPONSE,
    /** Forwards the request to a page of the service. */
    DIVERT_TO_PAGE,
    /** Redirects to the same path of the service, with the same method. */
    REDIRECT,
    /** Redirects to a page of the service. */
    REDIRECT_TO_PAGE,
    /** Redirects to that page under the host name {@code localhost}. */
    REDIRECT_TO_EXTERNAL_HOST
  }

  private final HttpClient client = HttpClient.newHttpClient();
  private final Set<String> seenPaths = ConcurrentHashMap.newKeySet();
  private final String serviceUrl;
  private final HttpServer server;
  private volatile HttpRequest lastRequest;
  private volatile HttpResponse<Void> lastResponse;

  FaultProxy(String serviceUrl) throws IOException {
    this.serviceUrl = serviceUrl;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  String formatUrl(Fault fault, String path) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + fault + path;
  }

  void sendDelayedRequest() {
    forwardRequest(lastRequest);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    String[] parts = exchange.getRequestURI().getPath().split("/", 3);
    Fault fault = Fault.valueOf(parts[1]);
    String path = fault == Fault.DIVERT_TO_PAGE ? "context" : parts[2];
    HttpRequest.Builder builder = HttpRequest.newBuilder(URI.create(serviceUrl + "/" + path));
    exchange
        .getRequestHeaders()
        .forEach(
            (name, values) -> {
              if (isQuorateHeader(name)) {
                builder.header(name, values.get(0));
              }
            });
    HttpRequest request = builder.build();
    if (fault == Fault.STALL_BODY) {
      sendPartialResponse(exchange, forwardRequest(request));
      return;
    }
    try (exchange) {
      switch (fault) {
        case NONE, DIVERT_TO_PAGE, REPEAT_AFTER_DELAY ->
            sendResponse(exchange, forwardRequest(request));
        case REPEAT -> {
          forwardRequest(request);
          sendResponse(exchange, forwardRequest(request));
        }
        case DROP_REQUEST -> exchange.sendResponseHeaders(200, -1);
        case DROP_FIRST_RESPONSE -> {
          forwardRequest(request);
          if (!seenPaths.add(parts[2])) {
            sendResponse(exchange, lastResponse);
          }
        }
        case TRUNCATE_BODY, STALL_BODY -> {
          sendPartialResponse(exchange, forwardRequest(request));
          throw new IOException("The server closes the connection of a failed exchange");
        }
        case REPLAY_RESPONSE -> sendResponse(exchange, lastResponse);
        case REDIRECT -> sendRedirect(exchange, 307, request.uri().toString());
        case REDIRECT_TO_EXTERNAL_HOST ->
            sendRedirect(exchange, 302, serviceUrl.replace("127.0.0.1", "localhost") + "/context");
        case REDIRECT_TO_PAGE -> sendRedirect(exchange, 302, serviceUrl + "/context");
      }
    }
  }

  private HttpResponse<Void> forwardRequest(HttpRequest request) {
    lastRequest = request;
    lastResponse = client.sendAsync(request, HttpResponse.BodyHandlers.discarding()).join();
    return lastResponse;
  }

  private static void sendResponse(HttpExchange exchange, HttpResponse<Void> response)
      throws IOException {
    copyHeaders(exchange, response);
    exchange.sendResponseHeaders(response.statusCode(), -1);
  }

  private static void sendPartialResponse(HttpExchange exchange, HttpResponse<Void> response)
      throws IOException {
    copyHeaders(exchange, response);
    exchange.sendResponseHeaders(response.statusCode(), /* responseLength= */ 10);
    exchange.getResponseBody().write(new byte[3]);
    exchange.getResponseBody().flush();
  }

  private static boolean isQuorateHeader(String name) {
    return name.regionMatches(true, 0, "quorate", 0, 7);
  }

  private static void copyHeaders(HttpExchange exchange, HttpResponse<Void> response) {
    response
        .headers()
        .map()
        .forEach(
            (name, values) -> {
              if (isQuorateHeader(name)) {
                exchange.getResponseHeaders().put(name, values);
              }
            });
  }

  private static void sendRedirect(HttpExchange exchange, int status, String location)
      throws IOException {
    exchange.getResponseHeaders().set("Location", location);
    exchange.sendResponseHeaders(status, -1);
  }
}
