package dev.quorate.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the JSON body of a POST request to its path's endpoint, and returns the result or an
 * error.
 */
final class Router {
  static final int MAX_BODY_BYTES = 1 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(Router.class);

  /** Handles one request on its own virtual thread. */
  @FunctionalInterface
  interface BlockingEndpoint {
    JsonNode handleRequest(JsonNode body);
  }

  /** Starts one request on the connection's event loop, and must not block. */
  @FunctionalInterface
  interface Endpoint {
    CompletableFuture<? extends JsonNode> handleRequest(JsonNode body);
  }

  /** Like {@link Endpoint}, for a request whose result must not outlive its caller. */
  @FunctionalInterface
  interface AbandonableEndpoint {
    /** {@code abandonment} completes if the connection ends before the response is written. */
    CompletableFuture<? extends JsonNode> handleRequest(
        JsonNode body, CompletionStage<Void> abandonment);
  }

  record Response(int status, JsonNode body) {
    static Response forError(GatewayException error) {
      return new Response(error.getStatus(), error.formatBody());
    }
  }

  private final Map<String, AbandonableEndpoint> endpointsByPath = new TreeMap<>();

  /** Precedes the start of the server. */
  void addRoute(String path, Endpoint endpoint) {
    addAbandonableRoute(path, (body, _) -> endpoint.handleRequest(body));
  }

  void addAbandonableRoute(String path, AbandonableEndpoint endpoint) {
    endpointsByPath.put(path, endpoint);
  }

  void addBlockingRoute(String path, BlockingEndpoint endpoint) {
    addRoute(
        path,
        body ->
            CompletableFuture.supplyAsync(
                () -> endpoint.handleRequest(body), Thread::startVirtualThread));
  }

  /** It does not block, and the future never fails. */
  CompletableFuture<Response> routeRequest(
      HttpRequest request, byte[] body, CompletionStage<Void> abandonment) {
    int queryIndex = request.uri().indexOf('?');
    String path = queryIndex < 0 ? request.uri() : request.uri().substring(0, queryIndex);
    try {
      AbandonableEndpoint endpoint = findEndpoint(request, path);
      if (body.length > MAX_BODY_BYTES) {
        throw new GatewayException(
            413, "LIMIT_EXCEEDED", "The body exceeds " + MAX_BODY_BYTES + " bytes");
      }
      return endpoint
          .handleRequest(Json.parseValue(body), abandonment)
          .handle(
              (result, failure) ->
                  failure == null ? new Response(200, result) : convertFailure(path, failure));
    } catch (RuntimeException failure) {
      return CompletableFuture.completedFuture(convertFailure(path, failure));
    }
  }

  private static Response convertFailure(String path, Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() instanceof Throwable cause) {
      return convertFailure(path, cause);
    }
    GatewayException error = GatewayException.convertFailure(failure);
    if (error.getStatus() == 500) {
      LOGGER.error("A request to {} failed", path, failure);
    }
    return Response.forError(error);
  }

  private AbandonableEndpoint findEndpoint(HttpRequest request, String path) {
    // A web page can reach a loopback port. Browsers name its origin in each POST request.
    if (request.headers().contains(HttpHeaderNames.ORIGIN)) {
      throw new GatewayException(
          403,
          "PERMISSION_DENIED",
          "The gateway refuses a request with an Origin header, as browsers send it");
    }
    AbandonableEndpoint endpoint = endpointsByPath.get(path);
    if (endpoint == null) {
      throw new GatewayException(
          404, "NOT_FOUND", "This gateway has the paths " + endpointsByPath.keySet());
    }
    if (!request.method().equals(HttpMethod.POST)) {
      throw new GatewayException(405, "INVALID_REQUEST", "The method must be POST");
    }
    return endpoint;
  }
}
