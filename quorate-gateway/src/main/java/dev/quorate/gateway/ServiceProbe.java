package dev.quorate.gateway;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Tells a service that answers no request from one whose callbacks are slow. The gateway of such a
 * service must leave confirms and cancels to the other instances. Thread-safe.
 */
final class ServiceProbe {
  /** A callback that is unanswered for this long starts a probe, which has the same timeout. */
  static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Each repetition leaves a connection in the accept queue of the service. */
  private static final Duration REPETITION_TIMEOUT = Duration.ofSeconds(30);

  private final URI callbackUrl;
  private final HttpClient http;
  private final AtomicBoolean isRunning = new AtomicBoolean();
  private volatile boolean isUnresponsive;

  ServiceProbe(URI callbackUrl, HttpClient http) {
    this.callbackUrl = callbackUrl;
    this.http = http;
  }

  /** Returns whether a probe has timed out, and no later one has ended otherwise. */
  boolean isUnresponsive() {
    return isUnresponsive;
  }

  /** Does not block, and has no effect while a probe runs. */
  void startProbe() {
    if (isRunning.compareAndSet(false, true)) {
      sendProbe(TIMEOUT);
    }
  }

  private void sendProbe(Duration timeout) {
    HttpRequest request =
        HttpRequest.newBuilder(callbackUrl)
            .method("OPTIONS", HttpRequest.BodyPublishers.noBody())
            .timeout(timeout)
            .build();
    var _ =
        http.sendAsync(request, BodyHandlers.discarding())
            .whenComplete((_, failure) -> handleResult(failure));
  }

  /**
   * Any status shows that the service runs. After another failure, a callback fails at once too.
   */
  private void handleResult(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    isUnresponsive = cause instanceof HttpTimeoutException;
    if (isUnresponsive) {
      sendProbe(REPETITION_TIMEOUT);
    } else {
      isRunning.set(false);
    }
  }
}
