package dev.quorate.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.quorate.client.tcc.TccAction;
import dev.quorate.client.tcc.TccOptions;
import dev.quorate.client.tcc.TryRejectedException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * An action whose three steps are HTTP requests to the service. Its request and result are JSON
 * texts.
 */
final class CallbackAction implements TccAction<String, String> {
  /** With it, a try declares that it has had no effect. */
  private static final int REJECTION_STATUS = 422;

  private static final int MAX_MESSAGE_LENGTH = 500;
  private static final long TIMEOUT_MS = TccOptions.DEFAULTS.callbackLease().toMillis();

  private final String name;
  private final URI callbackUrl;
  private final HttpClient http;
  private final ServiceProbe probe;

  /** {@code callbackUrl} ends with a slash, and {@code http} follows no redirects. */
  CallbackAction(String name, URI callbackUrl, HttpClient http, ServiceProbe probe) {
    this.name = name;
    this.callbackUrl = callbackUrl;
    this.http = http;
    this.probe = probe;
  }

  static String encodeValue(JsonNode value) {
    return new String(Json.formatValue(value), UTF_8);
  }

  /**
   * Embeds a result of {@link #encodeValue} without parsing it. Inside a body, it could exceed the
   * limits that it has met on its own.
   */
  static RawValue embedValue(String json) {
    return new RawValue(json);
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public String executeTry(String idempotencyKey, String request) {
    byte[] body = sendCallback("try", idempotencyKey, request, null);
    try {
      return encodeValue(body.length == 0 ? NullNode.getInstance() : Json.parseValue(body));
    } catch (IllegalArgumentException malformed) {
      throw createFailure("try", String.valueOf(malformed.getMessage()));
    }
  }

  @Override
  public void confirm(String idempotencyKey, String request, String result) {
    sendCallback("confirm", idempotencyKey, request, result);
  }

  @Override
  public void cancel(String idempotencyKey, String request, @Nullable String result) {
    sendCallback("cancel", idempotencyKey, request, result);
  }

  /** Returns the body of a response with a 2xx status. */
  private byte[] sendCallback(
      String step, String idempotencyKey, String request, @Nullable String result) {
    // A try is a request of the service itself, and no other instance could run it.
    if (!step.equals("try") && probe.isUnresponsive()) {
      throw createFailure(step, "the service of this gateway answers no request");
    }
    ObjectNode body =
        Json.createObject()
            .put("idempotencyKey", idempotencyKey)
            .putRawValue("request", embedValue(request));
    if (result != null) {
      body.putRawValue("result", embedValue(result));
    }
    HttpResponse<byte[]> response;
    try {
      response = sendRequest(step, body);
    } catch (IOException failure) {
      throw createFailure(step, failure.toString());
    }
    if (response.statusCode() / 100 == 2) {
      return response.body();
    }
    String text = new String(response.body(), UTF_8).replaceAll("\\p{Cntrl}", " ");
    String message = text.substring(0, Math.min(text.length(), MAX_MESSAGE_LENGTH));
    throw step.equals("try") && response.statusCode() == REJECTION_STATUS
        ? new TryRejectedException(message)
        : createFailure(step, "status " + response.statusCode() + ": " + message);
  }

  /** The timeout of a request would not cover the response's body. */
  private HttpResponse<byte[]> sendRequest(String step, JsonNode body) throws IOException {
    CompletableFuture<HttpResponse<byte[]>> response =
        http.sendAsync(
            HttpRequest.newBuilder(callbackUrl.resolve(name + "/" + step))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.formatValue(body)))
                .build(),
            BodyHandlers.limiting(BodyHandlers.ofByteArray(), Router.MAX_BODY_BYTES));
    try {
      return awaitResponse(response);
    } catch (ExecutionException failure) {
      throw new IOException(failure.getCause());
    } catch (TimeoutException timeout) {
      throw new IOException("no response within " + TIMEOUT_MS + " ms", timeout);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new IOException(interruption);
    } finally {
      response.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  private HttpResponse<byte[]> awaitResponse(CompletableFuture<HttpResponse<byte[]>> response)
      throws ExecutionException, InterruptedException, TimeoutException {
    long intervalMs = ServiceProbe.TIMEOUT.toMillis();
    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS);
    try {
      return response.get(intervalMs, TimeUnit.MILLISECONDS);
    } catch (TimeoutException slow) {
      probe.startProbe();
      return response.get(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  private GatewayException createFailure(String step, String reason) {
    return new GatewayException(
        502, "CALLBACK_FAILED", "The %s of action %s failed: %s".formatted(step, name, reason));
  }
}
