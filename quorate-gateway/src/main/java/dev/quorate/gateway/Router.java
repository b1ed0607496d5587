package dev.quorate.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the JSON body of a POST request to its path's endpoint, and sends the result or an error.
 */
final class Router implements HttpHandler {
  static final int MAX_BODY_BYTES = 1 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(Router.class);

  /** Handles one request on its own virtual thread. */
  @FunctionalInterface
  interface Endpoint {
    JsonNode handleRequest(JsonNode body);
  }

  private final Map<String, Endpoint> endpointsByPath = new TreeMap<>();

  /** Precedes the start of the server. */
  void addRoute(String path, Endpoint endpoint) {
    endpointsByPath.put(path, endpoint);
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      int status = 200;
      JsonNode result;
      try {
        result = findEndpoint(exchange).handleRequest(readBody(exchange));
      } catch (RuntimeException failure) {
        GatewayException error = GatewayException.convertFailure(failure);
        status = error.getStatus();
        if (status == 500) {
          LOGGER.error("A request to {} failed", exchange.getRequestURI().getRawPath(), failure);
        }
        result =
            Json.createObject().put("code", error.getCode()).put("message", error.getMessage());
      }
      byte[] body = Json.formatValue(result);
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private Endpoint findEndpoint(HttpExchange exchange) {
    // A web page can reach a loopback port. Browsers name its origin in each POST request.
    Headers headers = exchange.getRequestHeaders();
    if (headers.containsKey("Origin")) {
      throw new GatewayException(
          403,
          "PERMISSION_DENIED",
          "The gateway refuses a request with an Origin header, as browsers send it");
    }
    Endpoint endpoint = endpointsByPath.get(exchange.getRequestURI().getRawPath());
    if (endpoint == null) {
      throw new GatewayException(
          404, "NOT_FOUND", "This gateway has the paths " + endpointsByPath.keySet());
    }
    if (!exchange.getRequestMethod().equals("POST")) {
      exchange.getResponseHeaders().set("Allow", "POST");
      throw new GatewayException(405, "INVALID_REQUEST", "The method must be POST");
    }
    return endpoint;
  }

  private static JsonNode readBody(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      throw new GatewayException(
          413, "LIMIT_EXCEEDED", "The body exceeds " + MAX_BODY_BYTES + " bytes");
    }
    return Json.parseValue(body);
  }
}
