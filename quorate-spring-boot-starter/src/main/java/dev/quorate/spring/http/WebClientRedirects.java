package dev.quorate.spring.http;

import static dev.quorate.spring.http.TransportMembers.getField;
import static dev.quorate.spring.http.TransportMembers.getNullableField;
import static dev.quorate.spring.http.TransportMembers.invokeMethod;
import static dev.quorate.spring.http.TransportMembers.setField;

import dev.quorate.spring.internal.remote.ParticipantHosts;
import dev.quorate.spring.internal.remote.RemoteCall;
import java.net.http.HttpClient;
import org.jspecify.annotations.Nullable;
import org.springframework.http.client.reactive.ClientHttpRequest;
import org.springframework.http.client.reactive.ClientHttpRequestDecorator;
import org.springframework.http.client.reactive.JdkClientHttpConnector;
import org.springframework.web.reactive.function.client.WebClient;

/**
 * Turns off redirects for the participant calls of one WebClient. Reactor Netty and Jetty have a
 * setting in each request. For the JDK's client and Apache's, the connector must be known.
 */
final class WebClientRedirects {
  static final WebClientRedirects UNKNOWN_CONNECTOR = new WebClientRedirects(false, null);

  private static final String PACKAGE = "org.springframework.http.client.reactive.";
  private static final String BUILDER_CLASS =
      "org.springframework.web.reactive.function.client.DefaultWebClientBuilder";

  /** Spring's default connectors have default settings, so the JDK's follows no redirect. */
  private final boolean hasDefaultConnector;

  private final @Nullable Object connector;

  private WebClientRedirects(boolean hasDefaultConnector, @Nullable Object connector) {
    this.hasDefaultConnector = hasDefaultConnector;
    this.connector = connector;
  }

  /** Prepares the connector that {@code builder} has now. */
  static WebClientRedirects prepareConnector(WebClient.Builder builder) {
    if (!builder.getClass().getName().equals(BUILDER_CLASS)
        || getNullableField(builder, "exchangeFunction") != null) {
      return UNKNOWN_CONNECTOR;
    }
    Object connector = getNullableField(builder, "connector");
    if (connector instanceof JdkClientHttpConnector) {
      // The wrapper begins no call, so other users of the connector are unaffected.
      HttpClient client = (HttpClient) getField(connector, "httpClient");
      setField(
          connector,
          "httpClient",
          TransactionalHttpClient.wrap(client, ParticipantHosts.ALL_EXTERNAL));
    }
    return new WebClientRedirects(connector == null, connector);
  }

  /** Precedes the sending of {@code request}, which belongs to {@code call}. */
  void disableRedirects(ClientHttpRequest request, RemoteCall call) {
    if (request instanceof ClientHttpRequestDecorator decorator) {
      disableRedirects(decorator.getDelegate(), call);
      return;
    }
    switch (request.getClass().getName()) {
      case PACKAGE + "ReactorClientHttpRequest" ->
          setField(request.getNativeRequest(), "followRedirectPredicate", null);
      case PACKAGE + "JettyClientHttpRequest" ->
          invokeMethod(request.getNativeRequest(), "followRedirects", false);
      case PACKAGE + "JdkClientHttpRequest" -> {
        if (!hasDefaultConnector && !(connector instanceof JdkClientHttpConnector)) {
          call.requireDeclaredTransport(request.getClass());
        }
      }
      case PACKAGE + "HttpComponentsClientHttpRequest" -> configureApacheRequest(request, call);
      default -> call.requireDeclaredTransport(request.getClass());
    }
  }

  private void configureApacheRequest(ClientHttpRequest request, RemoteCall call) {
    Object clientConfig = null;
    if (connector != null
        && connector.getClass().getName().equals(PACKAGE + "HttpComponentsClientHttpConnector")) {
      clientConfig = ApacheRedirects.findClientConfig(getField(connector, "client"));
    } else if (!hasDefaultConnector) {
      // A new configuration would replace the client's timeouts.
      call.requireDeclaredTransport(request.getClass());
      return;
    }
    Object context = getField(request, "context");
    invokeMethod(
        context, "setRequestConfig", ApacheRedirects.createConfig(null, context, clientConfig));
  }
}
